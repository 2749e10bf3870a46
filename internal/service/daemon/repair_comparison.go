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

// comparisonJob compares all records of the primaries of each partition whose first primary is on the node.
type comparisonJob struct {
	*repairRole
	// lastSlot is the slot of the previous pass, or 0 before the first.
	lastSlot int64
}

func (j *comparisonJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	slot := j.environment.Maps.ClusterTime().UnixMilli() / comparisonSlotDuration.Milliseconds()
	isDue := j.lastSlot != 0 && slot != j.lastSlot
	j.lastSlot = slot
	if !isDue || m.Rings[j.policy] == nil {
		return false, nil
	}
	for index := slot % comparisonSlotCount; ; index += comparisonSlotCount {
		placement, found := m.FindPlacement(ring.MakePartitionID(j.policy, int(index)))
		if !found {
			return false, err
		}
		if m.FindDevice(placement.Current[0]).Node != j.options.Node || placement.IsJoint() ||
			slices.ContainsFunc(placement.Primaries(), m.IsDeviceDown) {
			continue
		}
		if compareErr := j.comparePartition(placement); compareErr != nil {
			err = cmp.Or(err, fmt.Errorf("partition=%v: %w", placement.Partition, compareErr))
		}
	}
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
