package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// requireDeferralAfter checks that exactly objectCount further removals of class pass, and that the next one trips no breaker.
func (f breakerFixture) requireDeferralAfter(class controlapi.RemovalClass, objectCount uint32, objectSize uint64) {
	f.t.Helper()
	f.requestPermit(class, objectCount, objectSize, 0)
	f.requestPermit(class, 1, objectSize, rpc.CodeConflict)
	if tripped := f.Map().ListTrippedBreakers(); len(tripped) > 0 {
		f.t.Fatalf("tripped_tenants=%v, expected a deferral", tripped)
	}
}

// advanceToMidnight sets the cluster time to offset after the next midnight but one.
func (f breakerFixture) advanceToMidnight(offset time.Duration) {
	f.AdvanceTime(2*day - time.Duration(f.ClusterTime())*time.Millisecond%day + offset)
}

func TestPacedOrphansAndScheduledExpiryShareOneLimit(t *testing.T) {
	t.Parallel()
	// The minimum limits are 10,000 objects and 100 GiB.
	for objectSize, limit := range map[uint64]uint32{0: 10_000, 1 << 30: 100} {
		f := newBreakerFixture(t, 0, 0)
		f.advanceToMidnight(0)
		f.requireDeferralAfter(controlapi.RemovalPacedOrphan, limit/2, objectSize)
		f.requireDeferralAfter(controlapi.RemovalScheduledExpiry, limit/2, objectSize)
		f.AdvanceTime(65 * time.Minute)
		f.requestPermit(controlapi.RemovalScheduledExpiry, limit/2-1, objectSize, 0)
		f.requireDeferralAfter(controlapi.RemovalPacedOrphan, 1, objectSize)
		f.requireTripAfter(controlapi.RemovalScheduledExpiry, 10_000-limit+1)
	}
}

func TestWindowAcrossMidnightHasOneLimit(t *testing.T) {
	t.Parallel()
	// The daily limit is twice the expiry of the previous day, once that has left the window.
	for class, limit := range map[controlapi.RemovalClass]uint32{controlapi.RemovalScheduledExpiry: 18_000, controlapi.RemovalOrphan: 10_000} {
		f := newBreakerFixture(t, 0, 0)
		f.advanceToMidnight(-time.Minute)
		f.requestPermit(controlapi.RemovalScheduledExpiry, 9000, 0, 0)
		f.AdvanceTime(2 * time.Minute)
		f.requireDeferralAfter(class, 1000, 0)
		f.AdvanceTime(58 * time.Minute)
		f.requireDeferralAfter(class, 0, 0)
		f.AdvanceTime(5 * time.Minute)
		f.requireTripAfter(class, limit-1000)
	}
}

func TestLifecycleDaysShorterThanTheWindowHaveOneLimitEach(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	f.Administer(controlapi.AdminChange{ChangeSettings: []string{"lifecycle-day=1m"}}, 0)
	for range 5 {
		f.AdvanceTime(time.Minute)
		f.requestPermit(controlapi.RemovalScheduledExpiry, 10_000, 0, 0)
	}
}

func TestScheduledExpiryDoesNotLowerDailyLimit(t *testing.T) {
	t.Parallel()
	for _, reportedCount := range []uint64{200_000, 181_000} {
		f := newBreakerFixture(t, 200_000, 0)
		f.requestPermit(controlapi.RemovalScheduledExpiry, 19_000, 0, 0)
		f.reportCounts(1, reportedCount, 0)
		f.requireTripAfter(controlapi.RemovalScheduledExpiry, 1000)
	}
}
