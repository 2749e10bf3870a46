package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// allTenants is the key of the cluster's breaker and stored volume.
	allTenants = catalog.AllTenants

	breakerInterval = 5 * time.Minute
	// breakerIntervalCount includes the current interval, so the window is never shorter than an hour.
	breakerIntervalCount = int64(time.Hour/breakerInterval) + 1
	// breakerDayCount is the current lifecycle day and the week before it.
	breakerDayCount = 8
	// A day's scheduled expiry may reach peakFactor times that of the largest day of the week before.
	peakFactor = 2
	// revisionsPerLimit is the number of catalog revisions that the removals of one hourly limit take.
	revisionsPerLimit = 16
)

// volume is an amount of data. A breaker limits both of its fields.
type volume struct{ ObjectCount, ByteCount int64 }

func (v volume) add(other volume, sign int64) volume {
	return volume{ObjectCount: v.ObjectCount + sign*other.ObjectCount, ByteCount: v.ByteCount + sign*other.ByteCount}
}

func (v volume) raise(other volume) volume {
	return volume{ObjectCount: max(v.ObjectCount, other.ObjectCount), ByteCount: max(v.ByteCount, other.ByteCount)}
}

func (v volume) lower(other volume) volume {
	return volume{ObjectCount: min(v.ObjectCount, other.ObjectCount), ByteCount: min(v.ByteCount, other.ByteCount)}
}

// breaker counts destructive removals in windows of cluster time. The catalog holds whether it is tripped.
type breaker struct {
	// IsTripped is set only in a state of format 1, and its migration moves it to the catalog.
	IsTripped bool
	Allowance int64
	// Counts and ByteCounts are circular buffers whose newest entry belongs to interval number Interval.
	Counts, ByteCounts [breakerIntervalCount]int64
	Interval           int64
	// Overdue is the expiry in Counts, and Scheduled the expiry that is not. Both are indexed like Counts.
	Overdue, Scheduled [breakerIntervalCount]volume
	// Paced holds the removals of controlapi.RemovalPacedOrphan, which are not in Counts. It is indexed like Counts.
	Paced [breakerIntervalCount]volume
	// Deferral is zero unless work was deferred within the window.
	Deferral deferral

	// Days holds all scheduled expiry by age in lifecycle days. Days[0] began at the cluster time DayStart.
	Days     [breakerDayCount]volume
	DayStart int64
	// Today is the part of Days[0] that counts against the limit.
	Today volume
	// TodayMarkers and TodayHiddenVersions are the parts of Today with controlapi.RemovalScheduledMarker and RemovalScheduledHiddenVersion.
	TodayMarkers, TodayHiddenVersions volume
	// AdmittedLimit is the highest daily limit under which Today was charged. It is zero before rpc.ClusterVersion3.
	AdmittedLimit volume
}

// advanceWindow drops the intervals that have left the window at windowTime.
func (b *breaker) advanceWindow(windowTime int64) {
	interval := max(windowTime/breakerInterval.Milliseconds(), b.Interval)
	b.advanceDeferral(interval)
	for age := range min(interval-b.Interval, breakerIntervalCount) {
		index := (interval - age) % breakerIntervalCount
		b.Counts[index], b.ByteCounts[index], b.Overdue[index], b.Scheduled[index], b.Paced[index] = 0, 0, volume{}, volume{}, volume{}
	}
	b.Interval = interval
}

// addHourly counts added in interval, which must be in the window.
func (b *breaker) addHourly(interval int64, class controlapi.RemovalClass, added volume) {
	index := interval % breakerIntervalCount
	switch {
	case class.IsScheduled():
		b.Scheduled[index] = b.Scheduled[index].add(added, 1)
	case class == controlapi.RemovalPacedOrphan:
		b.Paced[index] = b.Paced[index].add(added, 1)
	default:
		b.Counts[index] += added.ObjectCount
		b.ByteCounts[index] += added.ByteCount
	}
	if class == controlapi.RemovalExpiry {
		b.Overdue[index] = b.Overdue[index].add(added, 1)
	}
}

