package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestDeadNodeIsRevokedOnlyAfterItsPartitionsHaveLeft(t *testing.T) {
	t.Parallel()
	d, selector := statetest.NewDriver(t, 6, 8), controlapi.DeviceSelector{Node: statetest.MakeNodeSpec(6).Name}
	requireRevoked := func(step string, expected bool) {
		t.Helper()
		if m := d.Map(); m.IsRevoked(rpc.Peer{Role: rpc.RoleDaemon, ID: 6}) != expected || m.IsRevoked(rpc.NodePeer(5)) {
			t.Fatalf("%s: node=%+v, expected is_revoked=%v for it alone", step, m.FindNode(6), expected)
		}
	}
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{selector}}, 0)
	d.AdvanceTime(time.Second, 6)
	d.AdvanceTime(time.Hour, 6)
	requireRevoked("with partitions", false)
	d.FinishMoves()
	d.AdvanceTime(time.Second, 6)
	d.AdvanceTime(9*time.Minute, 6)
	requireRevoked("before revoke-after", false)
	d.Restart()
	d.AdvanceTime(time.Minute, 6)
	requireRevoked("at revoke-after", true)
	d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: 100}}}, 0)
	requireRevoked("after the removal is canceled", false)
}

func TestExcludedNodeKeepsItsID(t *testing.T) {
	t.Parallel()
	s := state.New()
	admitNode := func(number, expectedID int) {
		t.Helper()
		result, _, err := s.Apply(&state.Command{AdmitNode: &controlapi.NodeAdmission{Node: statetest.MakeNodeSpec(number)}})
		if err != nil || int(result.Node) != expectedID {
			t.Fatalf("node_id=%d error=%v, expected node_id=%d", result.Node, err, expectedID)
		}
	}
	admitNode(7, 1)
	admitNode(8, 2)
	admitNode(7, 1)
	spec := controlapi.ClusterSpec{PartitionCount: 8, ExcludedNodes: []string{statetest.MakeNodeSpec(8).Name}}
	if _, _, err := s.Apply(&state.Command{Initialize: &state.Initialization{Spec: spec, ClusterID: "alpha"}}); err != nil ||
		!s.Map().IsRevoked(rpc.NodePeer(2)) {
		t.Fatalf("error=%v, expected the excluded node to be revoked", err)
	}
	admitNode(9, 3)
}
