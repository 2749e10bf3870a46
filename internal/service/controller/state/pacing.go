package state

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// checkPace defers a removal, without a trip, if the window exceeds a limit only because of paced orphans or of the
// previous day's scheduled expiry. b is the breaker of tenant with charged added.
func (s *State) checkPace(b *breaker, tenant catalog.TenantID, removal controlapi.BucketRemoval, charged, combinedLimit volume) error {
	if s.current.ClusterVersion < rpc.ClusterVersion3 {
		return nil
	}
	class, limit := removal.Class, s.getBreakerLimit(tenant, 0)
	total := b.sumCounts().add(sumVolumes(b.Paced[:]), 1).add(b.selectExpiredCounts(removal).Total, 1)
	scheduled := sumVolumes(b.Scheduled[:])
	switch today := scheduled.lower(b.Today); {
	case s.current.Settings.LifecycleDay <= time.Duration(breakerIntervalCount)*breakerInterval:
		// A window that holds whole lifecycle days must admit the daily limit for each.
		scheduled = today
	case scheduled != today:
		// The previous day's expiry must not raise the limit of a window that it is part of.
		days := b.Days
		days[1] = days[1].add(scheduled, -1).add(today, 1)
		combinedLimit = s.computeDailyLimit(tenant, days)
	}
	if class == controlapi.RemovalPacedOrphan {
		const divisor = controlapi.PacedLimitDivisor
		combinedLimit = volume{ObjectCount: limit.ObjectCount / divisor, ByteCount: limit.ByteCount / divisor}
	}
	exceeded := describeExceededLimit("combined", charged, total.add(scheduled, 1), combinedLimit)
	hasHourlyLimit := class != controlapi.RemovalPacedOrphan && !class.IsScheduled()
	if hasHourlyLimit {
		exceeded = cmp.Or(describeExceededLimit("hourly", charged, total, limit), exceeded)
	}
	if exceeded == "" {
		return nil
	}
	if hasHourlyLimit {
		stored := s.persistent.Breakers[tenant]
		stored.advanceWindow(b.Interval * breakerInterval.Milliseconds())
		if s.current.ClusterVersion.Permits(rpc.GateDeferredBacklogs) {
			stored.Deferral.Interval = stored.Interval
			stored.recordBacklog(removal)
		} else {
			stored.moveCountsToNewestInterval()
		}
		s.persistent.Breakers[tenant] = stored
	}
	return rpc.Errorf(rpc.CodeConflict, "%s for %s: %s", controlapi.PacingMessage, s.describeBreakerOwner(tenant), exceeded)
}

// moveCountsToNewestInterval keeps the removals of deferred work in the window until the paced orphans have left it. So a
// mistake that is deferred still trips the breaker after one limit. It applies before rpc.GateDeferredBacklogs.
func (b *breaker) moveCountsToNewestInterval() {
	newest, total, overdue := b.Interval%breakerIntervalCount, b.sumCounts(), sumVolumes(b.Overdue[:])
	clear(b.Counts[:])
	clear(b.ByteCounts[:])
	clear(b.Overdue[:])
	b.Counts[newest], b.ByteCounts[newest], b.Overdue[newest] = total.ObjectCount, total.ByteCount, overdue
}
