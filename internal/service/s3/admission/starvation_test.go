package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
)

func TestSmallReservationsDoNotStarveALargeOne(t *testing.T) {
	for _, test := range []struct{ listingTenantCount, uploadingTenant int }{{1, 1}, {75, 1000}, {300, 1000}} {
		synctest.Test(t, func(t *testing.T) {
			c, deadline := NewController(Limits{}), time.Now().Add(25*time.Second)
			var group sync.WaitGroup
			for index := range 300 {
				group.Go(func() {
					for time.Sleep(time.Duration(index) * time.Millisecond); time.Now().Before(deadline); {
						r, _ := startRequest(c, catalog.TenantID(1+index%test.listingTenantCount), 0)
						checkEqual(t, "is the listing admitted", r.ReserveDocumentMemory(14*mebibyte), true)
						time.Sleep(500 * time.Millisecond)
						r.Release()
					}
				})
			}
			time.Sleep(2 * time.Second)
			startedAt := time.Now()
			upload, isAdmitted := startRequest(c, catalog.TenantID(test.uploadingTenant), 34*mebibyte)
			if elapsed := time.Since(startedAt); !isAdmitted || elapsed > 2*starvationDelay {
				t.Errorf("case=%+v: is_admitted=%v after elapsed=%v", test, isAdmitted, elapsed)
			}
			if isAdmitted {
				upload.Release()
			}
			group.Wait()
			checkIdle(t, c)
		})
	}
}

// Slow transfers hold the memory that the large reservation needs, so it must not block the rest for long.
func TestUnsatisfiableReservationDelaysOthersBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: 100 * mebibyte})
		first, _ := startRequest(c, 1, 40*mebibyte)
		go startRequest(c, 2, 70*mebibyte)
		time.Sleep(2 * starvationDelay)
		deadline := time.Now().Add(starvationDelay + timerInterval)
		startRequest(c, 3, 40*mebibyte)
		first.Release()
		time.Sleep(2 * timerInterval)
		_, isAdmitted := startRequest(c, 4, mebibyte)
		checkEqual(t, "is the small request admitted in time", isAdmitted && !time.Now().After(deadline), true)
		time.Sleep(c.maxWait)
	})
}

func TestSlowUploadsRefuseAnotherTenantBelowItsFairShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: 400 * mebibyte})
		slowRequests := startRequestsUntilRefused(c, 1)
		checkEqual(t, "count of the first tenant", len(slowRequests), 300)
		admittedCount := len(startRequestsUntilRefused(c, 2))
		checkEqual(t, "has the second tenant 3/16 of the memory", admittedCount >= 75, true)
		for _, request := range slowRequests {
			request.Release()
		}
		checkEqual(t, "count of the second tenant after the slow uploads", admittedCount+len(startRequestsUntilRefused(c, 2)), 300)
		testutil.ExpectFailure(t, "slow uploads that advance keep another tenant below its fair share of memory", admittedCount < 150)
	})
}
