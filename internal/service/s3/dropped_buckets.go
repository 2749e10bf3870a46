package s3

import "ringstore/internal/cluster/catalog"

// findEntry returns the entry that m has for known. A bucket that a restore of the controllers has dropped counts as deleted.
func findEntry(m *catalog.Map, known *catalog.Bucket) *catalog.Bucket {
	if bucket := m.FindBucket(known.ID); bucket != nil {
		return bucket
	}
	dropped := *known
	dropped.State, dropped.Revision = catalog.BucketDeleted, m.Revision
	return &dropped
}
