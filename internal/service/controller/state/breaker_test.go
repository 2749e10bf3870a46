package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const (
	day        = 24 * time.Hour
	masterSize = 5_000_000_000
)

// breakerFixture is a cluster with the default settings and one bucket.
type breakerFixture struct {
	*statetest.Driver
	t      *testing.T
	bucket catalog.BucketID
}

func newBreakerFixture(t *testing.T, objectCount, objectSize uint64) breakerFixture {
	d := statetest.NewDriver(t, 5, 4)
	f := breakerFixture{Driver: d, t: t, bucket: d.CreateBucket(1, "masters")}
	f.reportCounts(1, objectCount, objectSize)
	return f
}

func (f breakerFixture) requestPermit(class controlapi.RemovalClass, objectCount uint32, objectSize uint64, expected rpc.Code) {
	f.t.Helper()
	request := makePermitRequest(f.Driver, class, objectCount, f.bucket)
	request.Removals[0].ByteCount = uint64(objectCount) * objectSize
	f.Execute(state.Command{Permit: request}, expected)
	f.Restart()
}

func (f breakerFixture) resetBreaker(reset controlapi.BreakerReset) {
	f.Administer(controlapi.AdminChange{ResetBreaker: &reset}, 0)
}

func TestBreakersCountBytes(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 10_000, masterSize)
	f.requestPermit(controlapi.RemovalExpiry, 200, masterSize, 0)
	f.requestPermit(controlapi.RemovalExpiry, 200, masterSize, rpc.CodeConflict)
	f.resetBreaker(controlapi.BreakerReset{Tenant: 1, Allowance: 5000})
	f.resetBreaker(controlapi.BreakerReset{})
	f.requestPermit(controlapi.RemovalExpiry, 5100, masterSize, 0)
	f.requestPermit(controlapi.RemovalExpiry, 1000, masterSize, rpc.CodeConflict)
}

func TestSteadyExpiryTripsNoBreaker(t *testing.T) {
	t.Parallel()
	const objectCount = 30_000_000
	f := newBreakerFixture(t, objectCount, 1<<20)
	for range 10 {
		f.AdvanceTime(day)
		f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/30, 1<<20, 0)
	}
	// A shorter rule exceeds the daily share once, and is ordinary from then on.
	f.AdvanceTime(day)
	f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/4, 1<<20, rpc.CodeConflict)
	f.resetBreaker(controlapi.BreakerReset{Tenant: 1, Allowance: objectCount / 4})
	for range 10 {
		f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/4, 1<<20, 0)
		f.AdvanceTime(day)
	}
	// That raises neither the limit for a backlog nor, a week later, the daily one.
	f.requestPermit(controlapi.RemovalExpiry, objectCount/30, 1<<20, rpc.CodeConflict)
	f.resetBreaker(controlapi.BreakerReset{})
	f.AdvanceTime(7 * day)
	f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/4, 1<<20, rpc.CodeConflict)
}

func TestBareResetClosesEveryBreakerAndThawsTheTrash(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	f.requestPermit(controlapi.RemovalTrash, 1e6, 0, 0)
	f.requestPermit(controlapi.RemovalExpiry, 10_001, 0, rpc.CodeConflict)
	f.requestPermit(controlapi.RemovalTrash, 1, 0, rpc.CodeConflict)
	f.resetBreaker(controlapi.BreakerReset{})
	if tripped := f.Describe().TrippedTenants; len(tripped) > 0 {
		t.Fatalf("tripped_tenants=%v, expected none", tripped)
	}
	f.requestPermit(controlapi.RemovalTrash, 1, 0, 0)
}

func TestAllowanceOfAPurgeCoversOnlyItsOrder(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 1e6, masterSize)
	f.Administer(controlapi.AdminChange{ChangeSettings: []string{"purge-grace=0s"}}, 0)
	f.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.bucket, IsAllowed: true}}, 0)
	f.requestPermit(controlapi.RemovalPurge, 1e6, masterSize, 0)
	f.Administer(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: f.bucket}}, 0)
	f.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.bucket}}, 0)
	f.requestPermit(controlapi.RemovalPurge, 1e6, masterSize, rpc.CodeConflict)

	f.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.bucket, IsAllowed: true}}, 0)
	f.requestPermit(controlapi.RemovalPurge, 1, masterSize, rpc.CodeConflict)
	f.resetBreaker(controlapi.BreakerReset{})
	f.requestPermit(controlapi.RemovalPurge, 1e6, masterSize, 0)
}

