package candidates

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

func TestPassIsSpreadByItsScheduledRemovals(t *testing.T) {
	const day, partitionCount = 24 * time.Hour, 100
	now := time.UnixMilli(0).Add(1000 * day)
	for name, test := range map[string]struct {
		removal        object.Removal
		count          int
		remainingCount int
		expected       time.Duration
	}{
		"half of a full day": {object.Removal{Kind: object.ExpireVersion, DueAt: now.UnixMilli()}, 500_000, 50, day * 45 / 100},
		"end of a full day":  {object.Removal{Kind: object.ExpireVersion, DueAt: now.UnixMilli()}, 500_000, 0, day * 90 / 100},
		"few removals":       {object.Removal{Kind: object.ExpireVersion, DueAt: now.UnixMilli()}, 200, 50, day * 9 / 1000},
		"backlog":            {object.Removal{Kind: object.ExpireVersion, Key: catalog.MakeObjectKey(1, "a"), DueAt: now.Add(-day).UnixMilli()}, 500_000, 50, 0},
		"trash":              {object.Removal{Kind: object.EmptyTrash, DueAt: now.UnixMilli()}, 500_000, 50, 0},
	} {
		pace := passPace{startedAt: now, partitionCount: partitionCount}
		planned := slices.Repeat([]object.Removal{test.removal}, 100)
		for range test.count / len(planned) {
			pace.countRemovals(planned, now, day)
		}
		if actual := pace.computeDelay(test.remainingCount, day); (actual - test.expected).Abs() > time.Millisecond {
			t.Errorf("%s: delay=%v, expected %v", name, actual, test.expected)
		}
	}
}
