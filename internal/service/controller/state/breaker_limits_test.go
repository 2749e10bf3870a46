package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (f breakerFixture) sendReport(node ring.NodeID, report controlapi.Report) {
	if reduced := f.ReduceReport(node, &report); reduced != nil {
		f.Execute(state.Command{Node: node, Report: reduced}, 0)
	}
}

func (f breakerFixture) reportCounts(node ring.NodeID, objectCount, objectSize uint64) {
	counts := []controlapi.BucketObjectCount{{Bucket: f.bucket, Count: objectCount, ByteCount: objectCount * objectSize}}
	f.sendReport(node, controlapi.Report{ObjectCounts: &controlapi.ObjectCounts{Buckets: counts}})
}

// requireTripAfter checks that exactly objectCount further removals of class pass before the tenant's breaker trips.
func (f breakerFixture) requireTripAfter(class controlapi.RemovalClass, objectCount uint32) {
	f.t.Helper()
	f.requestPermit(class, objectCount, 0, 0)
	f.requestPermit(class, 1, 0, rpc.CodeConflict)
	if !f.Map().IsBreakerTripped(1) {
		f.t.Fatalf("the breaker is closed after object_count=%d and one more", objectCount)
	}
}

func stepClusterTime(d *statetest.Driver, step time.Duration) {
	d.Execute(state.Command{Administer: &controlapi.AdminChange{StepClusterTime: step}, ReferenceTime: d.ClusterTime() + step.Milliseconds()}, 0)
}

func TestHourlyAndDailyLimitsDoNotAddUp(t *testing.T) {
	t.Parallel()
	for _, class := range []controlapi.RemovalClass{controlapi.RemovalExpiry, controlapi.RemovalOrphan} {
		f := newBreakerFixture(t, 0, 0)
		f.requestPermit(class, 3000, 0, 0)
		f.requireTripAfter(controlapi.RemovalScheduledExpiry, 7000)
	}
	for delay, expectedCount := range map[time.Duration]uint32{0: 3000, 65 * time.Minute: 10_000} {
		f := newBreakerFixture(t, 0, 0)
		f.requestPermit(controlapi.RemovalScheduledExpiry, 7000, 0, 0)
		f.AdvanceTime(delay)
		f.Administer(controlapi.AdminChange{ChangeSettings: []string{"purge-grace=0s"}}, 0)
		f.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.bucket}}, 0)
		f.requireTripAfter(controlapi.RemovalPurge, expectedCount)
	}
}

func TestBucketCountsOnceTowardsTheLimit(t *testing.T) {
	t.Parallel()
	const objectCount = 200_000
	restoreBackup := func(f breakerFixture, backup []byte) {
		encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(backup)), f.Map()))
		f.State = state.New()
		f.Execute(state.Command{Restore: encoded}, 0)
		f.Administer(controlapi.AdminChange{ResumeRemovals: true}, 0)
	}
	t.Run("another node counts it", func(t *testing.T) {
		f := newBreakerFixture(t, objectCount+1000, 0)
		f.reportCounts(2, objectCount, 0)
		f.requireTripAfter(controlapi.RemovalExpiry, objectCount/10)
	})
	t.Run("restore", func(t *testing.T) {
		f := newBreakerFixture(t, objectCount, 0)
		backup := f.Snapshot().Encode()
		f.sendReport(1, controlapi.Report{ObjectCounts: &controlapi.ObjectCounts{}})
		restoreBackup(f, backup)
		f.reportCounts(2, objectCount, 0)
		f.requireTripAfter(controlapi.RemovalExpiry, objectCount/10)
	})
	t.Run("sums of cluster version 2", func(t *testing.T) {
		f := newBreakerFixture(t, 0, 0)
		sums := []state.TenantObjectCount{{Tenant: 1, Count: objectCount}}
		for _, node := range []ring.NodeID{1, 2} {
			f.Execute(state.Command{Node: node, Report: &state.Report{HasObjectCounts: true, ObjectCounts: sums}}, 0)
		}
		f.AdvanceTime(time.Minute, 1)
		f.reportCounts(2, objectCount, 0)
		f.requireTripAfter(controlapi.RemovalExpiry, objectCount/10)
	})
	t.Run("deleted bucket", func(t *testing.T) {
		f := newBreakerFixture(t, objectCount, 0)
		backup := f.Snapshot().Encode()
		for _, next := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketDeleted} {
			transition := &controlapi.BucketTransition{Bucket: f.bucket, IfRevision: f.Map().FindBucket(f.bucket).Revision, State: next}
			f.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{SetState: transition}}, 0)
		}
		f.bucket = f.CreateBucket(1, "other")
		f.requireTripAfter(controlapi.RemovalExpiry, 10_000)
		restoreBackup(f, backup)
		f.resetBreaker(controlapi.BreakerReset{})
		f.requireTripAfter(controlapi.RemovalExpiry, 10_000)
	})
}

