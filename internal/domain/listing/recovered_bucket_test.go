package listing

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

func TestIndexOfRecoveredBucketIsStale(t *testing.T) {
	t.Parallel()
	const recoveredEpoch = 7
	m := catalogtest.UpdateBucket(catalogtest.NewMap(catalogtest.Options{}), catalogtest.HotBucket, func(bucket *catalog.Bucket) {
		bucket.RecoveredEpoch = recoveredEpoch
	})
	if epoch := findStaleEpoch(m, catalogtest.HotBucket); epoch != recoveredEpoch {
		t.Errorf("stale_epoch=%d, expected %d", epoch, recoveredEpoch)
	}
}
