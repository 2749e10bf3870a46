package removal

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
)

func TestBucketThatCanBecomeActiveAgainIsNotFinished(t *testing.T) {
	t.Parallel()
	for _, state := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketPurging} {
		m := catalogtest.UpdateBucket(catalogtest.NewMap(catalogtest.Options{}), catalogtest.HotBucket,
			func(bucket *catalog.Bucket) { bucket.State = state })
		if isBucketFinished(m, catalog.MakeObjectKey(catalogtest.HotBucket, "key")) {
			t.Errorf("a bucket with state=%v is finished", state)
		}
	}
}

func TestCopyWithPendingPutCountsAsChanged(t *testing.T) {
	t.Parallel()
	if header := new(blob.Header); isCopyUnchanged(header, header, true) {
		t.Error("isCopyUnchanged() = true with has_pending_put=true")
	}
}

func TestIncompleteScanDoesNotProvePurge(t *testing.T) {
	t.Parallel()
	if IsPartitionPurged(false, false) {
		t.Error("isPartitionPurged() = true with is_scan_complete=false")
	}
}