func TestTimeStepKeepsTheBreakerWindow(t *testing.T) {
	t.Parallel()
	for delay, expectedCount := range map[time.Duration]uint32{59 * time.Minute: 1000, 65 * time.Minute: 10_000} {
		f := newBreakerFixture(t, 0, 0)
		f.requestPermit(controlapi.RemovalExpiry, 9000, 0, 0)
		stepClusterTime(f.Driver, 2*time.Hour)
		f.AdvanceTime(delay)
		f.requireTripAfter(controlapi.RemovalExpiry, expectedCount)
	}
}

func TestTimeStepShortensNoNodeTimeout(t *testing.T) {
	t.Parallel()
	requireFullTimeout := func(t *testing.T, d *statetest.Driver, hasEnded func() bool) {
		stepClusterTime(d, day)
		d.AdvanceTime(time.Hour - time.Second)
		hadEnded := hasEnded()
		d.AdvanceTime(time.Second)
		if hadEnded || !hasEnded() {
			t.Fatalf("has_ended=%t a second before the end of the timeout, and %t at its end", hadEnded, hasEnded())
		}
	}
	t.Run("revoke-after", func(t *testing.T) {
		d := statetest.NewDriver(t, 6, 4, "revoke-after=1h")
		d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}, 0)
		d.FinishMoves()
		d.AdvanceTime(time.Second, 6)
		requireFullTimeout(t, d, func() bool { return d.Map().FindNode(6).IsRevoked })
	})
	t.Run("node-out-after", func(t *testing.T) {
		d := statetest.NewDriver(t, 6, 4, "node-out-after=1h", "max-out-percent=50")
		d.AdvanceTime(time.Second, 6)
		requireFullTimeout(t, d, func() bool { return d.Map().FindDevice(6).IsOut })
	})
}

func TestPermitIsChargedOnceAndOnlyForWhatItUsed(t *testing.T) {
	t.Parallel()
	for _, class := range []controlapi.RemovalClass{controlapi.RemovalExpiry, controlapi.RemovalScheduledExpiry} {
		for _, allowance := range []uint32{0, 500, 2000, 5000} {
			f := newBreakerFixture(t, 0, 0)
			f.resetBreaker(controlapi.BreakerReset{Tenant: 1, Allowance: int64(allowance)})
			request := makePermitRequest(f.Driver, class, 4000, f.bucket)
			request.ID = controlapi.RequestID{1}
			sendRefund := func(node ring.NodeID, objectCount uint32) {
				unused := []controlapi.BucketRemoval{{Bucket: f.bucket, ObjectCount: objectCount}}
				f.sendReport(node, controlapi.Report{Refund: &controlapi.PermitRefund{ID: request.ID, Unused: unused}})
			}
			for range 2 {
				f.Execute(state.Command{Node: 1, Permit: request}, 0)
				sendRefund(2, 4000)
				sendRefund(1, 3000)
			}
			f.requireTripAfter(class, 9000+allowance)

			// A refund that follows a reset does not raise the limit.
			f.resetBreaker(controlapi.BreakerReset{Tenant: 1})
			request = makePermitRequest(f.Driver, class, 4000, f.bucket)
			request.ID = controlapi.RequestID{2}
			f.Execute(state.Command{Node: 1, Permit: request}, 0)
			f.resetBreaker(controlapi.BreakerReset{Tenant: 1})
			f.requestPermit(class, 1000, 0, 0)
			sendRefund(1, 4000)
			f.requireTripAfter(class, 9000)
		}
	}
}

func TestPacedOrphansTripNoBreakerAndRaiseNoLimit(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	for range 8 {
		f.AdvanceTime(65 * time.Minute)
		f.requestPermit(controlapi.RemovalPacedOrphan, 5000, 0, 0)
		f.requestPermit(controlapi.RemovalPacedOrphan, 1, 0, rpc.CodeConflict)
	}
	// Other work waits for the orphans to leave the window, and trips the breaker after one limit of its own.
	f.requestPermit(controlapi.RemovalExpiry, 5000, 0, 0)
	for range 13 {
		f.requestPermit(controlapi.RemovalExpiry, 1, 0, rpc.CodeConflict)
		f.AdvanceTime(5 * time.Minute)
	}
	f.requestPermit(controlapi.RemovalPacedOrphan, 1, 0, rpc.CodeConflict)
	f.requireTripAfter(controlapi.RemovalExpiry, 5000)
}

func TestRuleWithABacklogDoesNotGetTheHigherDailyLimit(t *testing.T) {
	t.Parallel()
	const objectCount = 30_000_000
	f := newBreakerFixture(t, objectCount, 0)
	f.requestPermit(controlapi.RemovalExpiry, objectCount/100, 0, 0)
	f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/100, 0, 0)
	f.requestPermit(controlapi.RemovalExpiry, 1, 0, rpc.CodeConflict)
}
