package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func TestAddedBucketAwaitsQuorums(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	created := d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "photos"}}}, 0)
	selector := &controlapi.PurgeSelector{Bucket: created.Bucket}
	d.Administer(controlapi.AdminChange{OrderPurge: selector}, 0)
	if canceled := d.Administer(controlapi.AdminChange{CancelPurge: selector}, 0); !created.IsRestricting || !canceled.IsRestricting {
		t.Errorf("creation=%+v cancellation=%+v, expected both to be restricting", created, canceled)
	}
}
