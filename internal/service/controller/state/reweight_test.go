package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func TestReweightOfANodeKeepsItsRetiredDeviceRemoved(t *testing.T) {
	t.Parallel()
	const firstDevice, retiredDevice = 1, 7
	d := statetest.NewDriver(t, 6, 8)
	node, retired := controlapi.DeviceSelector{Node: "node-1"}, controlapi.DeviceSelector{Node: "node-1", Device: "retired"}
	reweightNode := func() {
		t.Helper()
		d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: node, Weight: 2}}}, 0)
		if devices := d.Map().Devices; devices[firstDevice].IsRemoved || !devices[retiredDevice].IsRemoved {
			t.Fatalf("first=%+v retired=%+v, expected only the second to be removed", devices[firstDevice], devices[retiredDevice])
		}
	}
	d.ChangeMembership(controlapi.MembershipChange{AddDevices: []controlapi.DeviceWeight{{Selector: retired, Weight: 1}}}, 0)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{retired}}, 0)
	reweightNode()
	d.Execute(state.Command{Tick: &state.Tick{OfflineDevices: []ring.DeviceID{retiredDevice}}}, 0)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{node}}, 0)
	reweightNode()
}
