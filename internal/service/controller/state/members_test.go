package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestDelayedStartDoesNotSupersedeRunningNode(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	position := controlapi.Position{Incarnation: d.Map().FindDevice(1).Incarnation, Sequence: 9}
	delayed := &state.Start{
		Found: []controlapi.DevicePosition{{Device: 1, Position: position}}, Known: []catalog.Incarnation{position.Incarnation},
	}
	// An incarnation that nobody has confirmed does not keep a process from starting.
	d.StartDevice(1, position)
	d.ConfirmDevice(1, d.Execute(state.Command{Node: 1, Start: delayed}, 0).Started[0].Incarnation, 10)
	d.Execute(state.Command{Node: 1, Start: delayed}, rpc.CodeConflict)
}

func TestIncarnations(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}, 0)
	steps := []struct {
		name             string
		foundIncarnation catalog.Incarnation
		foundSequence    uint64
		expected         controlapi.StartedDevice
		isConfirmed      bool
	}{
		{"first start", 0, 0, controlapi.StartedDevice{Incarnation: 1, IsFirst: true}, false},
		{"first start again", 1, 0, controlapi.StartedDevice{Incarnation: 2, IsFirst: true}, true},
		{"intact", 2, 10, controlapi.StartedDevice{Incarnation: 3}, false},
		{"stopped before it persisted the incarnation", 2, 10, controlapi.StartedDevice{Incarnation: 4}, true},
		{"image of an earlier incarnation", 2, 99, controlapi.StartedDevice{Incarnation: 5, HasLostData: true}, false},
		{"stopped before it confirmed the loss", 5, 99, controlapi.StartedDevice{Incarnation: 6, HasLostData: true}, true},
		{"rollback within an incarnation", 6, 9, controlapi.StartedDevice{Incarnation: 7, HasLostData: true}, true},
		{"empty", 0, 0, controlapi.StartedDevice{Incarnation: 8, HasLostData: true}, true},
		{"intact after a loss", 8, 11, controlapi.StartedDevice{Incarnation: 9}, true},
	}
	for _, step := range steps {
		started := d.StartDevice(6, controlapi.Position{Incarnation: step.foundIncarnation, Sequence: step.foundSequence})
		if started != step.expected {
			t.Fatalf("%s: started = %+v, expected %+v", step.name, started, step.expected)
		}
		if step.isConfirmed {
			d.ConfirmDevice(6, started.Incarnation, 10)
		}
		d.Restart()
	}
	if lost := d.Map().Devices[6].LostIncarnation; lost != 8 {
		t.Errorf("lost_incarnation=%d, expected 8", lost)
	}
	superseded := []controlapi.DevicePosition{{Device: 6, Position: controlapi.Position{Incarnation: 8}}}
	d.Execute(state.Command{Node: 6, Confirm: &controlapi.ConfirmRequest{Devices: superseded}}, rpc.CodeConflict)
	d.Execute(state.Command{Node: 1, Start: &state.Start{Found: superseded}}, rpc.CodeForbidden)
	d.Execute(state.Command{Node: 99, Start: &state.Start{}}, rpc.CodeForbidden)
}

func TestOneOfTwoSimultaneousFirstStartsIsConfirmed(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}, 0)
	first, second := d.StartDevice(6, controlapi.Position{}), d.StartDevice(6, controlapi.Position{})
	d.ConfirmDevice(6, second.Incarnation, 10)
	superseded := []controlapi.DevicePosition{{Device: 6, Position: controlapi.Position{Incarnation: first.Incarnation}}}
	d.Execute(state.Command{Node: 6, Confirm: &controlapi.ConfirmRequest{Devices: superseded}}, rpc.CodeConflict)
}

func TestMembershipChangeIsAtomic(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	before, first := d.Map(), controlapi.DeviceSelector{Node: "node-1"}
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{first}}, rpc.CodeConflict)
	d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: first}}}, rpc.CodeConflict)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{}}}, rpc.CodeNotFound)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1", Device: "other"}}}, rpc.CodeNotFound)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6), statetest.MakeNodeSpec(6)}},
		rpc.CodeConflict)
	d.ChangeMembership(controlapi.MembershipChange{Readdress: []controlapi.NodeAddress{{Node: "node-1", Address: "no-port"}}}, rpc.CodeInvalid)
	d.ChangeMembership(controlapi.MembershipChange{Readdress: []controlapi.NodeAddress{{Node: "node-1", Address: before.Nodes[2].Address}}},
		rpc.CodeConflict)
	if d.Map() != before || before.Devices[1].IsRemoved {
		t.Fatal("a refused change altered the catalog")
	}

	// Only a device that is down gives up its name before it is drained.
	d.AdvanceTime(0, 2)
	disk := controlapi.DeviceSelector{Node: "node-2", Device: "disk"}
	d.ChangeMembership(controlapi.MembershipChange{
		Remove: []controlapi.DeviceSelector{first, disk}, AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(1)},
		AddDevices: []controlapi.DeviceWeight{{Selector: disk, Weight: 1}},
		Reweight:   []controlapi.DeviceWeight{{Selector: controlapi.DeviceSelector{Node: "node-2"}, Weight: 3}},
	}, 0)
	if m := d.Map(); m.FindNodeByName("node-1").ID != 6 || m.Devices[7].Weight != 3 || !m.Devices[1].IsRemoved || !m.Devices[2].IsRemoved {
		t.Errorf("status = %+v, expected successors with new IDs", d.Describe().Nodes)
	}
}

func TestAutomaticMoveOut(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 10, 8, "node-out-after=1m", "max-out-percent=20")
	requireOut := func(device ring.DeviceID, expected bool) {
		t.Helper()
		if d.Map().Devices[device].IsOut != expected {
			t.Fatalf("device=%d: expected out=%t", device, expected)
		}
	}
	d.AdvanceTime(0, 1)
	d.AdvanceTime(time.Minute - time.Millisecond)
	requireOut(1, false)
	d.AdvanceTime(time.Millisecond)
	requireOut(1, true)
	d.AdvanceTime(0, 2, 3)
	d.AdvanceTime(time.Hour)
	requireOut(2, false)
	d.Execute(state.Command{Tick: &state.Tick{UpNodes: []ring.NodeID{1}}}, 0)
	requireOut(1, false)
	requireOut(2, true)
	// The node returns without its disk.
	d.Execute(state.Command{Node: 2, Start: &state.Start{}}, 0)
	d.AdvanceTime(0)
	requireOut(2, true)
}

func TestDrain(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 8)
	requireDrained := func(reporter ring.NodeID, epoch ring.Epoch, expected bool) {
		t.Helper()
		d.Execute(state.Command{Node: reporter, Report: &state.Report{Drained: []controlapi.DrainReport{{Device: 6, Epoch: epoch}}}}, 0)
		if d.Describe().Nodes[5].IsDrained() != expected {
			t.Fatalf("after a report of node_id=%d at epoch=%d: expected is_drained=%t", reporter, epoch, expected)
		}
	}
	selector := controlapi.DeviceSelector{Node: "node-6"}
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{selector}}, 0)
	d.AdvanceRings(false)
	d.Restart()
	requireDrained(6, d.Map().Epoch, false)
	d.FinishMoves()
	d.Restart()
	requireDrained(6, d.Map().Epoch-1, false)
	requireDrained(5, d.Map().Epoch, false)
	requireDrained(6, d.Map().Epoch, true)
	d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: 1}}}, 0)
	requireDrained(6, d.Map().Epoch, false)
}
