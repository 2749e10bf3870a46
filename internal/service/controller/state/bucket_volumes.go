package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

func measureBucket(entry controlapi.BucketObjectCount) volume {
	return volume{ObjectCount: int64(min(entry.Count, maxReportedObjectCount)), ByteCount: int64(min(entry.ByteCount, maxReportedByteCount))}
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
		if s.findUnfinishedBucket(entry.Bucket) != nil && measureBucket(entry) != s.persistent.BucketVolumes[entry.Bucket] {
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
		}
	}
}

// indexBucketVolumes adds decoded volumes to storedVolumes. It drops those of a backup whose buckets the restored catalog lacks.
func (s *State) indexBucketVolumes() {
	decoded := s.persistent.BucketVolumes
	s.persistent.BucketVolumes = make(map[catalog.BucketID]volume, len(decoded))
	for id, stored := range decoded {
		if bucket := s.findUnfinishedBucket(id); bucket != nil {
			s.setBucketVolume(bucket, stored)
		}
	}
}
