package removal

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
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

func TestEvidenceFromAnUnfinishedRebuildIsNotFinal(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		m := &catalog.Map{RebuildOrders: []*catalog.RebuildOrder{{Partition: 1, Epoch: 5, IsFinished: isFinished}}}
		if actual := isExclusionFinal(m, 1, version.Version{Ballot: version.Ballot{Epoch: 5}}); actual != isFinished {
			t.Errorf("isExclusionFinal() = %v with is_finished=%v", actual, isFinished)
		}
	}
}
