package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

// One read finds each copy. The restart causes no survey.
func TestEveryCorruptCopyIsRebuiltAfterRestart(t *testing.T) {
	t.Parallel()
	const objectCount = 4200
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(objectCount)
	c.waitForCheckpoint()
	c.killDaemons()
	objects, err := c.inspectObjects()
	if err != nil {
		t.Fatal(err)
	}
	for _, inspected := range objects {
		c.corruptCopy(inspected, c.getNodeID(2), 2)
	}
	c.requireHealth(repair.Degraded)
	c.Restart(c.getNodeID(2))
	c.restartDaemons()
	c.World.RunFor(time.Minute)
	c.requireHealth(repair.Complete)
}
