package scheduler

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// renewRestoredMove gives placement a new epoch with the same lists, once a quorum of each list has confirmed that no discarded
// placement has chosen a record. An earlier abort or commit could drop the only voters that know of such a placement.
func (b *batch) renewRestoredMove(placement ring.Placement) {
	isConfirmed := placement.HasQuorum(func(device ring.DeviceID) bool {
		_, found := slices.BinarySearch(b.ConfirmedMoves[device], placement.Partition)
		return found
	})
	if isConfirmed {
		b.addChange(placement.Partition, placement.Current, placement.Next)
	}
	if !b.needsRebuildOrder(placement) {
		b.countMove(placement, placement.Next)
	}
}
