package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// putObjectWithLateFragment writes the first object while its last fragment is delayed. The report of its receipts may be lost.
func (c *testCluster) putObjectWithLateFragment(isReportLost bool) {
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "blob.put" && to == rpc.NodePeer(c.getNodeID(c.policy.CopyCount()-1)) {
			return 6 * time.Millisecond, false
		}
		return 0, isReportLost && method.Name == "register.report_receipts"
	}
	clear(c.contents)
	c.putObjects(1)
	c.World.RunFor(100 * time.Millisecond)
	c.Network.Intercept = nil
}

func (c *testCluster) fetchWork() (work register.Work) {
	client := c.NewClient(rpc.RoleDaemon)
	if err := c.runTask(client.Process, func() error {
		listed, err := client.Records.ListWork(c.getNodeID(0))
		for _, candidate := range listed {
			if candidate.Partition == c.partition {
				work = candidate
			}
		}
		return err
	}); err != nil {
		c.t.Fatal(err)
	}
	return work
}

func TestChangeIsConfirmedOnlyByReportOfLateReceipts(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold)
	c.killDaemons()
	checkConfirmed := func(step string, expected bool) {
		t.Helper()
		work, keys := c.fetchWork(), c.listUnconfirmed(c.computeGeneration()).Keys
		isInRange := work.Confirmed.After.Less(work.Latest) && !work.Confirmed.Through.Less(work.Latest)
		if isInRange != expected || (len(keys) == 0) != expected {
			t.Errorf("%s: work=%+v unconfirmed_keys=%v, expected is_confirmed=%t", step, work, keys, expected)
		}
	}
	c.putObjectWithLateFragment(false)
	checkConfirmed("after a report", true)
	c.putObjectWithLateFragment(true)
	checkConfirmed("without a report", false)
	c.putObjectWithLateFragment(false)
	checkConfirmed("after the report of the next write", false)
	c.World.RunFor(time.Minute)
	checkConfirmed("after the timeout", false)
}

func TestFragmentThatIsLostAfterCommitIsRepaired(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold)
	c.skipDeviceEvents()
	isCommitted := false
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isCommitted = isCommitted || method.Name == "register.update"
		isLate := to == rpc.NodePeer(c.getNodeID(c.policy.CopyCount()-1)) || isCommitted
		return 0, from.Role == rpc.RoleGateway && method.Name == "blob.put" && isLate
	}
	c.putObjects(1)
	c.World.RunFor(3 * c.Map().Settings.CheckpointInterval)
	c.requireHealth(repair.Complete)
}
