package controlapi

import "ringstore/internal/cluster/catalog"

// HasState reports whether m already has the effect of an order, for catalog.BucketPurging, or of a cancellation, for catalog.BucketActive.
func (s PurgeSelector) HasState(m *catalog.Map, state catalog.BucketState) bool {
	if s.Bucket != 0 {
		bucket := m.FindBucket(s.Bucket)
		return bucket != nil && bucket.State == state
	}
	isPurging := state == catalog.BucketPurging
	for bucket := range m.AllBucketsByName() {
		if bucket.Tenant == s.Tenant && (bucket.State == catalog.BucketPurging) != isPurging {
			return false
		}
	}
	tenant := m.FindTenant(s.Tenant)
	return tenant != nil && tenant.IsPurging == isPurging
}
