package scheduler

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// A device that has lost data votes again only after a recovery, which needs an intact quorum of each list. A move whose
// next list has none is therefore aborted. Outside the list, its joining devices recover by themselves, and it starts again.

func (b *batch) isEmptied(device ring.DeviceID, partition ring.PartitionID) bool {
	_, found := slices.BinarySearch(b.EmptiedMoves[device], partition)
	return found
}

// isBlockedByNextList reports whether only the next list of the joint placement lacks an intact quorum.
func (b *batch) isBlockedByNextList(placement ring.Placement) bool {
	policy := placement.Partition.Policy()
	isIntact := func(device ring.DeviceID) bool { return !b.isEmptied(device, placement.Partition) }
	return len(b.EmptiedMoves) > 0 && !placement.Next.HasQuorum(policy, isIntact) && placement.Current.HasQuorum(policy, isIntact)
}

// addsEmptiedDevice reports whether target adds a device to placement that has yet to recover outside the list.
func (b *batch) addsEmptiedDevice(placement ring.Placement, target ring.List) bool {
	return len(b.EmptiedMoves) > 0 && slices.ContainsFunc(target, func(device ring.DeviceID) bool {
		return b.isEmptied(device, placement.Partition) && !slices.Contains(placement.Voters(), device)
	})
}
