package state_test

import (
	"testing"

	"ringstore/internal/control"
	"ringstore/internal/controller/state"
	"ringstore/internal/controller/state/statetest"
	"ringstore/internal/ring"
)

func TestReweightOfANodeKeepsItsRetiredDeviceRemoved(t *testing.T) {
	const firstDevice, retiredDevice = 1, 7
	d := statetest.NewDriver(t, 6, 8)
	node, retired := control.DeviceSelector{Node: "node-1"}, control.DeviceSelector{Node: "node-1", Device: "retired"}
	reweightNode := func() {
		t.Helper()
		d.ChangeMembership(control.MembershipChange{Reweight: []control.DeviceWeight{{Selector: node, Weight: 2}}}, 0)
		if devices := d.Map().Devices; devices[firstDevice].IsRemoved || !devices[retiredDevice].IsRemoved {
			t.Fatalf("first=%+v retired=%+v, expected only the second to be removed", devices[firstDevice], devices[retiredDevice])
		}
	}
	d.ChangeMembership(control.MembershipChange{AddDevices: []control.DeviceWeight{{Selector: retired, Weight: 1}}}, 0)
	d.ChangeMembership(control.MembershipChange{Remove: []control.DeviceSelector{retired}}, 0)
	reweightNode()
	d.Execute(state.Command{Tick: &state.Tick{OfflineDevices: []ring.DeviceID{retiredDevice}}}, 0)
	d.ChangeMembership(control.MembershipChange{Remove: []control.DeviceSelector{node}}, 0)
	reweightNode()
}
