package register

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// extendDiscardedLoss adds to loss, which the restore at restoreEpoch has omitted from the catalog, those of partitions that have
// promised nothing since. loss lacks the partitions that had left the device in a discarded move, whose promises and records it erased too.
func (d *device) extendDiscardedLoss(loss deviceLoss, partitions []ring.PartitionID, restoreEpoch ring.Epoch) deviceLoss {
	affected := slices.Clone(loss.Partitions)
	for _, partition := range partitions {
		if d.getReplica(partition).state.Promise.Epoch < restoreEpoch {
			affected = append(affected, partition)
		}
	}
	slices.Sort(affected)
	return deviceLoss{Incarnation: loss.Incarnation, Partitions: slices.Compact(affected)}
}
