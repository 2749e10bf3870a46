package state_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func TestRestorePassesTheEpochsOfRestoresThatSkippedAFullGap(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	restoreAtTime(d, backup, d.Map(), time.Hour)
	restoreAtTime(d, backup, d.Map(), time.Hour-time.Second)
	startReversal(d, 0)
	issued := d.Map().Epoch
	restoreAtTime(d, backup, nil, time.Hour+time.Minute)
	uncorrected := d.Map()
	for range 2 {
		d.Execute(state.Command{PromisedEpoch: uint32(issued)}, 0)
	}
	isSkipped := func(skipped catalog.EpochRange) bool { return skipped.After < issued && issued < skipped.Before }
	if skipped := d.Map().SkippedEpochs; len(skipped) != 2 || !slices.ContainsFunc(skipped, isSkipped) || d.Map().Epoch <= issued {
		t.Errorf("skipped_epochs=%v after the report of a disk, expected a second range with issued_epoch=%d", skipped, issued)
	}

	for name, newest := range map[string]*catalog.Map{"before": uncorrected, "after": d.Map()} {
		restoreAtTime(d, backup, newest, time.Hour+10*time.Minute)
		if skipped := d.Map().SkippedEpochs; !slices.ContainsFunc(skipped, isSkipped) {
			t.Errorf("skipped_epochs=%v after a later restore with the catalog from %s the report, expected a range with issued_epoch=%d",
				skipped, name, issued)
		}
	}
}

func TestCancellationsEndOnlyOrdersThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	const restoredIndex, laterIndex = 0, 1
	d := statetest.NewDriver(t, 5, 8)
	orderRebuild := func(index int) {
		placement := d.Map().Rings[ring.Hot].Placement(index)
		d.Administer(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
			Partitions: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}, Reason: "test",
		}}, 0)
	}
	isOrderOpen := func(index int) bool { return d.Map().FindRebuildOrder(d.Map().Rings[ring.Hot].Placement(index)) != nil }
	orderRebuild(restoredIndex)
	restoreAsEarlierRelease(d)
	orderRebuild(laterIndex)
	for _, command := range d.PlanOrderCancellations() {
		d.Execute(command, 0)
	}
	if isOrderOpen(restoredIndex) || !isOrderOpen(laterIndex) {
		t.Errorf("is_restored_order_open=%t is_later_order_open=%t, expected false and true", isOrderOpen(restoredIndex), isOrderOpen(laterIndex))
	}
}
