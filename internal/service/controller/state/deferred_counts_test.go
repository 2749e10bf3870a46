package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

func newDeferredExpiry(t *testing.T) breakerFixture {
	f := newBreakerFixture(t, 0, 0)
	f.deferExpiry()
	return f
}

// deferExpiry removes half of the limit of 10,000, and then waits 65 minutes for paced orphans to leave the window.
func (f breakerFixture) deferExpiry() {
	f.requestPermit(controlapi.RemovalPacedOrphan, 5000, 0, 0)
	f.requestPermit(controlapi.RemovalExpiry, 5000, 0, 0)
	for range 13 {
		f.requestPermit(controlapi.RemovalExpiry, 1, 0, rpc.CodeConflict)
		f.AdvanceTime(5 * time.Minute)
	}
	f.requestPermit(controlapi.RemovalExpiry, 1, 0, 0)
}

func TestDeferredRemovalsLeaveTheWindowOnTime(t *testing.T) {
	t.Parallel()
	f := newDeferredExpiry(t)
	f.AdvanceTime(30 * time.Minute)
	f.requireTripAfter(controlapi.RemovalExpiry, 9999)
}

func TestRemovalsBeforeADeferralCountAgainstNoOtherWork(t *testing.T) {
	t.Parallel()
	f := newDeferredExpiry(t)
	f.requireTripAfter(controlapi.RemovalOrphan, 9999)

	f = newDeferredExpiry(t)
	f.bucket = f.CreateBucket(1, "other")
	f.requireTripAfter(controlapi.RemovalExpiry, 9999)
}

func TestSlowBacklogTripsAfterOneLimit(t *testing.T) {
	t.Parallel()
	f := newDeferredExpiry(t)
	for range 4 {
		f.AdvanceTime(10 * time.Minute)
		f.requestPermit(controlapi.RemovalExpiry, 1000, 0, 0)
	}
	f.requireTripAfter(controlapi.RemovalExpiry, 999)
}

func TestRemovalsBeforeADeferralCountForOneMoreWindow(t *testing.T) {
	t.Parallel()
	f := newDeferredExpiry(t)
	for range 6 {
		f.AdvanceTime(10 * time.Minute)
		f.requestPermit(controlapi.RemovalExpiry, 1, 0, 0)
	}
	f.requireTripAfter(controlapi.RemovalExpiry, 9993)
}

func TestDeferralAtClusterVersion4CountsAgainstAllWork(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	f.Map().ClusterVersion = rpc.ClusterVersion4
	f.deferExpiry()
	f.requireTripAfter(controlapi.RemovalOrphan, 4999)
}
