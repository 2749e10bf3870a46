package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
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
	t.Parallel()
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
	t.Parallel()
	c, _ := newClusterWithMissedWrites(t)
	c.Kill(c.getNodeID(3))
	c.waitForHealth(repair.Misplaced)
	c.RestartWithLoss(c.getNodeID(3), nil)
	c.WaitUntilActive(time.Minute)
	c.RestartWithLoss(c.getNodeID(4), nil)
	c.waitForHealth(repair.Misplaced)
}

func TestBacklogIsInspectedInBoundedPasses(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.killDaemons()
	c.Kill(c.getNodeID(2))
	c.putObjects(register.MaxBatchSize + 1)
	c.Restart(c.getNodeID(2))
	c.WaitUntilActive(time.Minute)
	counts := map[string]int{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (delay time.Duration, _ bool) {
		counts[method.Name]++
		if method.Name == "register.list_changes" {
			delay = changesPassDuration
		}
		return delay, false
	}
	peer := c.NewPeer(makeDaemonPeer(c.getNodeID(0)), nil)
	changes := newRepairJobs(Start(peer.Environment, Options{Node: c.getNodeID(0)}), ring.Hot)[0]
	for passIndex := range 2 {
		// A partition is due one checkpoint interval after the first pass.
		for counts["register.list_changes"] == passIndex {
			c.World.RunFor(time.Second)
			if err := c.runTask(peer.Process, func() error { _, err := changes.runPass(); return err }); err != nil {
				t.Fatal(err)
			}
		}
		if counts["register.list_changes"] != passIndex+1 || counts["register.checkpoint"] != passIndex {
			t.Fatalf("pass_index=%d requests=%v, expected one page in each pass and a checkpoint after the last", passIndex, counts)
		}
	}
	c.requireHealth(repair.Complete)
}
