package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// The coordinator loses its disk before any voter knows that its last write was chosen.
func TestLostInlineBlobCostsOnlyItsObject(t *testing.T) {
	t.Parallel()
	for name, restartedPositions := range map[string][]int{"active quorum": nil, "power loss": {1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, ring.Hot)
			c.killDaemons()
			c.putObjects(3)
			lost := testutil.MustSucceed(c.inspectObjects())[2]
			c.corruptCopy(lost, c.getNodeID(1), 1)
			c.corruptCopy(lost, c.getNodeID(2), 2)
			c.RestartWithLoss(c.getNodeID(0), nil)
			for _, position := range restartedPositions {
				c.Restart(c.getNodeID(position))
			}
			if !c.WaitUntilActive(time.Minute) {
				t.Fatal("a voter is still recovering")
			}
			c.restartDaemons()
			c.waitUntil("the loss is counted", func() bool { return c.sumStatistics().LostObjectCount > 0 })
			delete(c.contents, lost.Key.Name())
			c.checkContents()
			c.requireSuccess(func() error {
				_, err := c.objects.Delete(object.DeleteInput{Target: c.makeTarget(lost.Key.Name())})
				return err
			})
			c.waitForStatistics(controlapi.Statistics{})
		})
	}
}
