package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func makeLossDeclaration(m *catalog.Map, devices ...ring.DeviceID) controlapi.AdminChange {
	return controlapi.AdminChange{DeclareLost: &controlapi.LossDeclaration{Devices: devices, LostIncarnationSum: m.SumLostIncarnations()}}
}

// declareOriginalDiskLost declares device 1 lost at originalDiskPosition.
func declareOriginalDiskLost(d *statetest.Driver) {
	d.ConfirmDevice(1, originalDiskPosition.Incarnation, originalDiskPosition.Sequence)
	d.AdvanceTime(0, 1)
	d.Administer(makeLossDeclaration(d.Map(), 1), 0)
}

func requireStartWithLoss(t *testing.T, d *statetest.Driver, found controlapi.Position) catalog.Incarnation {
	t.Helper()
	started := d.StartDevice(1, found)
	device := d.Map().Devices[1]
	if !started.HasLostData || device.LostIncarnation != started.Incarnation || device.ReturnedDisk != nil || device.IsDeclaredLost {
		t.Fatalf("found=%+v started=%+v device=%+v, expected a loss, no returned disk and no declaration", found, started, device)
	}
	return started.Incarnation
}

func requireFenced(t *testing.T, m *catalog.Map, served catalog.Incarnation) {
	t.Helper()
	if err := m.CheckIncarnation(catalog.Route{Device: 1}, served); err == nil || !m.Devices[1].IsDeclaredLost || !m.IsDeviceDown(1) {
		t.Fatalf("device=%+v error=%v, expected it to be declared lost and down, and to supersede incarnation=%d", m.Devices[1], err, served)
	}
}

func restoreBranches(backup []byte, selected *catalog.Map, branches ...*catalog.Map) *state.State {
	encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(backup)), selected, branches...))
	return testutil.MustSucceed(state.Decode(encoded))
}

func TestDeclaredLossSupersedesTheRunningIncarnation(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	staleRoute := catalog.Route{Device: 2, Revision: d.Map().Revision}
	declareOriginalDiskLost(d)
	// The leader may have planned this tick from a heartbeat that preceded the declaration.
	d.Execute(state.Command{Tick: &state.Tick{UpNodes: []ring.NodeID{1}, OnlineDevices: []ring.DeviceID{1}}}, 0)
	requireFenced(t, d.Map(), originalDiskPosition.Incarnation)
	if err := d.Map().CheckKnowsIncarnations(staleRoute, ring.List{1, 2}); rpc.GetCode(err) != rpc.CodeStaleMap {
		t.Errorf("error=%v, expected the refusal of a sender that lacks the declaration", err)
	}
}

func TestDeclaredDiskNeverStartsIntact(t *testing.T) {
	t.Parallel()
	for _, isReplacedFirst := range []bool{false, true} {
		d := statetest.NewDriver(t, 5, 8)
		declareOriginalDiskLost(d)
		if isReplacedFirst {
			d.ConfirmDevice(1, requireStartWithLoss(t, d, controlapi.Position{}), 10)
		}
		requireStartWithLoss(t, d, originalDiskPosition)
		incarnation := requireStartWithLoss(t, d, originalDiskPosition)
		d.ConfirmDevice(1, incarnation, 200)
		if started := d.StartDevice(1, controlapi.Position{Incarnation: incarnation, Sequence: 200}); started.HasLostData {
			t.Errorf("is_replaced_first=%t: started=%+v, expected no further loss after the confirmation", isReplacedFirst, started)
		}
	}
}

func TestDeclaredLossSurvivesRestore(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	earlierBackup := d.Snapshot().Encode()
	declareOriginalDiskLost(d)
	declared := d.Map()
	for _, backup := range [][]byte{earlierBackup, d.Snapshot().Encode()} {
		d.State = restoreBranches(backup, declared, declared)
		requireFenced(t, d.Map(), originalDiskPosition.Incarnation)
		requireStartWithLoss(t, d, originalDiskPosition)
	}
}

func TestDeclaredLossOfEitherBranchSurvivesRestore(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	declareOriginalDiskLost(d)
	declared := d.Map()
	d.State = testutil.MustSucceed(state.Decode(backup))
	position := originalDiskPosition
	for range 2 {
		position.Incarnation = d.StartDevice(1, position).Incarnation
		d.ConfirmDevice(1, position.Incarnation, position.Sequence)
	}
	restarted := d.Map()
	for _, selected := range []*catalog.Map{declared, restarted} {
		d.State = restoreBranches(backup, selected, declared, restarted)
		requireFenced(t, d.Map(), position.Incarnation)
		requireStartWithLoss(t, d, position)
	}
}

func TestRestoreDoesNotRepeatADeclaredLossAfterTheNextStart(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	declareOriginalDiskLost(d)
	backup, declared := d.Snapshot().Encode(), d.Map()
	position := controlapi.Position{Incarnation: requireStartWithLoss(t, d, originalDiskPosition), Sequence: 200}
	d.ConfirmDevice(1, position.Incarnation, position.Sequence)
	d.State = restoreBranches(backup, declared, declared, d.Map())
	if started := d.StartDevice(1, position); started.HasLostData {
		t.Errorf("started=%+v, expected no second loss", started)
	}
}

func TestLossDeclarationNeedsADownDeviceAndARemainingQuorum(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}, 0)
	d.Administer(makeLossDeclaration(d.Map()), rpc.CodeInvalid)
	d.Administer(makeLossDeclaration(d.Map(), 7), rpc.CodeNotFound)
	d.Administer(makeLossDeclaration(d.Map(), 6), rpc.CodeConflict)
	d.AdvanceTime(0, 1)
	d.Administer(makeLossDeclaration(d.Map(), 1, 2), rpc.CodeConflict)
	d.AdvanceTime(0, 2, 3)
	d.Administer(makeLossDeclaration(d.Map(), 1), rpc.CodeConflict)
	if sum := d.Map().SumLostIncarnations(); sum != 0 {
		t.Errorf("lost_incarnation_sum=%d, expected the refused declarations to change nothing", sum)
	}
}

func TestLossDeclarationFailsAfterAConcurrentLoss(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.AdvanceTime(0, 1, 2)
	checked := d.Map()
	d.Administer(makeLossDeclaration(checked, 1), 0)
	d.Administer(makeLossDeclaration(checked, 2), rpc.CodeConflict)
	checked = d.Map()
	d.StartDevice(3, controlapi.Position{})
	d.Administer(makeLossDeclaration(checked, 2), rpc.CodeConflict)
	d.Administer(makeLossDeclaration(d.Map(), 2), 0)
}

func TestLossDeclarationNeedsItsGate(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.AdvanceTime(0, 1)
	m := *d.Map()
	m.ClusterVersion = rpc.ClusterVersion(rpc.GateTrustedQuorum) - 1
	if err := m.CheckLossDeclaration([]ring.DeviceID{1}); rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected a conflict at cluster_version=%d", err, m.ClusterVersion)
	}
}

func TestDeclaredLossCoversTheDisksThatTheDeviceHasReplaced(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.ConfirmDevice(1, originalDiskPosition.Incarnation, originalDiskPosition.Sequence)
	d.ConfirmDevice(1, d.StartDevice(1, controlapi.Position{}).Incarnation, 10)
	d.AdvanceTime(0, 1)
	d.Administer(makeLossDeclaration(d.Map(), 1), 0)
	requireStartWithLoss(t, d, originalDiskPosition)
}
