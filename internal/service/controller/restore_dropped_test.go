package controller

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func TestRestoreSkipsTheRandomIDsOfALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	// This state has the ID counters of a backup of c.
	d := statetest.NewDriver(t, 5, 16)
	d.SkipIssuedIDs(time.UnixMilli(d.ClusterTime()))
	encoded := testutil.MustSucceed(state.PrepareRestore(d.State, d.Map()))
	d.State = state.New()
	d.Execute(state.Command{Restore: encoded}, 0)
	nextTenant := d.CreateTenant("later")
	for index := range 4 {
		name := fmt.Sprint("lost-", index)
		bucket, tenant := c.createBucket(name).Bucket, testutil.MustSucceed(c.admin.CreateTenant(name)).Tenant
		if !d.Map().IsBucketDropped(bucket) || tenant >= nextTenant {
			t.Errorf("the restore has not skipped both bucket_id=%d and tenant_id=%d", bucket, tenant)
		}
	}
}
