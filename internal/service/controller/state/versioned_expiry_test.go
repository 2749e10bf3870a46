package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The charges model the first days of a 14-day rule with NoncurrentDays=1 in a versioned bucket whose uploads grow by 1% a day.
func TestSteadyVersionedExpiryTripsNoBreaker(t *testing.T) {
	uploadCounts := []uint32{300_000, 303_000, 306_000, 309_000}
	f := newBreakerFixture(t, 16*330_000, 0)
	for _, objectCount := range []uint32{uploadCounts[0], uploadCounts[1], uploadCounts[2] + uploadCounts[0]} {
		f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount, 0, 0)
		f.AdvanceTime(day)
	}
	currentCount, noncurrentCount, markerCount := uploadCounts[3], uploadCounts[1], uploadCounts[0]+uploadCounts[1]
	f.requestPermit(controlapi.RemovalScheduledExpiry, currentCount+noncurrentCount+markerCount, 0, rpc.CodeConflict)
	testutil.ExpectFailure(t, "a steady rule in a versioned bucket trips the breaker", f.Map().IsBreakerTripped(1))
}