func TestRestoreKeepsBreakersTrippedAndRenewsNoAllowance(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	f.resetBreaker(controlapi.BreakerReset{Tenant: 1, Allowance: 20_000})
	backup := f.Snapshot().Encode()
	restore := func() {
		encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(backup)), f.Map()))
		f.State = state.New()
		f.Execute(state.Command{Restore: encoded}, 0)
		f.Administer(controlapi.AdminChange{ResumeRemovals: true}, 0)
	}
	f.requestPermit(controlapi.RemovalExpiry, 20_000, 0, 0)
	restore()
	f.requestPermit(controlapi.RemovalExpiry, 20_000, 0, rpc.CodeConflict)
	restore()
	f.requestPermit(controlapi.RemovalExpiry, 1, 0, rpc.CodeConflict)
}

func TestSkippedTimeShortensNoGraceOrRetention(t *testing.T) {
	t.Parallel()
	skips := map[string]func(f breakerFixture){
		"step": func(f breakerFixture) {
			step := state.Command{Administer: &controlapi.AdminChange{StepClusterTime: 40 * day}}
			step.ReferenceTime = f.ClusterTime() + (40 * day).Milliseconds()
			f.Execute(step, 0)
			f.AdvanceTime(3*day - time.Minute)
		},
		"slew": func(f breakerFixture) {
			for range 3*day/time.Minute - 1 {
				f.Execute(state.Command{Tick: &state.Tick{ClusterTime: f.ClusterTime() + 66_000, Slew: 6 * time.Second}}, 0)
			}
		},
	}
	for name, skip := range skips {
		t.Run(name, func(t *testing.T) {
			f := newBreakerFixture(t, 0, 0)
			trashedAt := time.UnixMilli(f.ClusterTime())
			isTrashDue := func() bool {
				return !f.Map().GetTrashCutoff(f.Map().FindBucket(f.bucket), time.UnixMilli(f.ClusterTime())).Before(trashedAt)
			}
			f.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.bucket}}, 0)
			skip(f)
			f.requestPermit(controlapi.RemovalPurge, 1, 0, rpc.CodeConflict)
			wasTrashDue := isTrashDue()
			f.AdvanceTime(time.Minute)
			f.requestPermit(controlapi.RemovalPurge, 1, 0, 0)
			if wasTrashDue || !isTrashDue() {
				t.Fatalf("is_trash_due=%t a minute before the end of the retention, and %t at its end", wasTrashDue, isTrashDue())
			}
		})
	}
}

func TestNodeWithStaleClusterTimeTrashesNoVersion(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 0, 0)
	request := makePermitRequest(f.Driver, controlapi.RemovalExpiry, 1, f.bucket)
	f.AdvanceTime(time.Minute)
	f.Execute(state.Command{Permit: request}, rpc.CodeStaleMap)
}

func TestWrongRuleGetsOneLimitInEitherOrder(t *testing.T) {
	t.Parallel()
	overdue, scheduled := controlapi.RemovalExpiry, controlapi.RemovalScheduledExpiry
	for _, classes := range [][2]controlapi.RemovalClass{{overdue, scheduled}, {scheduled, overdue}} {
		f := newBreakerFixture(t, 0, 0)
		f.requestPermit(classes[0], 5000, 0, 0)
		f.requestPermit(classes[1], 5000, 0, 0)
		f.requestPermit(overdue, 1, 0, rpc.CodeConflict)
	}
}

func TestFewOverdueVersionsDoNotStopSteadyExpiry(t *testing.T) {
	t.Parallel()
	const objectCount = 30_000_000
	f := newBreakerFixture(t, objectCount, 1<<20)
	f.requestPermit(controlapi.RemovalExpiry, 5, 1<<20, 0)
	f.requestPermit(controlapi.RemovalScheduledExpiry, objectCount/30, 1<<20, 0)
	f.requestPermit(controlapi.RemovalExpiry, 5, 1<<20, 0)
}
