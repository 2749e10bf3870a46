// Package metering counts the traffic of each tenant and the last use of each access key in a gateway, and reports them to the controllers.
package metering

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

const (
	// ReportInterval bounds what a crash loses while the controllers have a leader.
	ReportInterval = time.Minute
	// CallTimeout is the timeout for the controllers' client of a Meter. It delays a shutdown at most twice.
	CallTimeout = 2 * time.Second

	shardCount = 16
	// maxReportLength bounds the tenants, and the keys, of one report.
	maxReportLength = 16384
)

// Meter is safe for concurrent use. Its size is bounded by the tenants and keys of the catalog, however long the controllers are down.
type Meter struct {
	shards [shardCount]shard

	// The fields below belong to runReports.
	maps       catalog.Source
	sendReport func(*controlapi.TrafficReport) error
	reporter   uint64
	sequence   int64
	// pending holds the reports of one collection that are not acknowledged.
	pending []*controlapi.TrafficReport
}

type counts struct {
	tenants map[catalog.TenantID]controlapi.Traffic
	// keys holds the controlapi.KeyUse.UsedAt of each access key.
	keys map[string]int64
}

func makeCounts() counts {
	return counts{map[catalog.TenantID]controlapi.Traffic{}, map[string]int64{}}
}

type shard struct {
	mutex sync.Mutex
	counts
	// The padding gives each shard its own cache line.
	_ [64]byte
}

// NewMeter returns a Meter that calls sendReport.
func NewMeter(source catalog.Source, sendReport func(*controlapi.TrafficReport) error) *Meter {
	m := &Meter{maps: source, sendReport: sendReport, reporter: rand.Uint64()}
	for index := range m.shards {
		m.shards[index].counts = makeCounts()
	}
	return m
}

// RecordRequest adds traffic to payer unless that is 0, and records a use of accessKeyID unless that is empty.
func (m *Meter) RecordRequest(payer catalog.TenantID, traffic controlapi.Traffic, accessKeyID string, startedAt time.Time) {
	s := &m.shards[rand.Uint32()%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if payer != 0 {
		s.tenants[payer] = s.tenants[payer].Add(traffic)
	}
	if usedAt := startedAt.Unix() / 60 * 60; accessKeyID != "" && usedAt > s.keys[accessKeyID] {
		s.keys[accessKeyID] = usedAt
	}
}

// Start reports every ReportInterval. stop returns after a last report.
func (m *Meter) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { m.runReports(ctx) })
	return func() {
		cancel()
		task.Wait()
	}
}

func (m *Meter) runReports(ctx context.Context) {
	// The random phase spreads the reports of gateways that start together.
	for delay := ReportInterval - rand.N(ReportInterval/2); sched.SleepContext(ctx, delay); delay = ReportInterval {
		if err := m.flushCounts(); err != nil {
			slog.Warn("the report of the tenants' traffic is postponed", "error", err)
		}
	}
	if err := m.flushCounts(); err != nil {
		slog.Warn("the tenants' traffic since the last report may be lost", "error", err)
	}
}

// flushCounts leaves the counts in the shards until the earlier reports are acknowledged.
func (m *Meter) flushCounts() error {
	if err := m.sendPending(); err != nil {
		return err
	}
	m.enqueueReports(m.takeCounts())
	return m.sendPending()
}

func (m *Meter) sendPending() error {
	for ; len(m.pending) > 0; m.pending = m.pending[1:] {
		if err := m.sendReport(m.pending[0]); err != nil {
			return err
		}
	}
	m.pending = nil
	return nil
}

func (m *Meter) takeCounts() counts {
	total := makeCounts()
	for index := range m.shards {
		s, taken := &m.shards[index], makeCounts()
		s.mutex.Lock()
		s.counts, taken = taken, s.counts
		s.mutex.Unlock()
		for tenant, traffic := range taken.tenants {
			total.tenants[tenant] = total.tenants[tenant].Add(traffic)
		}
		for id, usedAt := range taken.keys {
			total.keys[id] = max(total.keys[id], usedAt)
		}
	}
	return total
}

// enqueueReports empties taken.
func (m *Meter) enqueueReports(taken counts) {
	for now := m.maps.ReferenceTime(); len(taken.tenants)+len(taken.keys) > 0; {
		m.sequence = max(m.sequence+1, now.UnixMilli())
		report := &controlapi.TrafficReport{Reporter: m.reporter, Sequence: m.sequence, Day: controlapi.GetDay(now)}
		maps.DeleteFunc(taken.tenants, func(tenant catalog.TenantID, traffic controlapi.Traffic) bool {
			if len(report.Tenants) == maxReportLength {
				return false
			}
			report.Tenants = append(report.Tenants, controlapi.TenantTraffic{Tenant: tenant, Traffic: traffic})
			return true
		})
		maps.DeleteFunc(taken.keys, func(id string, usedAt int64) bool {
			if len(report.Keys) == maxReportLength {
				return false
			}
			report.Keys = append(report.Keys, controlapi.KeyUse{ID: id, UsedAt: usedAt})
			return true
		})
		m.pending = append(m.pending, report)
	}
}
