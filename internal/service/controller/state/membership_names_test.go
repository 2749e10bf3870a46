package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestReweightThatCannotCancelARemovalIsRefused(t *testing.T) {
	t.Parallel()
	d, selector := statetest.NewDriver(t, 6, 8), controlapi.DeviceSelector{Node: "node-6"}
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{selector}}, 0)
	d.Execute(state.Command{Tick: &state.Tick{OfflineDevices: []ring.DeviceID{6}}}, 0)
	d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: 1}}}, rpc.CodeConflict)
	selector.Device = "disk"
	d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: 1}}}, 0)
	if device := d.Map().Devices[6]; device.IsRemoved {
		t.Errorf("device=%+v, expected it in service", device)
	}
}

func TestRevocationCoversEveryHolderOfAName(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 8)
	d.ChangeMembership(controlapi.MembershipChange{
		Remove: []controlapi.DeviceSelector{{Node: "node-6"}}, AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)},
	}, 0)
	d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{"node-6"}}, 0)
	if nodes := d.Map().Nodes; !nodes[6].IsRevoked || !nodes[7].IsRevoked {
		t.Errorf("earlier=%+v replacement=%+v, expected both revoked", nodes[6], nodes[7])
	}
}
