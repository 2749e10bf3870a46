package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
)

func TestUpdatesOfBulkRequestsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{})
		var hasLeft atomic.Bool
		acquire := func(tenant catalog.TenantID) (release func(), isAdmitted bool, elapsed time.Duration) {
			r, _ := startRequest(c, tenant, 0)
			defer r.Release()
			startedAt := time.Now()
			release, isAdmitted = r.AcquireUpdates(maxTenantUpdateCount/2, hasLeft.Load)
			return release, isAdmitted, time.Since(startedAt)
		}
		check := func(name string, tenant catalog.TenantID, isExpected bool, expectedWait time.Duration) {
			t.Helper()
			_, isAdmitted, elapsed := acquire(tenant)
			checkEqual(t, "admission "+name, isAdmitted, isExpected)
			checkEqual(t, "wait "+name, elapsed.Round(time.Second), expectedWait)
		}
		release, _, _ := acquire(1)
		check("within the share", 1, true, 0)
		check("above the share", 1, false, c.maxWait)
		check("of another tenant", 2, true, 0)
		time.AfterFunc(time.Second, release)
		check("after a release", 1, true, time.Second)
		time.AfterFunc(time.Second, func() { hasLeft.Store(true) })
		check("of a client that leaves", 1, false, time.Second)
		time.Sleep(time.Second)
	})
}
