package daemon

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

const (
	// A week has comparisonSlotCount slots. The schedule is a function of cluster time, so it survives restarts.
	comparisonSlotDuration = 10 * time.Minute
	comparisonSlotCount    = int64(7 * 24 * time.Hour / comparisonSlotDuration)
)

// comparisonJob compares all records of the primaries of each partition that the node owns in the slot of the partition.
type comparisonJob struct {
	*repairRole
	// lastSlot is the slot of the previous pass, or 0 before the first.
	lastSlot int64
}

// runPass marks the partitions whose slot has passed as due, and tries all due ones once in each slot.
func (j *comparisonJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	slot := j.environment.Maps.ClusterTime().UnixMilli() / comparisonSlotDuration.Milliseconds()
	j.lastSlot = cmp.Or(j.lastSlot, slot)
	previous := j.lastSlot
	if slot <= previous || m.Rings[j.policy] == nil {
		return false, nil
	}
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	j.lastSlot = slot
	for _, placement := range j.listOwnedPlacements(m) {
		if elapsedSlotCount := (slot - int64(placement.Partition.Index())) % comparisonSlotCount; elapsedSlotCount < slot-previous {
			j.backlog.setComparisonDue(placement.Partition, true)
		}
	}
	err = j.backlog.save()
	for _, partition := range j.backlog.listDueComparisons() {
		placement, _ := m.FindPlacement(partition)
		if placement.IsJoint() || slices.ContainsFunc(placement.Primaries(), m.IsDeviceDown) {
			continue
		}
		if compareErr := j.comparePartition(placement); compareErr != nil {
			err = cmp.Or(err, fmt.Errorf("partition=%v: %w", partition, compareErr))
		} else {
			j.backlog.setComparisonDue(partition, false)
		}
	}
	return false, cmp.Or(err, j.backlog.save())
}

func (b *backlog) setComparisonDue(partition ring.PartitionID, isDue bool) {
	b.editEntry(partition, func(entry *backlogEntry) { entry.IsComparisonDue = isDue })
}

func (b *backlog) listDueComparisons() []ring.PartitionID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.entries)), func(partition ring.PartitionID) bool {
		return !b.entries[partition].IsComparisonDue
	})
}

func (j *comparisonJob) comparePartition(placement ring.Placement) error {
	for cursor := catalog.Key(""); ; {
		j.throttle.WaitForBudget(repair.PageLength * inspectionCost)
		keys, next, err := j.records.FindDivergentKeys(placement, cursor)
		if len(keys) > 0 {
			j.options.Logger.Error("primaries differ below their checkpoint", "partition", placement.Partition, "keys", keys)
			divergentRecordCounter.WithLabelValues(j.policy.String()).Add(float64(len(keys)))
			err = j.records.RewriteKeys(placement, keys)
		}
		cursor = next
		if err != nil || next == "" {
			return err
		}
	}
}
