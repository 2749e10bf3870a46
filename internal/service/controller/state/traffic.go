package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// The bounds of a trafficLedger are counts, so that no wrong clock empties it.
const (
	maxTrafficDayCount = 400
	maxTrafficSize     = 16 << 20
	maxReporterCount   = 8192
)

// trafficLedger holds the gateways' reports. It stays zero until rpc.GateTrafficAccounting.
type trafficLedger struct {
	Days TrafficDays
	// KeyUses holds the controlapi.KeyUse.UsedAt of each access key.
	KeyUses map[string]int64
	// Sequences holds the latest report of each recent reporter. Those of all other reporters are at most SequenceFloor.
	Sequences     map[uint64]int64
	SequenceFloor int64
}

// TrafficDays holds the immutable encoding of each day's controlapi.TrafficTotals. Snapshots and digests, which are frequent,
// then copy bytes instead of visiting each row.
type TrafficDays map[controlapi.Day][]byte

func (d TrafficDays) addDay(totals map[catalog.TenantID]controlapi.Traffic, day controlapi.Day) {
	if d[day] == nil {
		return
	}
	var stored controlapi.TrafficTotals
	if _, err := stored.UnmarshalMsg(d[day]); err != nil {
		panic(fmt.Sprintf("state: decode the traffic of day=%v: %v", day, err))
	}
	for _, row := range stored.Tenants {
		totals[row.Tenant] = totals[row.Tenant].Add(row.Traffic)
	}
}

func sortTotals(totals map[catalog.TenantID]controlapi.Traffic) *controlapi.TrafficTotals {
	sorted := &controlapi.TrafficTotals{Tenants: make([]controlapi.TenantTraffic, 0, len(totals))}
	for _, tenant := range slices.Sorted(maps.Keys(totals)) {
		sorted.Tenants = append(sorted.Tenants, controlapi.TenantTraffic{Tenant: tenant, Traffic: totals[tenant]})
	}
	return sorted
}

// SumTraffic returns the totals of the days that query selects.
func (d TrafficDays) SumTraffic(query controlapi.TrafficQuery) *controlapi.TrafficTotals {
	totals := map[catalog.TenantID]controlapi.Traffic{}
	for day := range d {
		if query.FirstDay <= day && day <= query.LastDay {
			d.addDay(totals, day)
		}
	}
	sorted := sortTotals(totals)
	if len(d) > 0 {
		sorted.OldestDay = slices.Min(slices.Collect(maps.Keys(d)))
	}
	return sorted
}

func (d TrafficDays) dropOldestDays() {
	size, dayCount := 0, 0
	for _, day := range slices.Backward(slices.Sorted(maps.Keys(d))) {
		size, dayCount = size+len(d[day]), dayCount+1
		if dayCount > maxTrafficDayCount || size > maxTrafficSize {
			delete(d, day)
		}
	}
}

// CopyTrafficDays returns a copy that later commands do not change.
func (s *State) CopyTrafficDays() TrafficDays { return maps.Clone(s.persistent.Traffic.Days) }

// ListKeyUses returns the last use of the existing keys of tenant, or of all tenants if it is 0.
func (s *State) ListKeyUses(tenant catalog.TenantID) *controlapi.KeyUseList {
	list := new(controlapi.KeyUseList)
	for id, usedAt := range s.persistent.Traffic.KeyUses {
		if key := s.current.FindAccessKey(id); key != nil && (tenant == 0 || key.Tenant == tenant) {
			list.Keys = append(list.Keys, controlapi.KeyUse{ID: id, UsedAt: usedAt})
		}
	}
	return list
}

// mayContain reports whether report may have been counted.
func (l *trafficLedger) mayContain(report *controlapi.TrafficReport) bool {
	return report.Sequence <= cmp.Or(l.Sequences[report.Reporter], l.SequenceFloor)
}

// ReduceTrafficReport returns the part of report that changes s, or nil. It lowers each use to at most now, in Unix seconds.
func (s *State) ReduceTrafficReport(report *controlapi.TrafficReport, now int64) *controlapi.TrafficReport {
	reduced := *report
	reduced.Keys = nil
	for _, use := range report.Keys {
		if usedAt := min(use.UsedAt, now/60*60); usedAt > s.persistent.Traffic.KeyUses[use.ID] {
			reduced.Keys = append(reduced.Keys, controlapi.KeyUse{ID: use.ID, UsedAt: usedAt})
		}
	}
	if s.persistent.Traffic.mayContain(report) || len(reduced.Tenants)+len(reduced.Keys) == 0 {
		return nil
	}
	return &reduced
}

// CheckTrafficGate returns an error unless m permits rpc.GateTrafficAccounting.
func CheckTrafficGate(m *catalog.Map) error {
	if !m.ClusterVersion.Permits(rpc.GateTrafficAccounting) {
		return rpc.Errorf(rpc.CodeConflict, "traffic is counted from cluster_version=%d, but %d is active",
			rpc.GateTrafficAccounting, m.ClusterVersion)
	}
	return nil
}

// recordTraffic counts report at most once.
func (t *transaction) recordTraffic(report *controlapi.TrafficReport) error {
	ledger := &t.persistent.Traffic
	if err := CheckTrafficGate(t.current); err != nil || ledger.mayContain(report) {
		return err
	}
	ledger.recordSequence(report)
	if ledger.Days[report.Day] == nil {
		maps.DeleteFunc(ledger.KeyUses, func(id string, _ int64) bool { return t.current.FindAccessKey(id) == nil })
	}
	totals := map[catalog.TenantID]controlapi.Traffic{}
	ledger.Days.addDay(totals, report.Day)
	for _, row := range report.Tenants {
		if t.current.FindTenant(row.Tenant) != nil {
			totals[row.Tenant] = totals[row.Tenant].Add(row.Traffic)
		}
	}
	// Marshalling into memory cannot fail.
	encoded, _ := sortTotals(totals).MarshalMsg(nil)
	setEntry(&ledger.Days, report.Day, slices.Clone(encoded))
	ledger.Days.dropOldestDays()
	for _, use := range report.Keys {
		if key := t.current.FindAccessKey(use.ID); key != nil && use.UsedAt > ledger.KeyUses[key.ID] {
			setEntry(&ledger.KeyUses, key.ID, use.UsedAt)
		}
	}
	return nil
}

// recordSequence forgets the reporters with the oldest report when there are too many.
func (l *trafficLedger) recordSequence(report *controlapi.TrafficReport) {
	setEntry(&l.Sequences, report.Reporter, report.Sequence)
	if len(l.Sequences) > maxReporterCount {
		l.SequenceFloor = max(l.SequenceFloor, slices.Min(slices.Collect(maps.Values(l.Sequences))))
		maps.DeleteFunc(l.Sequences, func(_ uint64, sequence int64) bool { return sequence <= l.SequenceFloor })
	}
}

// setEntry allocates a nil map.
func setEntry[Map ~map[Key]Value, Key comparable, Value any](entries *Map, key Key, value Value) {
	if *entries == nil {
		*entries = Map{}
	}
	(*entries)[key] = value
}
