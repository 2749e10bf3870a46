package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// bucketEntrySize is charged for each bucket besides its name and documents, also after its deletion,
// because its entry stays in the catalog.
const bucketEntrySize = 128

// catalogUsage is what the buckets of one tenant cost every process, each of which holds the whole catalog.
// liveByteCount omits the finished buckets.
type catalogUsage struct{ bucketCount, byteCount, liveByteCount int64 }

// replaceBucket returns u after updated has replaced previous, which is nil for a new bucket.
func (u catalogUsage) replaceBucket(previous, updated *catalog.Bucket) catalogUsage {
	u.addBucket(previous, -1)
	u.addBucket(updated, 1)
	return u
}

func (u *catalogUsage) addBucket(bucket *catalog.Bucket, sign int64) {
	if bucket == nil {
		return
	}
	size := sign * int64(bucketEntrySize+len(bucket.Name)+measureDocuments(bucket.Configurations))
	if !bucket.IsFinished() {
		u.bucketCount += sign
		u.liveByteCount += size
	}
	u.byteCount += size
}

func measureDocuments(documents map[string][]byte) (size int) {
	for name, document := range documents {
		size += len(name) + len(document)
	}
	return size
}

// countCatalogUsage updates the usage, which was correct for previous, for buckets that have changed since.
func (s *State) countCatalogUsage(previous *catalog.Map, buckets []*catalog.Bucket) {
	isCounted := map[catalog.BucketID]bool{}
	for _, bucket := range buckets {
		if id := bucket.ID; !isCounted[id] {
			isCounted[id] = true
			s.catalogUsage[bucket.Tenant] = s.catalogUsage[bucket.Tenant].replaceBucket(previous.FindBucket(id), s.current.FindBucket(id))
		}
	}
}

// checkCatalogLimits refuses a bucket that would grow its tenant beyond a limit. A tenant above one can always shrink.
func (s *State) checkCatalogLimits(updated *catalog.Bucket) error {
	before, settings := s.catalogUsage[updated.Tenant], &s.current.Settings
	previous := s.current.FindBucket(updated.ID)
	after := before.replaceBucket(previous, updated)
	if previous != nil && s.current.ClusterVersion >= rpc.ClusterVersion3 {
		// A tenant cannot remove the entries of finished buckets, so they limit only the creation of further entries.
		before.byteCount, after.byteCount = before.liveByteCount, after.liveByteCount
	}
	switch {
	case after.bucketCount > max(before.bucketCount, settings.TenantBucketLimit):
		return rpc.Errorf(rpc.CodeNoSpace, "the tenant has bucket_count=%d, and the setting tenant-bucket-limit is %d",
			before.bucketCount, settings.TenantBucketLimit)
	case after.byteCount > max(before.byteCount, settings.TenantCatalogBytes):
		return rpc.Errorf(rpc.CodeNoSpace,
			"the tenant's buckets and their documents would have size=%d, and the setting tenant-catalog-bytes is %d",
			after.byteCount, settings.TenantCatalogBytes)
	}
	return nil
}
