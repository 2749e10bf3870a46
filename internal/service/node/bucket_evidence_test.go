package node

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
)

func TestObjectLockIsEvidenceOfVersioning(t *testing.T) {
	unversioned := catalogtest.NewMap(catalogtest.Options{NodeCount: 5})
	bucket := *unversioned.FindBucket(catalogtest.HotBucket)
	bucket.Configurations = map[string][]byte{object.LockDocument: object.EncodeInitialLock()}
	locked, expected := catalogtest.Apply(unversioned, catalog.Delta{Buckets: []*catalog.Bucket{&bucket}}), catalog.BucketEvidence{Bucket: bucket.ID}
	if listed := listEvidence(locked); !slices.Equal(listed, []catalog.BucketEvidence{expected}) {
		t.Errorf("evidence=%+v, expected only %+v", listed, expected)
	}
	if expected.IsMissingFromMap(locked) || !expected.IsMissingFromMap(unversioned) {
		t.Error("the evidence must be missing only from the catalog without Object Lock")
	}
}
