package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/testutil"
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

// The outage has made the key incomplete, and its retry delay has grown to minutes.
func TestCorruptCopyIsRebuiltPromptlyDuringOutage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.stopNode(c.getNodeID(2))
	c.World.RunFor(40 * time.Minute)
	// Each corruption is older than two corruptionReportTimeout at the next one.
	for range 2 {
		c.waitForHealth(repair.Misplaced)
		c.corruptCopy(testutil.MustSucceed(c.inspectObjects())[0], c.getNodeID(0), 0)
		c.requireHealth(repair.Degraded)
		c.World.RunFor(2 * idlePollInterval)
		c.requireHealth(repair.Misplaced)
		c.World.RunFor(20 * time.Minute)
	}
}

// Each corruption follows the repair of the previous one within corruptionReportTimeout.
func TestCopyThatIsCorruptedAgainIsRebuiltPromptlyDuringOutage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.stopNode(c.getNodeID(2))
	c.World.RunFor(5 * time.Minute)
	for range 3 {
		c.corruptCopy(testutil.MustSucceed(c.inspectObjects())[0], c.getNodeID(0), 0)
		c.requireHealth(repair.Degraded)
		c.World.RunFor(2 * idlePollInterval)
		c.requireHealth(repair.Misplaced)
		c.World.RunFor(30 * time.Second)
	}
}

// The full device cannot replace its corrupt copy, and so repeats the report.
func TestIrreplaceableCorruptCopyIsRetriedWithBackoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.Node(c.getNodeID(0)).Store.SetFull(true)
	c.corruptCopy(testutil.MustSucceed(c.inspectObjects())[0], c.getNodeID(0), 0)
	c.requireHealth(repair.Degraded)
	c.World.RunFor(5 * time.Minute)
	counts := c.countDaemonRequests()
	c.World.RunFor(5 * time.Minute)
	c.requireHealth(repair.Degraded)
	if counts[putCopyCount] != 1 {
		t.Errorf("requests=%v, expected one attempt", counts)
	}
}

func TestRepeatedCorruptionReportIsNotFirst(t *testing.T) {
	t.Parallel()
	var reports corruptionReports
	now := time.Unix(1, 0)
	for index := range 100 {
		now = now.Add(idlePollInterval)
		if isFirst := reports.recordReport(blob.CorruptOwner{Owner: "key"}, now); isFirst != (index == 0) {
			t.Fatalf("report index=%d has is_first=%t", index, isFirst)
		}
	}
}
