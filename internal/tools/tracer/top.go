package tracer

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
)

// maxTopRowCount exceeds twice the devices of 240 nodes with 24 each.
const maxTopRowCount = 1 << 15

// TopOptions configures FollowTop.
type TopOptions struct {
	GroupBy  trace.Dimension
	Interval time.Duration
	// GetSortKey orders the rows, descending.
	GetSortKey func(*TopRow) float64
	RowLimit   int
}

// TopTable holds the rates and latencies of one interval.
type TopTable struct {
	EndedAt  time.Time    `json:"time"`
	Duration Milliseconds `json:"duration_ms"`
	Rows     []TopRow     `json:"rows"`
	// Total also covers the rows that are not listed.
	Total           TopRow   `json:"total"`
	IncompleteNodes []string `json:"incomplete_nodes"`
}

// TopRow describes S3 requests, or for a device its calls.
type TopRow struct {
	Name          string       `json:"name"`
	Count         uint64       `json:"count"`
	Rate          float64      `json:"per_s"`
	ErrorRate     float64      `json:"errors_per_s"`
	ByteRate      float64      `json:"bytes_per_s"`
	MedianLatency Milliseconds `json:"p50_ms"`
	TailLatency   Milliseconds `json:"p99_ms"`
}

// FollowTop passes a table to emit after each interval, and one for the rest when ctx ends. onStart runs once the nodes record.
func FollowTop(ctx context.Context, environment catalog.Environment, options TopOptions, onStart func(), emit func(*TopTable) error) error {
	startedAt := time.Now()
	p, err := startPoller(environment, trace.Subscription{GroupBy: options.GroupBy})
	if err != nil {
		return err
	}
	onStart()
	table, hasEmitted := trace.NewTable(maxTopRowCount), false
	for isRunning := true; isRunning; {
		isRunning = sched.SleepContext(ctx, min(trace.PollInterval, time.Until(startedAt.Add(options.Interval))))
		polledAt := time.Now()
		isDue := polledAt.Sub(startedAt) >= options.Interval
		if isRunning {
			p.sendPolls()
		} else {
			p.stop()
		}
		if isDue {
			p.waitForPolls(trace.PollInterval)
		}
		for _, batch := range p.takeBatches() {
			table.AddBatch(batch.Batch)
		}
		// The rates of a very short rest would mislead.
		if !isDue && (isRunning || hasEmitted && polledAt.Sub(startedAt) < options.Interval/2) {
			continue
		}
		result := makeTopTable(environment.Maps.Current(), table, options, polledAt.Sub(startedAt))
		result.EndedAt, result.IncompleteNodes = polledAt, p.takeIncompleteNodes()
		if err := emit(result); err != nil {
			p.stop()
			return err
		}
		table, startedAt, hasEmitted = trace.NewTable(maxTopRowCount), polledAt, true
	}
	return nil
}

func makeTopTable(m *catalog.Map, table *trace.Table, options TopOptions, duration time.Duration) *TopTable {
	rows, total := []TopRow{}, table.Remainder
	for _, row := range table.ListRows() {
		total.Add(&row)
		rows = append(rows, describeRow(getRowName(m, row.Name, options.GroupBy), &row, duration))
	}
	slices.SortStableFunc(rows, func(a, b TopRow) int { return cmp.Compare(options.GetSortKey(&b), options.GetSortKey(&a)) })
	return &TopTable{Duration: toMilliseconds(duration), Rows: rows[:min(len(rows), options.RowLimit)], Total: describeRow("(all)", &total, duration)}
}

func getRowName(m *catalog.Map, name string, groupBy trace.Dimension) string {
	id, _ := strconv.ParseUint(name, 10, 64) // Only devices and tenants have IDs.
	switch {
	case groupBy == trace.ByDevice:
		node, device := getDeviceNames(m, ring.DeviceID(id))
		return node + "/" + device
	case groupBy == trace.ByTenant:
		return getTenantName(m, catalog.TenantID(id))
	case strings.Trim(name, "/") == "":
		return "(no bucket)"
	}
	return name
}

func describeRow(name string, row *trace.Row, duration time.Duration) TopRow {
	count, seconds := row.Latencies.CountRequests(), duration.Seconds()
	return TopRow{
		Name: name, Count: count, Rate: float64(count) / seconds, ErrorRate: float64(row.ErrorCount) / seconds,
		ByteRate:      float64(row.ByteCount) / seconds,
		MedianLatency: Milliseconds(1000 * row.Latencies.EstimateQuantile(0.5)), TailLatency: Milliseconds(1000 * row.Latencies.EstimateQuantile(0.99)),
	}
}
