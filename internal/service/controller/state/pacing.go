package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// checkPace defers a removal, without a trip, so that paced orphans neither exceed the hourly limit nor make other work trip
// a breaker. b is the breaker of tenant with charged added. Scheduled expiry has its own limit, and is never deferred.
func (s *State) checkPace(b *breaker, tenant catalog.TenantID, class controlapi.RemovalClass, charged volume) error {
	total, limit := b.sumCounts().add(sumVolumes(b.Paced[:]), 1), s.getBreakerLimit(tenant, 0)
	if class == controlapi.RemovalPacedOrphan {
		limit = volume{ObjectCount: limit.ObjectCount / controlapi.PacedLimitDivisor, ByteCount: limit.ByteCount / controlapi.PacedLimitDivisor}
	}
	exceeded := describeExceededLimit("hourly", charged, total, limit)
	if exceeded == "" || class == controlapi.RemovalScheduledExpiry {
		return nil
	}
	if class != controlapi.RemovalPacedOrphan {
		stored := s.persistent.Breakers[tenant]
		stored.advanceWindow(b.Interval * breakerInterval.Milliseconds())
		stored.moveCountsToNewestInterval()
		s.persistent.Breakers[tenant] = stored
	}
	return rpc.Errorf(rpc.CodeConflict, "%s for %s: %s", controlapi.PacingMessage, s.describeBreakerOwner(tenant), exceeded)
}

// moveCountsToNewestInterval keeps the removals of deferred work in the window until the paced orphans have left it. So a
// mistake that is deferred still trips the breaker after one limit.
func (b *breaker) moveCountsToNewestInterval() {
	newest, total, overdue := b.Interval%breakerIntervalCount, b.sumCounts(), sumVolumes(b.Overdue[:])
	clear(b.Counts[:])
	clear(b.ByteCounts[:])
	clear(b.Overdue[:])
	b.Counts[newest], b.ByteCounts[newest], b.Overdue[newest] = total.ObjectCount, total.ByteCount, overdue
}
