package s3

import (
	"testing"

	"ringstore/internal/cluster/catalog"
)

func TestBucketsInOneCacheSlotKeepTheirOwnRules(t *testing.T) {
	handler := NewHandler(Dependencies{})
	first := &catalog.Bucket{ID: 1, Tenant: 1, Revision: 5}
	sameSlot := &catalog.Bucket{ID: 1 + recentSharingCount, Tenant: 2, Revision: 5}
	changed := &catalog.Bucket{ID: 1, Tenant: 3, Revision: 6}
	for _, bucket := range []*catalog.Bucket{first, sameSlot, first, changed} {
		if found, err := handler.getSharing(bucket); err != nil || found.Owner != bucket.Tenant {
			t.Errorf("bucket_id=%d revision=%d: sharing=%+v error=%v, expected owner=%d", bucket.ID, bucket.Revision, found, err, bucket.Tenant)
		}
	}
}
