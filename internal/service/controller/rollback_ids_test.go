package controller

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestRolledBackControllersReuseNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	c.stopControllers(1)
	revert := c.copyDisks(1)
	c.startControllers(1)
	lostBucket, lostTenant := c.createBucket("private").Bucket, testutil.MustSucceed(c.admin.CreateTenant("lost")).Tenant
	revert()
	c.startControllers(1)
	bucket, tenant := c.createBucket("unrelated").Bucket, testutil.MustSucceed(c.admin.CreateTenant("other")).Tenant
	if bucket == lostBucket || tenant == lostTenant {
		t.Errorf("bucket_id=%d tenant_id=%d, expected others than the lost %d and %d", bucket, tenant, lostBucket, lostTenant)
	}
}
