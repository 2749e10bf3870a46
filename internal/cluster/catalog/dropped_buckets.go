package catalog

// IsBucketDropped reports whether id belongs to no bucket of m and to no later creation, although a history that a restore of the
// controllers has discarded may have issued it. The records of such a bucket are kept and replicated, but nothing serves them
// until an administrator recovers it.
func (m *Map) IsBucketDropped(id BucketID) bool {
	if id == 0 || m.FindBucket(id) != nil {
		return false
	}
	highest, _, _ := m.buckets.Max()
	return id <= max(highest, m.LastDroppedBucket)
}

// CheckStoredKey is CheckKey for the replication of existing records. Without access, it also accepts a key of a dropped bucket.
func (m *Map) CheckStoredKey(route Route, key Key, access Access) error {
	err := m.CheckKey(route, key, access)
	if policy := route.Partition.Policy(); err != nil && access == (Access{}) && key.Kind() != KindInvalid &&
		m.IsBucketDropped(key.Bucket()) && m.HasRing(policy) && m.locateInBucket(&Bucket{Policy: policy}, key) == route.Partition {
		return nil
	}
	return err
}