func sumVolumes(volumes []volume) (total volume) {
	for _, added := range volumes {
		total = total.add(added, 1)
	}
	return total
}

func (b *breaker) sumCounts() (total volume) {
	for index := range b.Counts {
		total = total.add(volume{ObjectCount: b.Counts[index], ByteCount: b.ByteCounts[index]}, 1)
	}
	return total
}

// sumHourly returns what counts against the hourly limit. A wrong rule expires both overdue and scheduled versions, and
// must not get the higher daily limit for its backlog. So scheduled expiry counts too, up to the volume of the overdue one.
func (b *breaker) sumHourly(expired expiredCounts) volume {
	total, scheduled := b.sumCounts().add(expired.Total, 1), sumVolumes(b.Scheduled[:])
	overdue := sumVolumes(b.Overdue[:]).add(expired.Overdue, 1)
	return total.add(scheduled.lower(overdue), 1)
}

// advanceDay moves to the day of clusterTime.
func (b *breaker) advanceDay(clusterTime int64, day time.Duration) {
	dayStart := clusterTime - clusterTime%day.Milliseconds()
	if elapsedCount := min((dayStart-b.DayStart)/day.Milliseconds(), breakerDayCount); elapsedCount > 0 {
		b.Days[0] = b.Days[0].add(b.getStageOverlap(), -1)
		copy(b.Days[elapsedCount:], b.Days[:])
		clear(b.Days[:elapsedCount])
		b.DayStart, b.Today, b.AdmittedLimit = dayStart, volume{}, volume{}
		b.TodayMarkers, b.TodayHiddenVersions = volume{}, volume{}
	}
}

func (s *State) computeDailyLimit(tenant catalog.TenantID, days [breakerDayCount]volume) volume {
	limit := s.getBreakerLimit(tenant, s.current.Settings.DailyExpiryPercent)
	for _, earlier := range days[1:] {
		limit = limit.raise(volume{}.add(earlier, peakFactor))
	}
	return limit
}

// getBreakerLimit returns the hourly limit of tenant, for a share of at least minPercent.
func (s *State) getBreakerLimit(tenant catalog.TenantID, minPercent int64) volume {
	return s.computeBreakerLimit(tenant, minPercent, s.storedVolumes[tenant])
}

func (s *State) computeBreakerLimit(tenant catalog.TenantID, minPercent int64, stored volume) volume {
	settings := &s.current.Settings
	percent, minCount, minGiB := settings.TenantBreakerPercent, settings.TenantBreakerMinimum, settings.TenantBreakerMinimumGiB
	if tenant == allTenants {
		percent, minCount, minGiB = settings.ClusterBreakerPercent, settings.ClusterBreakerMinimum, settings.ClusterBreakerMinimumGiB
	}
	percent = max(percent, minPercent)
	return volume{ObjectCount: max(minCount, stored.ObjectCount*percent/100), ByteCount: max(minGiB<<30, stored.ByteCount/100*percent)}
}

