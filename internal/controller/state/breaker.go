package state

import (
	"fmt"
	"maps"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/rpc"
)

const (
	// allTenants is the key of the cluster's breaker and object count.
	allTenants catalog.TenantID = 0

	breakerInterval = 5 * time.Minute
	// breakerIntervalCount includes the current interval, so the window is never shorter than an hour.
	breakerIntervalCount = int64(time.Hour/breakerInterval) + 1
)

// breaker counts destructive removals in a sliding window of cluster time. Only a reset closes it.
type breaker struct {
	IsTripped bool
	Allowance int64
	// Counts is a circular buffer whose newest entry belongs to interval number Interval.
	Counts   [breakerIntervalCount]int64
	Interval int64
}

// add counts removals at clusterTime and returns the total of the window.
func (b *breaker) add(clusterTime, count int64) (total int64) {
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
	percent, minimum := s.current.Settings.TenantBreakerPercent, s.current.Settings.TenantBreakerMinimum
	if tenant == allTenants {
		percent, minimum = s.current.Settings.ClusterBreakerPercent, s.current.Settings.ClusterBreakerMinimum
	}
	return max(minimum, s.tenantObjectCounts[tenant]*percent/100)
}

// chargeBreakers counts all of removals, or none of them if a breaker is open or would exceed its limit.
func (s *State) chargeBreakers(removals []control.BucketRemoval) error {
	charged := map[catalog.TenantID]breaker{}
	for _, removal := range removals {
		if removal.Class == control.RemovalRedundant {
			continue
		}
		count, tenants := int64(removal.ObjectCount), [...]catalog.TenantID{s.current.FindBucket(removal.Bucket).Tenant, allTenants}
		var breakers [len(tenants)]breaker
		for index, tenant := range tenants {
			b, found := charged[tenant]
			if !found {
				b = s.ledger.Breakers[tenant]
			}
			exemptCount := min(count, b.Allowance)
			count, b.Allowance = count-exemptCount, b.Allowance-exemptCount
			breakers[index] = b
		}
		for index, tenant := range tenants {
			b := &breakers[index]
			if total := b.add(s.ledger.ClusterTime, count); b.IsTripped || count > 0 && total > s.getBreakerLimit(tenant) {
				return s.tripBreaker(tenant)
			}
			charged[tenant] = *b
		}
	}
	maps.Copy(s.ledger.Breakers, charged)
	return nil
}

func (s *State) tripBreaker(tenant catalog.TenantID) error {
	tripped, owner := s.ledger.Breakers[tenant], "the cluster"
	tripped.IsTripped = true
	s.ledger.Breakers[tenant] = tripped
	if tenant != allTenants {
		owner = fmt.Sprintf("tenant=%q", s.current.FindTenant(tenant).Name)
	}
	return rpc.Errorf(rpc.CodeConflict, "the circuit breaker of %s has tripped: hourly_limit=%d", owner, s.getBreakerLimit(tenant))
}

func (t *transaction) resetBreaker(reset *control.BreakerReset) error {
	if reset.Allowance < 0 {
		return rpc.Errorf(rpc.CodeInvalid, "allowance=%d is negative", reset.Allowance)
	}
	if _, err := t.copyTenant(reset.Tenant); err != nil && reset.Tenant != allTenants {
		return err
	}
	t.ledger.Breakers[reset.Tenant] = breaker{Allowance: reset.Allowance}
	return nil
}
