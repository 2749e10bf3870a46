package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// fillWithDeletedBuckets returns the only live bucket of a tenant whose catalog entries have reached tenant-catalog-bytes.
func fillWithDeletedBuckets(t *testing.T) (*statetest.Driver, catalog.BucketID) {
	// Each bucket takes 132 bytes.
	d := statetest.NewDriver(t, 5, 16, "tenant-catalog-bytes=1320")
	for range 9 {
		id := d.CreateBucket(1, "temp")
		for _, next := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketDeleted} {
			transition := controlapi.BucketTransition{Bucket: id, IfRevision: d.Map().FindBucket(id).Revision, State: next}
			d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{SetState: &transition}}, 0)
		}
	}
	return d, d.CreateBucket(1, "live")
}

func TestDeletedBucketsTakeNoSpaceFromDocuments(t *testing.T) {
	t.Parallel()
	d, id := fillWithDeletedBuckets(t)
	putDocument := func(size int, expected rpc.Code) {
		document := controlapi.BucketConfiguration{Bucket: id, IfRevision: d.Map().FindBucket(id).Revision, Name: "a", Document: make([]byte, size)}
		d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Configure: &document}}, expected)
		d.Restart()
	}
	putDocument(1000, 0)
	putDocument(1187, 0)
	putDocument(1188, rpc.CodeNoSpace)
}

func TestTenantCreatesBucketAfterManyDeletions(t *testing.T) {
	t.Parallel()
	d, _ := fillWithDeletedBuckets(t)
	_, _, err := d.Apply(&state.Command{ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "next"}}})
	testutil.ExpectFailure(t, "the entries of deleted buckets prevent CreateBucket", rpc.GetCode(err) == rpc.CodeNoSpace)

	d.Administer(controlapi.AdminChange{ChangeSettings: []string{"tenant-catalog-bytes=2640"}}, 0)
	d.CreateBucket(1, "next")
}
