package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"
)

//go:generate go tool msgp -file time_gaps.go -io=false -tests=false

const (
	// AllTenants selects the cluster's circuit breaker where a TenantID selects that of a tenant.
	AllTenants TenantID = 0
	// maxTimeGapCount bounds a TimeGaps.
	maxTimeGapCount = 64
	// openGapEnd is the End of a gap that has not ended.
	openGapEnd = math.MaxInt64
)

// TimeGap is an interval of cluster time, in Unix milliseconds, that does not count towards a duration.
type TimeGap struct{ Start, End int64 }

// TimeGaps is immutable and ordered by End.
type TimeGaps []TimeGap

// TrashFreeze holds the intervals in which the circuit breaker of Tenant, which may be AllTenants, was tripped.
type TrashFreeze struct {
	Tenant TenantID
	Gaps   TimeGaps
}

// WithGap returns g and gap, which must not end before the others. At maxTimeGapCount it moves one gap up
// to its nearest successor, which can only lengthen a duration.
func (g TimeGaps) WithGap(gap TimeGap) TimeGaps {
	gaps := slices.Clone(g)
	if len(gaps) == maxTimeGapCount {
		nearest := 1
		for index := 2; index < len(gaps); index++ {
			if gaps[index].Start-gaps[index-1].End < gaps[nearest].Start-gaps[nearest-1].End {
				nearest = index
			}
		}
		gaps[nearest].Start -= gaps[nearest-1].End - gaps[nearest-1].Start
		gaps = slices.Delete(gaps, nearest-1, nearest)
	}
	return append(gaps, gap)
}

func (g TimeGaps) isOpen() bool { return len(g) > 0 && g[len(g)-1].End == openGapEnd }

// SumSince returns the size of the gaps that end after stamp. g must not be open.
func (g TimeGaps) SumSince(stamp time.Time) (sum time.Duration) {
	for _, gap := range g {
		if gap.End > stamp.UnixMilli() {
			sum += time.Duration(gap.End-max(gap.Start, stamp.UnixMilli())) * time.Millisecond
		}
	}
	return sum
}

// Subtract returns the newest cluster time since which duration has passed outside the gaps. Overlapping
// gaps each count in full. g must not be open.
func (g TimeGaps) Subtract(clusterTime time.Time, duration time.Duration) time.Time {
	cutoff := clusterTime.Add(-duration)
	for _, gap := range slices.Backward(g) {
		if gap.End <= cutoff.UnixMilli() {
			break
		}
		cutoff = cutoff.Add(-time.Duration(max(min(gap.End, clusterTime.UnixMilli())-gap.Start, 0)) * time.Millisecond)
	}
	return cutoff
}

func (m *Map) searchTrashFreezes(tenant TenantID) (index int, found bool) {
	return slices.BinarySearchFunc(m.TrashFreezes, tenant, func(freeze TrashFreeze, id TenantID) int { return cmp.Compare(freeze.Tenant, id) })
}

func (m *Map) findTrashFreezeGaps(tenant TenantID) TimeGaps {
	if index, found := m.searchTrashFreezes(tenant); found {
		return m.TrashFreezes[index].Gaps
	}
	return nil
}

// IsBreakerTripped reports the state of the circuit breaker of tenant, which may be AllTenants.
func (m *Map) IsBreakerTripped(tenant TenantID) bool { return m.findTrashFreezeGaps(tenant).isOpen() }

// ListTrippedBreakers returns the tenants, and AllTenants, for which IsBreakerTripped holds, in ascending order.
func (m *Map) ListTrippedBreakers() (tenants []TenantID) {
	for _, freeze := range m.TrashFreezes {
		if freeze.Gaps.isOpen() {
			tenants = append(tenants, freeze.Tenant)
		}
	}
	return tenants
}

