package stream

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
)

const maxGapBucketCount = 1000

// extendGap replaces the Gap of h with a copy that has id and includes discarded.
func (h *header) extendGap(id uint64, discarded []event.Event, isIncomplete bool) {
	gap := new(*cmp.Or(h.Gap, &Gap{}))
	gap.ID, gap.IsIncomplete, gap.Buckets = id, gap.IsIncomplete || isIncomplete, slices.Clone(gap.Buckets)
	for index := range discarded {
		e := &discarded[index]
		gap.FirstTime, gap.LastTime = min(cmp.Or(gap.FirstTime, e.Time), e.Time), max(gap.LastTime, e.Time)
		switch bucketIndex, found := slices.BinarySearch(gap.Buckets, e.Bucket); {
		case found:
		case len(gap.Buckets) == maxGapBucketCount:
			gap.IsIncomplete = true
		default:
			gap.Buckets = slices.Insert(gap.Buckets, bucketIndex, e.Bucket)
		}
	}
	gap.EventCount += int64(len(discarded))
	h.Gap, h.DiscardedCount = gap, h.DiscardedCount+int64(len(discarded))
}

// countRebuilds counts the partitions that were rebuilt from a minority since target was added. Each may have lost an outbox or a segment.
// latest is the revision of the last of their orders.
func countRebuilds(m *catalog.Map, target catalog.TargetID) (count int, latest catalog.Revision) {
	for _, order := range m.RebuildOrders {
		if order.IsFinished && order.Revision > catalog.Revision(target) {
			count, latest = count+1, order.Revision
		}
	}
	return count, latest
}

// hasUnreportedRebuild reports whether recordRebuilds is due. A restore of the controllers can drop the orders that h has counted.
func (h *header) hasUnreportedRebuild(m *catalog.Map, target catalog.TargetID) bool {
	count, latest := countRebuilds(m, target)
	return count > h.RebuildCount || count > 0 && h.LatestRebuild != 0 && latest != h.LatestRebuild
}

// recordRebuilds adds the gap with gapID for the rebuilds in m.
func (h *header) recordRebuilds(m *catalog.Map, target catalog.TargetID, gapID uint64) {
	h.RebuildCount, h.LatestRebuild = countRebuilds(m, target)
	h.extendGap(gapID, nil, true)
}
