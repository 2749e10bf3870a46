package catalog_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
)

func TestMergedTimeGapsNeverShortenADuration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var gaps catalog.TimeGaps
	// countedTimes holds, for each millisecond of cluster time, how many before it lie outside the gaps.
	countedTimes := []int64{0}
	advance := func(size, increment int64) int64 {
		for range size {
			countedTimes = append(countedTimes, countedTimes[len(countedTimes)-1]+increment)
		}
		return int64(len(countedTimes) - 1)
	}
	for gapCount := 1; gapCount <= 300; gapCount++ {
		gaps = gaps.WithGap(catalog.TimeGap{Start: advance(random.Int64N(50), 1), End: advance(1+random.Int64N(50), 0)})
		now := advance(random.Int64N(50), 1)
		duration := random.Int64N(countedTimes[now] + 1)
		cutoff := gaps.Subtract(time.UnixMilli(now), time.Duration(duration)*time.Millisecond).UnixMilli()
		counted := countedTimes[now] - countedTimes[max(cutoff, 0)]
		if counted < duration || gapCount <= 64 && counted != duration || len(gaps) > 64 {
			t.Fatalf("gap_count=%d: counted_ms=%d since the cutoff, expected %d", len(gaps), counted, duration)
		}
		stamp := random.Int64N(now)
		if sum, skipped := gaps.SumSince(time.UnixMilli(stamp)).Milliseconds(), now-stamp-(countedTimes[now]-countedTimes[stamp]); sum < skipped {
			t.Fatalf("sum_ms=%d, expected at least %d", sum, skipped)
		}
	}
}

func TestTrashRetentionDoesNotRunWhileABreakerIsTripped(t *testing.T) {
	m, start := catalog.NewMap(), time.Unix(1e9, 0)
	bucket, other, retention := &catalog.Bucket{Tenant: 1}, &catalog.Bucket{Tenant: 2}, m.Settings.TrashRetention
	toggle := func(tenant catalog.TenantID, offset time.Duration) {
		freezes := []catalog.TrashFreeze{m.MakeBreakerToggle(tenant, start.Add(offset).UnixMilli())}
		m = testutil.MustSucceed(m.Apply(&catalog.Delta{Revision: m.Revision + 1, TrashFreezes: freezes}))
		m = testutil.MustSucceed(catalog.DecodeSnapshot(m.Snapshot().Encode()))
	}
	requireExpiry := func(bucket *catalog.Bucket, offset time.Duration, expected bool) {
		t.Helper()
		if isExpired := !m.GetTrashCutoff(bucket, start.Add(offset)).Before(start); isExpired != expected {
			t.Fatalf("is_expired=%t after %v, expected %t", isExpired, offset, expected)
		}
	}
	toggle(1, time.Hour)
	requireExpiry(bucket, 10*retention, false)
	requireExpiry(other, retention, true)
	toggle(1, time.Hour+2*retention)
	requireExpiry(bucket, 3*retention-time.Millisecond, false)
	requireExpiry(bucket, 3*retention, true)
	if expiry := m.GetTrashExpiry(bucket, start); !expiry.Equal(start.Add(3 * retention)) {
		t.Fatalf("expiry=%v, expected three retentions after %v", expiry, start)
	}
	toggle(catalog.AllTenants, 3*retention)
	requireExpiry(other, 10*retention, false)
}