// chargeBreaker adds charged, the part of removal that no allowance covers, to b. exceeded names the limit that b
// then exceeds, or is "". combinedLimit is that of all removals in the window, from rpc.ClusterVersion3.
func (s *State) chargeBreaker(
	b *breaker, tenant catalog.TenantID, removal controlapi.BucketRemoval, charged volume,
) (exceeded string, combinedLimit volume) {
	b.advanceWindow(s.persistent.ClusterTime - s.persistent.SkippedTime)
	b.addHourly(b.Interval, removal.Class, charged)
	if b.findBacklog(removal) >= 0 {
		b.recordBacklog(removal)
	}
	hourlyLimit, expired := s.getBreakerLimit(tenant, 0), b.selectExpiredCounts(removal)
	exceeded = describeExceededLimit("hourly", charged, b.sumHourly(expired), hourlyLimit)
	isScheduled, hasCombinedLimit := removal.Class.IsScheduled(), s.current.ClusterVersion >= rpc.ClusterVersion3
	if !isScheduled && !hasCombinedLimit {
		return exceeded, volume{}
	}
	settings := &s.current.Settings
	b.advanceDay(s.persistent.ClusterTime, settings.LifecycleDay)
	if removal.Class == controlapi.RemovalPacedOrphan {
		return "", hourlyLimit
	}
	dailyLimit := s.computeDailyLimit(tenant, b.Days)
	if isScheduled {
		b.Days[0] = b.Days[0].add(measureRemoval(removal), 1)
		b.addToday(removal.Class, charged)
	}
	if isScheduled && hasCombinedLimit {
		b.AdmittedLimit = b.AdmittedLimit.raise(dailyLimit)
	}
	// The day's expiry must not lower the limit that has admitted it. The stored volume may or may not reflect it yet.
	limitBeforeExpiry := s.computeBreakerLimit(tenant, settings.DailyExpiryPercent, s.storedVolumes[tenant].add(b.Today, 1))
	dailyLimit = dailyLimit.raise(limitBeforeExpiry.lower(b.AdmittedLimit)).add(b.getStageOverlap(), 1)
	if isScheduled {
		exceeded = cmp.Or(describeExceededLimit("daily", charged, b.Today, dailyLimit), exceeded)
	}
	if !hasCombinedLimit {
		return exceeded, volume{}
	}
	// The limits do not add up: a window has the hourly one, or what was left of the daily one when it began.
	recent := sumVolumes(b.Scheduled[:]).lower(b.Today)
	combinedLimit = hourlyLimit.raise(dailyLimit.add(b.Today, -1).add(recent, 1))
	total := b.sumCounts().add(expired.Total, 1)
	return cmp.Or(exceeded, describeExceededLimit("combined", charged, total.add(recent, 1), combinedLimit)), combinedLimit
}

func describeExceededLimit(period string, charged, total, limit volume) string {
	switch {
	case charged.ObjectCount > 0 && total.ObjectCount > limit.ObjectCount:
		return fmt.Sprintf("%s_limit=%d", period, limit.ObjectCount)
	case charged.ByteCount > 0 && total.ByteCount > limit.ByteCount:
		return fmt.Sprintf("%s_byte_limit=%d", period, limit.ByteCount)
	}
	return ""
}

func measureRemoval(removal controlapi.BucketRemoval) volume {
	return volume{ObjectCount: int64(removal.ObjectCount), ByteCount: int64(min(removal.ByteCount, maxReportedByteCount))}
}

// spendAllowance returns the part of charged that the allowance does not cover.
func (b *breaker) spendAllowance(charged volume) volume {
	exemptCount := min(charged.ObjectCount, b.Allowance)
	b.Allowance -= exemptCount
	if exemptCount == charged.ObjectCount {
		return volume{}
	}
	return charged.add(volume{ObjectCount: 1, ByteCount: charged.ByteCount / charged.ObjectCount}, -exemptCount)
}

func (b *breaker) sumRevisionCounts() volume {
	return b.sumCounts().add(b.Today, 1).add(sumVolumes(b.Paced[:]), 1)
}

// hasCrossedRevisionStep reports whether charged, which b includes, has taken its counts past a multiple of limit/revisionsPerLimit.
func (b *breaker) hasCrossedRevisionStep(charged, limit volume) bool {
	total := b.sumRevisionCounts()
	return total.ObjectCount%max(1, limit.ObjectCount/revisionsPerLimit) < charged.ObjectCount ||
		total.ByteCount%max(1, limit.ByteCount/revisionsPerLimit) < charged.ByteCount
}

