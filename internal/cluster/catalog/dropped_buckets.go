package catalog

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/ring"
)

// IsBucketDropped reports whether id belongs to no bucket of m and to no later creation, although a history that a restore of the
// controllers has discarded may have issued it. The records and copies of such a bucket are kept and repaired, but nothing serves them
// until an administrator recovers it.
func (m *Map) IsBucketDropped(id BucketID) bool {
	if id == 0 || m.FindBucket(id) != nil {
		return false
	}
	return id <= m.GetHighestBucketID()
}

// GetHighestBucketID returns the highest bucket ID that was issued or skipped.
func (m *Map) GetHighestBucketID() BucketID {
	highest, _, _ := m.buckets.Max()
	return max(highest, m.LastDroppedBucket)
}

// IsDroppedBucketFinished reports whether id is dropped, and a device has removed copies of it after its deletion or purge. That permits
// no removal, because a restore may have returned the bucket to its clients while that device was absent.
func (m *Map) IsDroppedBucketFinished(id BucketID) bool {
	_, found := slices.BinarySearch(m.FinishedDroppedBuckets, id)
	return found && m.IsBucketDropped(id)
}

// FindDroppedVersioning returns the VersioningDocument that the devices have proved while id was dropped, or nil.
func (m *Map) FindDroppedVersioning(id BucketID) []byte {
	index, found := slices.BinarySearchFunc(m.DroppedVersionings, DroppedVersioning{Bucket: id}, compareDroppedVersionings)
	if !found {
		return nil
	}
	return m.DroppedVersionings[index].Document
}

func compareDroppedVersionings(a, b DroppedVersioning) int { return cmp.Compare(a.Bucket, b.Bucket) }

// CheckStoredKey is CheckKey for the replication of existing records. Without access, it also accepts a key of a dropped bucket.
func (m *Map) CheckStoredKey(route Route, key Key, access Access) error {
	err := m.CheckKey(route, key, access)
	if policy := route.Partition.Policy(); err != nil && access == (Access{}) && key.Kind() != KindInvalid &&
		m.IsBucketDropped(key.Bucket()) && m.HasRing(policy) && m.locateInBucket(&Bucket{Policy: policy}, key) == route.Partition {
		return nil
	}
	return err
}

// DroppedBucketSource is a Source whose Maps locate the keys of every dropped bucket in the ring of Policy. Only the partition that
// holds a record shows that policy.
type DroppedBucketSource struct {
	Source
	Policy ring.Policy
}

// Current implements Source.
func (s *DroppedBucketSource) Current() *Map {
	m := *s.Source.Current()
	m.droppedPolicy = &s.Policy
	return &m
}

// FindStoredBucket is FindKeyBucket that also returns an entry without a name or tenant for a dropped bucket whose policy is known.
// Only a hot bucket has anchors.
func (m *Map) FindStoredBucket(key Key) *Bucket {
	switch bucket := m.FindKeyBucket(key); {
	case bucket != nil || !m.IsBucketDropped(key.Bucket()):
		return bucket
	case key[0] == anchorTag:
		return &Bucket{ID: key.Bucket(), Policy: ring.Hot}
	case m.droppedPolicy != nil && m.HasRing(*m.droppedPolicy):
		return &Bucket{ID: key.Bucket(), Policy: *m.droppedPolicy}
	}
	return nil
}