// MakeBreakerToggle returns the element of Delta.TrashFreezes that trips the breaker of tenant at
// clusterTime, or resets it if it is tripped.
func (m *Map) MakeBreakerToggle(tenant TenantID, clusterTime int64) TrashFreeze {
	gaps := m.findTrashFreezeGaps(tenant)
	if !gaps.isOpen() {
		return TrashFreeze{Tenant: tenant, Gaps: gaps.WithGap(TimeGap{Start: clusterTime, End: openGapEnd})}
	}
	gaps = slices.Clone(gaps)
	last := &gaps[len(gaps)-1]
	last.End = max(last.Start, clusterTime)
	return TrashFreeze{Tenant: tenant, Gaps: gaps}
}

// GetTrashCutoff returns the newest cluster time at which a version of bucket can have entered the trash and
// have outlived its retention. The retention does not run while a breaker of the bucket is tripped.
// clusterTime must have been read before m.
func (m *Map) GetTrashCutoff(bucket *Bucket, clusterTime time.Time) time.Time {
	if m.IsTrashFrozen(bucket) || bucket.IsTrashRetained() {
		return time.Time{}
	}
	return m.listTrashGaps(bucket).Subtract(clusterTime, m.Settings.TrashRetention)
}

// IsTrashFrozen reports whether a breaker of bucket is tripped.
func (m *Map) IsTrashFrozen(bucket *Bucket) bool {
	return m.IsBreakerTripped(bucket.Tenant) || m.IsBreakerTripped(AllTenants)
}

// FindTripTime returns the cluster time, in Unix milliseconds, since which a breaker of bucket is tripped, or 0.
func (m *Map) FindTripTime(bucket *Bucket) (trippedAt int64) {
	for _, gap := range m.listTrashGaps(bucket) {
		if gap.End == openGapEnd {
			trippedAt = min(cmp.Or(trippedAt, gap.Start), gap.Start)
		}
	}
	return trippedAt
}

// GetTrashExpiry returns the earliest cluster time at which a version of bucket leaves the trash. Later gaps,
// and a freeze that has not ended, delay it.
func (m *Map) GetTrashExpiry(bucket *Bucket, trashedAt time.Time) time.Time {
	expiry := trashedAt.Add(m.Settings.TrashRetention)
	for _, gap := range m.listTrashGaps(bucket) {
		if gap.End != openGapEnd && gap.Start < expiry.UnixMilli() {
			expiry = expiry.Add(TimeGaps{gap}.SumSince(trashedAt))
		}
	}
	return expiry
}

func (m *Map) listTrashGaps(bucket *Bucket) TimeGaps {
	gaps := m.TimeGaps
	if len(m.TrashFreezes) > 0 {
		gaps = slices.Concat(gaps, m.findTrashFreezeGaps(bucket.Tenant), m.findTrashFreezeGaps(AllTenants))
		slices.SortFunc(gaps, func(a, b TimeGap) int { return cmp.Compare(a.End, b.End) })
	}
	return gaps
}

// GetLatestGapTime returns the highest cluster time that the gaps and freezes show to have been reached.
func (m *Map) GetLatestGapTime() (latest int64) {
	gaps := slices.Clone(m.TimeGaps)
	for _, freeze := range m.TrashFreezes {
		gaps = append(gaps, freeze.Gaps...)
	}
	for _, gap := range gaps {
		latest = max(latest, gap.Start)
		if gap.End != openGapEnd {
			latest = max(latest, gap.End)
		}
	}
	return latest
}

func (m *Map) applyTimeGaps(delta *Delta) {
	if len(delta.TimeGaps) > 0 {
		m.TimeGaps = delta.TimeGaps
	}
	if len(delta.TrashFreezes) > 0 {
		m.TrashFreezes = slices.Clone(m.TrashFreezes)
	}
	for _, freeze := range delta.TrashFreezes {
		if index, found := m.searchTrashFreezes(freeze.Tenant); found {
			m.TrashFreezes[index] = freeze
		} else {
			m.TrashFreezes = slices.Insert(m.TrashFreezes, index, freeze)
		}
	}
}