// chargeBreakers counts all removals of request, or none of them if a breaker is tripped or would exceed its limit.
func (t *transaction) chargeBreakers(request *controlapi.PermitRequest) error {
	updated := map[catalog.TenantID]breaker{}
	_, isRepeated := t.persistent.PermitCharges[request.ID]
	var charges []bucketCharge
	needsRevision := false
	for _, removal := range request.Removals {
		if removal.Class == controlapi.RemovalRedundant {
			continue
		}
		charged, tenants := measureRemoval(removal), [...]catalog.TenantID{t.current.FindBucket(removal.Bucket).Tenant, allTenants}
		if isRepeated || removal.Class == controlapi.RemovalTrash ||
			removal.Class == controlapi.RemovalPurge && t.persistent.AllowedPurges[removal.Bucket] {
			charged = volume{}
		}
		var breakers [len(tenants)]breaker
		charge := bucketCharge{Bucket: removal.Bucket, Class: removal.Class, Granted: charged}
		for index, tenant := range tenants {
			if t.current.IsBreakerTripped(tenant) {
				return rpc.Errorf(rpc.CodeConflict, "the circuit breaker of %s is tripped", t.describeBreakerOwner(tenant))
			}
			b, found := updated[tenant]
			if !found {
				b = t.persistent.Breakers[tenant]
			}
			charge.Allowances[index] = min(b.Allowance, charged.ObjectCount)
			charged = b.spendAllowance(charged)
			breakers[index] = b
		}
		for index, tenant := range tenants {
			limit, combinedLimit := t.chargeBreaker(&breakers[index], tenant, removal, charged)
			if limit != "" {
				t.toggleBreaker(tenant)
				t.commitsDespiteError = true
				return rpc.Errorf(rpc.CodeConflict, "the circuit breaker of %s has tripped: %s", t.describeBreakerOwner(tenant), limit)
			}
			if err := t.checkPace(&breakers[index], tenant, removal, charged, combinedLimit); err != nil {
				return err
			}
			updated[tenant] = breakers[index]
			needsRevision = needsRevision || breakers[index].hasCrossedRevisionStep(charged, t.getBreakerLimit(tenant, 0))
			charge.Intervals[index], charge.DayStarts[index] = breakers[index].Interval, breakers[index].DayStart
		}
		if charge.Granted != (volume{}) {
			charges = append(charges, charge)
		}
	}
	for tenant, b := range updated {
		needsRevision = needsRevision || b.Allowance < t.persistent.Breakers[tenant].Allowance
	}
	// With a revision, the nodes detect a rollback that would renew an allowance or lower the counts.
	if needsRevision && t.current.ClusterVersion >= rpc.ClusterVersion3 {
		t.editCatalog()
	}
	maps.Copy(t.persistent.Breakers, updated)
	t.recordCharges(request.ID, charges)
	return nil
}

func (s *State) describeBreakerOwner(tenant catalog.TenantID) string {
	if tenant == allTenants {
		return "the cluster"
	}
	return fmt.Sprintf("tenant=%q", s.current.FindTenant(tenant).Name)
}

func (t *transaction) toggleBreaker(tenant catalog.TenantID) {
	delta := t.editCatalog()
	delta.TrashFreezes = append(delta.TrashFreezes, t.current.MakeBreakerToggle(tenant, t.persistent.ClusterTime))
}

func (t *transaction) resetBreaker(reset *controlapi.BreakerReset) error {
	if reset.Allowance < 0 {
		return rpc.Errorf(rpc.CodeInvalid, "allowance=%d is negative", reset.Allowance)
	}
	tenants := []catalog.TenantID{reset.Tenant}
	if reset.Tenant == allTenants {
		tenants = slices.Compact(append(tenants, t.current.ListTrippedBreakers()...))
	} else if _, err := t.copyTenant(reset.Tenant); err != nil {
		return err
	}
	for _, tenant := range tenants {
		previous := t.persistent.Breakers[tenant]
		cleared := breaker{Allowance: previous.Allowance, Days: previous.Days, DayStart: previous.DayStart}
		if tenant == reset.Tenant {
			cleared.Allowance = reset.Allowance
		}
		t.persistent.Breakers[tenant] = cleared
		t.discardCharges(tenant)
		if t.current.IsBreakerTripped(tenant) {
			t.toggleBreaker(tenant)
		}
	}
	return nil
}

// revokeAllowances is part of a restore, because a backup does not show which allowances were spent later.
func (l *persistentState) revokeAllowances() {
	for tenant, b := range l.Breakers {
		b.Allowance = 0
		l.Breakers[tenant] = b
	}
	clear(l.AllowedPurges)
	clear(l.PermitCharges)
}
