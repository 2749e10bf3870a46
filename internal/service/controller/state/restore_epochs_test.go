package state_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRestoreRecordsSkippedEpochs(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	for _, clusterVersion := range []rpc.ClusterVersion{0, rpc.BaseClusterVersion, rpc.ClusterVersion3} {
		backup, snapshot := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Snapshot()
		snapshot.ClusterVersion = uint8(clusterVersion)
		encoded := testutil.MustSucceed(state.PrepareRestore(backup, testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))))
		restored := state.New()
		_, _, err := restored.Apply(&state.Command{Restore: encoded, ActivateVersion: uint8(rpc.ClusterVersion3)})
		testutil.RequireNoError(t, err)
		m := restored.Map()
		expected := []catalog.EpochRange{{After: d.Map().Epoch, Before: m.Epoch}}
		if !slices.Equal(m.SkippedEpochs, expected) || m.ClusterVersion != rpc.ClusterVersion3 {
			t.Errorf("backup_version=%d: skipped_epochs=%v cluster_version=%d, expected %v and 3",
				clusterVersion, m.SkippedEpochs, m.ClusterVersion, expected)
		}
	}
}

// restoreAsEarlierRelease applies the command that release b0d198e proposes, which records no range and ends no rebuild order.
func restoreAsEarlierRelease(d *statetest.Driver) (skipped catalog.EpochRange) {
	backup, after := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Epoch
	testutil.MustSucceed(state.PrepareRestore(backup, d.Map()))
	snapshot := backup.Map().Snapshot()
	snapshot.ClusterVersion, snapshot.SkippedEpochs, snapshot.RebuildOrders = uint8(rpc.BaseClusterVersion), nil, d.Map().RebuildOrders
	backup.SetMap(testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot)))
	d.State = state.New()
	d.Execute(state.Command{Restore: backup.Snapshot().Encode()}, 0)
	return catalog.EpochRange{After: after, Before: d.Map().Epoch}
}

// changeList gives the hot partition at index the next epoch, with its current list and next.
func changeList(d *statetest.Driver, index int, next ring.List) {
	change := ring.Change{Index: index, Current: d.Map().Rings[ring.Hot].Placement(index).Current, Next: next}
	d.Execute(state.Command{Epoch: &state.EpochChange{
		Epoch: d.Map().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{change}}},
	}}, 0)
}

func startReversal(d *statetest.Driver, index int) {
	next := slices.Clone(d.Map().Rings[ring.Hot].Placement(index).Current)
	slices.Reverse(next)
	changeList(d, index, next)
}

func TestActivationRecordsEpochsThatAnEarlierReleaseSkipped(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	expected := []catalog.EpochRange{restoreAsEarlierRelease(d)}
	startReversal(d, 0)
	d.Execute(state.Command{ActivateVersion: uint8(rpc.ClusterVersion3)}, 0)
	if m := d.Map(); m.ClusterVersion != rpc.ClusterVersion3 || !slices.Equal(m.SkippedEpochs, expected) {
		t.Errorf("cluster_version=%d skipped_epochs=%v, expected 3 and %v", m.ClusterVersion, m.SkippedEpochs, expected)
	}
}

func TestActivationTakesNoDrainForARestore(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 8)
	restoreAsEarlierRelease(d)
	for _, weight := range []uint32{0, 1} {
		reweight := controlapi.DeviceWeight{Selector: controlapi.DeviceSelector{Node: "node-1"}, Weight: weight}
		d.ChangeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{reweight}}, 0)
		d.AdvanceRings(true)
	}
	for index := range 8 {
		startReversal(d, index)
	}
	d.Execute(state.Command{ActivateVersion: uint8(rpc.ClusterVersion3)}, 0)
	if skipped := d.Map().SkippedEpochs; len(skipped) > 0 {
		t.Errorf("skipped_epochs=%v, expected none, because no placement predates the restore", skipped)
	}
}

