package state

import (
	"maps"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

func measureBucket(entry controlapi.BucketObjectCount) volume {
	return volume{ObjectCount: int64(min(entry.Count, maxReportedObjectCount)), ByteCount: int64(min(entry.ByteCount, maxReportedByteCount))}
}

func countColdClass(entry controlapi.BucketObjectCount) int64 {
	return int64(min(entry.ColdClassCount, entry.Count, maxReportedObjectCount))
}

// findUnfinishedBucket returns nil for a bucket that is absent, deleted or purged.
func (s *State) findUnfinishedBucket(id catalog.BucketID) *catalog.Bucket {
	if bucket := s.current.FindBucket(id); bucket != nil && !bucket.IsFinished() {
		return bucket
	}
	return nil
}

func (s *State) selectChangedCounts(entries []controlapi.BucketObjectCount) (changed []controlapi.BucketObjectCount) {
	for _, entry := range entries {
		if !s.current.ClusterVersion.Permits(rpc.GateColdClassCounts) {
			entry.ColdClassCount = 0
		}
		isChanged := measureBucket(entry) != s.persistent.BucketVolumes[entry.Bucket] ||
			countColdClass(entry) != s.persistent.ColdClassCounts[entry.Bucket]
		if s.findUnfinishedBucket(entry.Bucket) != nil && isChanged {
			changed = append(changed, entry)
		}
	}
	return changed
}

// recordBucketCounts keeps the latest count of each bucket, so a bucket counts once although the node that counts it changes.
func (s *State) recordBucketCounts(entries []controlapi.BucketObjectCount) {
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		if bucket := s.findUnfinishedBucket(entry.Bucket); bucket != nil {
			s.setBucketVolume(bucket, measureBucket(entry))
			delete(s.persistent.ColdClassCounts, bucket.ID)
			if count := countColdClass(entry); count > 0 {
				s.persistent.ColdClassCounts[bucket.ID] = count
			}
		}
	}
	// A sum from before rpc.ClusterVersion3 may include these buckets, and only a running node withdraws its own.
	for id, counts := range s.persistent.ObjectCounts {
		if node := s.current.FindNode(id); node == nil || node.IsDown {
			s.addObjectCounts(counts, -1)
			delete(s.persistent.ObjectCounts, id)
		} else {
			s.clearUnlistedObjectCounts(id)
		}
	}
}

func (s *State) setBucketVolume(bucket *catalog.Bucket, stored volume) {
	change := stored.add(s.persistent.BucketVolumes[bucket.ID], -1)
	s.addObjectCounts([]TenantObjectCount{{Tenant: bucket.Tenant, Count: change.ObjectCount, ByteCount: change.ByteCount}}, 1)
	s.persistent.BucketVolumes[bucket.ID] = stored
	if stored == (volume{}) {
		delete(s.persistent.BucketVolumes, bucket.ID)
	}
}

func (s *State) dropFinishedVolumes(buckets []*catalog.Bucket) {
	for _, bucket := range buckets {
		if bucket.IsFinished() {
			s.setBucketVolume(bucket, volume{})
			delete(s.persistent.ColdClassCounts, bucket.ID)
		}
	}
}

// indexBucketVolumes adds decoded volumes to storedVolumes. It drops those of a backup whose buckets the restored catalog lacks.
func (s *State) indexBucketVolumes() {
	maps.DeleteFunc(s.persistent.ColdClassCounts, func(id catalog.BucketID, _ int64) bool { return s.findUnfinishedBucket(id) == nil })
	decoded := s.persistent.BucketVolumes
	s.persistent.BucketVolumes = make(map[catalog.BucketID]volume, len(decoded))
	for id, stored := range decoded {
		if bucket := s.findUnfinishedBucket(id); bucket != nil {
			s.setBucketVolume(bucket, stored)
		}
	}
}
