package format1

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

const (
	allTenants catalog.TenantID = 0

	breakerInterval      = 5 * time.Minute
	breakerIntervalCount = 13
)

// The removal classes.
const (
	removalRedundant = iota + 1
	removalExpiry
	removalPurge
	removalOrphan
)

type breaker struct {
	IsTripped bool
	Allowance int64
	Counts    [breakerIntervalCount]int64
	Interval  int64
}

type purgeProgress struct {
	Bitmap        []byte
	FinishedCount int
}

func (s *State) acquireLease(node ring.NodeID, name string) error {
	others := slices.DeleteFunc(slices.Clone(s.persistent.Leases[node]), func(other lease) bool { return other.Name == name })
	if len(name) > 256 || len(others) >= 64 {
		return errRefused
	}
	s.persistent.LastLeaseToken++
	s.persistent.Leases[node] = append(others, lease{Node: node, Name: name, Token: s.persistent.LastLeaseToken})
	return nil
}

func (s *State) grantPermit(request *permitRequest) error {
	if request.Epoch != s.current.Epoch || !slices.Contains(s.persistent.Leases[request.Lease.Node], request.Lease) ||
		s.current.AreRemovalsPaused || slices.ContainsFunc(request.Removals, s.isRefused) || !s.chargeBreakers(request.Removals) {
		s.persistent.RefusedRemovalCount++
		return errRefused
	}
	return nil
}

func (s *State) isRefused(removal bucketRemoval) bool {
	bucket := s.current.FindBucket(removal.Bucket)
	return bucket == nil || removal.Class < removalRedundant || removal.Class > removalOrphan ||
		removal.Revision < bucket.Revision || removal.Revision > s.current.Revision ||
		removal.Class == removalPurge && !s.isPurgeDue(bucket) || removal.Class == removalExpiry && bucket.State != catalog.BucketActive
}

func (s *State) isPurgeDue(bucket *catalog.Bucket) bool {
	return bucket.State == catalog.BucketPurging && s.persistent.ClusterTime >= bucket.PurgeAfter
}

func (b *breaker) addCount(clusterTime, count int64) (total int64) {
	interval := max(clusterTime/breakerInterval.Milliseconds(), b.Interval)
	for age := range min(interval-b.Interval, breakerIntervalCount) {
		b.Counts[(interval-age)%breakerIntervalCount] = 0
	}
	b.Interval = interval
	b.Counts[interval%breakerIntervalCount] += count
	for _, intervalCount := range b.Counts {
		total += intervalCount
	}
	return total
}

func (s *State) getBreakerLimit(tenant catalog.TenantID) int64 {
	var objectCount int64
	for _, counts := range s.persistent.ObjectCounts {
		for _, entry := range counts {
			if tenant == allTenants || entry.Tenant == tenant {
				objectCount += entry.Count
			}
		}
	}
	settings := &s.current.Settings
	if tenant == allTenants {
		return max(settings.ClusterBreakerMinimum, objectCount*settings.ClusterBreakerPercent/100)
	}
	return max(settings.TenantBreakerMinimum, objectCount*settings.TenantBreakerPercent/100)
}

func (s *State) chargeBreakers(removals []bucketRemoval) (isGranted bool) {
	charged := maps.Clone(s.persistent.Breakers)
	for _, removal := range removals {
		if removal.Class == removalRedundant {
			continue
		}
		count, tenants := int64(removal.ObjectCount), []catalog.TenantID{s.current.FindBucket(removal.Bucket).Tenant, allTenants}
		for _, tenant := range tenants {
			b := charged[tenant]
			exemptCount := min(count, b.Allowance)
			count, b.Allowance = count-exemptCount, b.Allowance-exemptCount
			charged[tenant] = b
		}
		for _, tenant := range tenants {
			b := charged[tenant]
			total := b.addCount(s.persistent.ClusterTime, count)
			if b.IsTripped || count > 0 && total > s.getBreakerLimit(tenant) {
				tripped := s.persistent.Breakers[tenant]
				tripped.IsTripped = true
				s.persistent.Breakers[tenant] = tripped
				return false
			}
			charged[tenant] = b
		}
	}
	s.persistent.Breakers = charged
	return true
}

func (s *State) resetBreaker(reset *breakerReset) error {
	if reset.Allowance < 0 || reset.Tenant != allTenants && s.current.FindTenant(reset.Tenant) == nil {
		return errRefused
	}
	s.persistent.Breakers[reset.Tenant] = breaker{Allowance: reset.Allowance}
	return nil
}

func (s *State) recordPurgeProgress(node ring.NodeID, report purgeReport) {
	bucket := s.current.FindBucket(report.Bucket)
	if bucket == nil || bucket.Revision != report.Revision || !s.isPurgeDue(bucket) {
		return
	}
	progress := s.persistent.Purges[bucket.ID]
	if progress == nil {
		progress = &purgeProgress{Bitmap: make([]byte, (s.persistent.PartitionCount+7)/8)}
		s.persistent.Purges[bucket.ID] = progress
	}
	for _, reported := range report.Partitions {
		index := reported.Partition.Index()
		if s.isPrimary(node, reported) && reported.Partition.Policy() == bucket.Policy && progress.Bitmap[index/8]&(1<<(index%8)) == 0 {
			progress.Bitmap[index/8] |= 1 << (index % 8)
			progress.FinishedCount++
		}
	}
	if progress.FinishedCount == s.persistent.PartitionCount {
		s.setBucketState(*bucket, catalog.BucketPurged)
	}
}
