package state_test

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/controlapi"
)

func TestScheduledExpiryDoesNotLowerCombinedLimit(t *testing.T) {
	t.Parallel()
	const objectCount, expiredCount = 200_000, 19_000
	// The count is outdated, reflects the expiry, or also reflects 5,000 deletes by clients.
	for reportedCount, expectedCount := range map[uint64]uint32{objectCount: 1000, 181_000: 1000, 176_000: 500} {
		t.Run(fmt.Sprintf("reported_count=%d", reportedCount), func(t *testing.T) {
			f := newBreakerFixture(t, objectCount, 0)
			f.requestPermit(controlapi.RemovalScheduledExpiry, expiredCount, 0, 0)
			f.reportCounts(1, reportedCount, 0)
			f.requireTripAfter(controlapi.RemovalOrphan, expectedCount)
		})
	}
}
