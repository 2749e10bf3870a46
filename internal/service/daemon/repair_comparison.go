package daemon

import (
	"cmp"
	"fmt"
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
	// due holds the partitions whose slot has passed, until their comparison has succeeded. Each later slot tries them again.
	due []ring.PartitionID
}

func (j *comparisonJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	previous, slot := j.lastSlot, j.environment.Maps.ClusterTime().UnixMilli()/comparisonSlotDuration.Milliseconds()
	j.lastSlot = slot
	if previous == 0 || slot == previous || m.Rings[j.policy] == nil {
		return false, nil
	}
	for _, placement := range j.listOwnedPlacements(m) {
		elapsedSlotCount := (slot - int64(placement.Partition.Index())) % comparisonSlotCount
		if elapsedSlotCount < slot-previous && !slices.Contains(j.due, placement.Partition) {
			j.due = append(j.due, placement.Partition)
		}
	}
	j.due = slices.DeleteFunc(j.due, func(partition ring.PartitionID) bool {
		placement, _ := m.FindPlacement(partition)
		if placement.IsJoint() || slices.ContainsFunc(placement.Primaries(), m.IsDeviceDown) {
			return false
		}
		compareErr := j.comparePartition(placement)
		if compareErr != nil {
			err = cmp.Or(err, fmt.Errorf("partition=%v: %w", partition, compareErr))
		}
		return compareErr == nil
	})
	return false, err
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
