package daemon

import (
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
)

// recoveryStallTimeout is the time without a finished recovery after which scans no longer wait for the others.
const recoveryStallTimeout = 15 * time.Second

// recoveryProgress delays the scans of partitions whose local replica recovers from a crash. After a crash of all
// nodes, those scans would fail, and their retries would take the processor time that the recoveries need.
type recoveryProgress struct {
	recoveringCount int
	changedAt       time.Time
}

// omitRecovering returns due without recovering, which is sorted, unless the number of those has stopped changing.
func (p *recoveryProgress) omitRecovering(due []ring.Placement, recovering []ring.PartitionID, now time.Time) []ring.Placement {
	if len(recovering) != p.recoveringCount {
		p.recoveringCount, p.changedAt = len(recovering), now
	}
	if now.Sub(p.changedAt) >= recoveryStallTimeout {
		return due
	}
	return slices.DeleteFunc(due, func(placement ring.Placement) bool {
		_, isRecovering := slices.BinarySearch(recovering, placement.Partition)
		return isRecovering
	})
}
