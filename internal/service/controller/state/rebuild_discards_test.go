package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
)

func TestOrderOfADiscardedPlacementKeepsItsMark(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	requireMark := func(step string, expected bool, discarded ...ring.PartitionID) {
		t.Helper()
		placement := d.Map().Rings[ring.Hot].Placement(0)
		d.Administer(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
			Partitions: []controlapi.PartitionEpoch{{Epoch: placement.Epoch}}, Reason: "fire", DiscardedPartitions: discarded,
		}}, 0)
		if actual := d.Map().FindLatestRebuildOrder(0).IsAfterDiscard; actual != expected {
			t.Errorf("step=%q: is_after_discard=%t, expected %t", step, actual, expected)
		}
	}
	restoreAt(d, d.Snapshot().Encode(), time.Hour)
	requireMark("ordinary order", false)
	requireMark("marked request", true, 0)
	requireMark("replacement of the open order", true)
	restoreAt(d, d.Snapshot().Encode(), 2*time.Hour)
	requireMark("order for a skipped epoch", true)
}
