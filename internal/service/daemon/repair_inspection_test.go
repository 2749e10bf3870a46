package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

func TestDelayedInspectionReportDoesNotLowerTheRevision(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.World.RunFor(5 * time.Second)
	peer := c.NewPeer(makeDaemonPeer(1), nil)
	err := c.runTask(peer.Process, func() error {
		return repair.Client{Environment: peer.Environment, Node: 1}.ReportInspection(ring.Hot, 0)
	})
	if state := c.servers[1].DescribeRepair(); err != nil || state.InspectedRevision != c.Map().Revision {
		t.Errorf("state=%+v error=%v, expected inspected_revision=%d", state, err, c.Map().Revision)
	}
}

// The daemon would not repeat its report for the process that serves the device.
func TestSupersededProcessRefusesInspectionReport(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.StartClone(1, c.Node(1).Store.Snapshot()).Attach()
	c.World.RunFor(time.Second)
	peer := c.NewPeer(makeDaemonPeer(1), nil)
	err := c.runTask(peer.Process, func() error {
		return repair.Client{Environment: peer.Environment, Node: 1}.ReportInspection(ring.Hot, c.Map().Revision)
	})
	if rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected CodeConflict", err)
	}
}
