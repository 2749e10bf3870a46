package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestCancellationForATenantEndsTheOrdersOfItsBuckets(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	bucket, cancellation := d.CreateBucket(1, "bucket"), controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Tenant: 1}}
	d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
	d.Administer(cancellation, 0)
	if state := d.Map().FindBucket(bucket).State; state != catalog.BucketActive {
		t.Errorf("state=%v, expected an active bucket", state)
	}
	d.Administer(cancellation, rpc.CodeConflict)
}
