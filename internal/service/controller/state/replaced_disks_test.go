package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestReturnOfAReplacedDiskIsRecognized(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.ConfirmDevice(1, 1, 100)
	for _, step := range []struct {
		name                    string
		foundIncarnation        catalog.Incarnation
		foundSequence           uint64
		isReturned, isConfirmed bool
	}{
		{name: "empty", foundIncarnation: 0, foundSequence: 0, isConfirmed: true},
		{name: "image of the original", foundIncarnation: 1, foundSequence: 99, isConfirmed: true},
		{name: "original", foundIncarnation: 1, foundSequence: 100, isReturned: true},
		{name: "original with an unconfirmed incarnation", foundIncarnation: 4, foundSequence: 101, isReturned: true, isConfirmed: true},
		{name: "copy of the original from before its return", foundIncarnation: 1, foundSequence: 100, isConfirmed: true},
	} {
		started := d.StartDevice(1, controlapi.Position{Incarnation: step.foundIncarnation, Sequence: step.foundSequence})
		expected := catalog.ReturnedDisk{StartIncarnation: started.Incarnation, LastIncarnation: 1, Epoch: d.Map().Epoch}
		if disk := d.Map().Devices[1].ReturnedDisk; !started.HasLostData || (disk != nil) != step.isReturned || disk != nil && *disk != expected {
			t.Fatalf("%s: started=%+v returned_disk=%+v, expected a loss and is_returned=%t", step.name, started, disk, step.isReturned)
		}
		if step.isConfirmed {
			d.ConfirmDevice(1, started.Incarnation, 10)
		}
		d.Restart()
	}
}

func TestNameOfARunningDeviceIsNotReused(t *testing.T) {
	t.Parallel()
	d, selector := statetest.NewDriver(t, 5, 8), controlapi.DeviceSelector{Node: "node-1", Device: "disk"}
	replacement := controlapi.MembershipChange{
		Remove: []controlapi.DeviceSelector{selector}, AddDevices: []controlapi.DeviceWeight{{Selector: selector, Weight: 1}},
	}
	d.ChangeMembership(replacement, rpc.CodeConflict)
	d.Execute(state.Command{Tick: &state.Tick{OfflineDevices: []ring.DeviceID{1}}}, 0)
	d.ChangeMembership(replacement, 0)
}