func selectChanges(d *statetest.Driver, input scheduler.Input) *state.EpochChange {
	input.Map, input.PartitionCount, input.Holds = d.Map(), d.PartitionCount(), d.Holds()
	var planner scheduler.Scheduler
	testutil.MustSucceed(planner.UpdatePlan(input))
	return testutil.MustSucceed(planner.SelectChanges(input))
}

func TestMoveThatAnEarlierReleaseRestoredIsNotAbortedWithoutConfirmation(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	startReversal(d, 0)
	restoreAsEarlierRelease(d)
	d.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}}, 0)
	d.Execute(state.Command{ActivateVersion: uint8(rpc.MinClusterVersion)}, 0)
	if change := selectChanges(d, scheduler.Input{}); change != nil {
		t.Errorf("change=%+v, expected none", change)
	}
}

// The activation records the range of only the second restore.
func TestMoveAfterRestoresByAnEarlierReleaseWaitsForReportsOfAQuorum(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 8)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}}}, 0)
	restoreAsEarlierRelease(d)
	restoreAsEarlierRelease(d)
	d.Execute(state.Command{ActivateVersion: uint8(rpc.MinClusterVersion)}, 0)
	if change := selectChanges(d, scheduler.Input{UnreportedDevices: []ring.DeviceID{1, 2, 3, 4}}); change != nil {
		t.Errorf("change=%+v with the reports of two devices, expected none", change)
	}
	if selectChanges(d, scheduler.Input{UnreportedDevices: []ring.DeviceID{1, 2}}) == nil {
		t.Error("no move started with the reports of four devices")
	}
}

func TestRestoreOfANewerBackupPassesTheEpochsOfAnEarlierRestore(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	older := d.Snapshot().Encode()
	d.RaiseClusterTime(d.ClusterTime() + (24 * time.Hour).Milliseconds())
	newer := d.Snapshot().Encode()
	restoreAt(d, older, 25*time.Hour)
	startReversal(d, 0)
	issued := d.Map().Epoch
	restoreAt(d, newer, time.Hour+time.Minute)
	if epoch := d.Map().GetRestoreEpoch(); epoch <= issued {
		t.Errorf("restore_epoch=%d, expected one above issued_epoch=%d", epoch, issued)
	}
}

// restoreAtTime restores the backup with the catalog newest, or with its own if newest is nil, at elapsed after statetest.StartTime.
func restoreAtTime(d *statetest.Driver, encoded []byte, newest *catalog.Map, elapsed time.Duration) {
	backup := testutil.MustSucceed(state.Decode(encoded))
	backup.SkipIssuedIDs(time.UnixMilli(statetest.StartTime).Add(elapsed))
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, cmp.Or(newest, backup.Map())))))
}

func TestRestorePassesTheEpochsOfSuccessiveRestores(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"node catalog", "later backup"} {
		d := statetest.NewDriver(t, 5, 8)
		first := d.Snapshot().Encode()
		for index := range 3 {
			backup := first
			if source == "later backup" {
				backup = d.Snapshot().Encode()
			}
			restoreAtTime(d, backup, d.Map(), time.Hour+time.Duration(index)*10*time.Second)
			startReversal(d, index)
		}
		issued := d.Map().Epoch
		restoreAtTime(d, first, nil, time.Hour+time.Minute)
		if epoch := d.Map().GetRestoreEpoch(); epoch <= issued {
			t.Errorf("source=%q: restore_epoch=%d, expected one above issued_epoch=%d", source, epoch, issued)
		}
	}
}

func TestRestoreSkipsAFullGapWithALateClock(t *testing.T) {
	t.Parallel()
	const expectedGap = 1024
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	requireGap := func(newest *catalog.Map, elapsed time.Duration) {
		restoreAtTime(d, backup, newest, elapsed)
		if epoch := d.Map().Epoch; epoch < newest.Epoch+expectedGap {
			t.Errorf("elapsed=%v: epoch=%d, expected at least %d above %d", elapsed, epoch, expectedGap, newest.Epoch)
		}
	}
	requireGap(d.Map(), -time.Hour)
	requireGap(d.Map(), 2*time.Hour)
	requireGap(d.Map(), time.Hour)
}
