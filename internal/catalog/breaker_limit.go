package catalog

// GetBreakerLimit returns the hourly limit of the breaker of tenant, which may be AllTenants and stores objectCount
// objects of byteCount bytes. The limit is a share of at least minPercent.
func (s *Settings) GetBreakerLimit(tenant TenantID, minPercent, objectCount, byteCount int64) (maxObjectCount, maxByteCount int64) {
	percent, minObjectCount, minGiB := s.TenantBreakerPercent, s.TenantBreakerMinimum, s.TenantBreakerMinimumGiB
	if tenant == AllTenants {
		percent, minObjectCount, minGiB = s.ClusterBreakerPercent, s.ClusterBreakerMinimum, s.ClusterBreakerMinimumGiB
	}
	percent = max(percent, minPercent)
	return max(minObjectCount, objectCount*percent/100), max(minGiB<<30, byteCount/100*percent)
}
