package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestDeferredRemovalsLeaveTheWindowOnTime(t *testing.T) {
	f := newBreakerFixture(t, 0, 0)
	f.requestPermit(controlapi.RemovalPacedOrphan, 5000, 0, 0)
	f.requestPermit(controlapi.RemovalExpiry, 5000, 0, 0)
	for range 13 {
		f.requestPermit(controlapi.RemovalExpiry, 1, 0, rpc.CodeConflict)
		f.AdvanceTime(5 * time.Minute)
	}
	f.requestPermit(controlapi.RemovalExpiry, 1, 0, 0)
	f.AdvanceTime(30 * time.Minute)
	// The last 90 minutes hold one removal, and the limit is 10,000.
	f.requestPermit(controlapi.RemovalExpiry, 6000, 0, rpc.CodeConflict)
	testutil.ExpectFailure(t, "removals before a deferral trip the breaker after 95 minutes", f.Map().IsBreakerTripped(1))

	f.resetBreaker(controlapi.BreakerReset{Tenant: 1})
	f.requestPermit(controlapi.RemovalExpiry, 6000, 0, 0)
}
