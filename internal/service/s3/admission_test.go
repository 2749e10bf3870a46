package s3

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

func TestBusyTenantLeavesCapacityFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(100, time.Second)
		for tenant, expectedCount := range []int{75, 19, 5, 1, 0} {
			admittedCount := 0
			for l.acquire(catalog.TenantID(tenant), 1) {
				admittedCount++
			}
			checkEqual(t, "admitted count", admittedCount, expectedCount)
		}
	})
}

func TestTenantWithLeastUsageIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(10, time.Second)
		l.acquire(1, 10)
		for _, tenant := range []catalog.TenantID{1, 2} {
			go func() { checkEqual(t, "is admitted", l.acquire(tenant, 5), tenant == 2) }()
			synctest.Wait()
		}
		l.release(1, 5)
		time.Sleep(2 * time.Second)
		l.release(1, 5)
		l.release(2, 5)
		checkEqual(t, "remaining entries", len(l.used)+len(l.queues)+l.waiterCount, 0)
	})
}

func TestFullQueueRefusesWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(0, time.Second)
		for range maxWaitersPerTenant {
			go l.acquire(1, 1)
		}
		synctest.Wait()
		startedAt := time.Now()
		checkEqual(t, "is admitted", l.acquire(1, 1), false)
		checkEqual(t, "wait time", time.Since(startedAt), 0)
		time.Sleep(2 * time.Second)
	})
}

func TestDelayedQueueRefusesWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(1, time.Second)
		l.acquire(1, 1)
		go func() { checkEqual(t, "is the first waiter admitted", l.acquire(1, 1), true) }()
		time.Sleep(600 * time.Millisecond)
		startedAt := time.Now()
		checkEqual(t, "is admitted", l.acquire(1, 1), false)
		checkEqual(t, "wait time", time.Since(startedAt), 0)
		l.release(1, 1)
	})
}

func TestRefusalsBeyondBudgetAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget refusalBudget
		for _, immediateCount := range []int{maxRefusalBurst, refusalsPerRequest} {
			startedAt := time.Now()
			for range immediateCount + 1 {
				budget.waitBeforeRefusal()
			}
			checkEqual(t, "wait time", time.Since(startedAt), refusalDelay)
			budget.recordCompletion()
		}
	})
}

func TestUnknownOutcomeIsNotSlowDown(t *testing.T) {
	for cause, expected := range map[rpc.Code]object.Code{
		rpc.CodeUnavailable: object.CodeServiceUnavailable, rpc.CodeNoReply: object.CodeServiceUnavailable,
		rpc.CodeOverloaded: object.CodeSlowDown, rpc.CodeNoSpace: object.CodeSlowDown,
	} {
		checkEqual(t, "code", convertError(rpc.Errorf(cause, "failure")).Code, expected)
	}
}
