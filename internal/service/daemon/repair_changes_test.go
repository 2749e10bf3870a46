package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

func newClusterWithMissedWrites(t *testing.T) (c *testCluster, absent ring.NodeID) {
	c = newTestCluster(t, 1, ring.Hot)
	absent = c.getNodeID(2)
	c.Kill(absent)
	c.putObjects(20)
	c.World.RunFor(20 * time.Second)
	return c, absent
}

func TestMissedWritesNeedNoScanAfterDaemonRestarts(t *testing.T) {
	c, absent := newClusterWithMissedWrites(t)
	counts := c.countDaemonRequests()
	c.restartDaemons()
	c.World.RunFor(20 * time.Second)
	c.Restart(absent)
	c.waitForCheckpoint()
	c.waitForHealth(repair.Complete)
	if counts["register.scan"] != 0 {
		t.Errorf("requests=%v, expected no scan", counts)
	}
}

func TestMissedWritesSurviveFailureOfTheirHandoff(t *testing.T) {
	c, _ := newClusterWithMissedWrites(t)
	c.Kill(c.getNodeID(3))
	c.waitForHealth(repair.Misplaced)
	c.RestartWithLoss(c.getNodeID(3), nil)
	c.WaitUntilActive(time.Minute)
	c.RestartWithLoss(c.getNodeID(4), nil)
	c.waitForHealth(repair.Misplaced)
}
