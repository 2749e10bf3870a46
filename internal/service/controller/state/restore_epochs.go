package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// selectRestoreEpoch returns the ring epoch of a restore of the backup s with a catalog at catalogEpoch.
//
// It normally depends only on the clock, which advances faster than the scheduler. So it passes the epochs that have followed
// any earlier restore, and no later restore stays below it. A clock that has not passed catalogEpoch bounds nothing.
// At least one epoch is skipped, which marks the placements that need a rebuild order.
func (s *State) selectRestoreEpoch(catalogEpoch ring.Epoch) ring.Epoch {
	if epoch := s.clockEpoch + epochGap; s.clockEpoch > 0 && epoch > catalogEpoch+1 {
		return epoch
	}
	return max(catalogEpoch, s.skippedEpoch, s.clockEpoch) + epochGap
}

// findUnrecordedRestore returns the ring epoch of the latest restore below rpc.ClusterVersion3, if the catalog lacks its range and
// a placement predates it. Otherwise it returns 0.
//
// Every release has set all UnlistedEpochs at a restore. Nothing else gives a device an entry above the epoch of a placement that lists it.
func (s *State) findUnrecordedRestore() ring.Epoch {
	if s.current.ClusterVersion >= rpc.ClusterVersion3 || s.current.GetRestoreEpoch() > 0 || s.persistent.IncarnationFloor == 0 {
		return 0
	}
	for placement := range s.current.AllPlacements() {
		if epoch := s.persistent.UnlistedEpochs[placement.Current[0]]; epoch > placement.Epoch {
			return epoch
		}
	}
	return 0
}

// recordEarlierRestore adds the range of findUnrecordedRestore to the catalog. Every release has skipped at least epochGap epochs.
func (t *transaction) recordEarlierRestore() {
	if epoch := t.findUnrecordedRestore(); epoch > epochGap {
		t.editCatalog().SkippedEpochs = []catalog.EpochRange{{After: epoch - epochGap, Before: epoch}}
	}
}

// skipPromisedEpoch extends the latest restore past promised, which the lost controllers had issued. Its voters then recognize it as discarded.
func (t *transaction) skipPromisedEpoch(promised ring.Epoch) {
	if promised > t.current.Epoch {
		delta := t.editCatalog()
		delta.Epoch = promised + epochGap
		delta.SkippedEpochs = []catalog.EpochRange{{After: t.current.Epoch, Before: delta.Epoch}}
	}
}
