package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const statisticsColumns = "successes\tnot found\tops/s\tMiB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tlive errors\tdead errors\twrong\t"

// String formats the report for a terminal, without its timeline.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "workload %s: %.1f s, %d connections\n", r.Workload, r.DurationSeconds, r.ConnectionCount)
	table := newTable(&text, "operation\tpolicy")
	for _, row := range r.Operations {
		row.writeRow(table, row.Operation+"\t"+row.Policy)
	}
	r.Total.writeRow(table, "total\t")
	for _, row := range r.SmallOperations {
		row.writeRow(table, "small "+row.Operation+"\t"+row.Policy)
	}
	table.Flush()
	if r.OfferedRate > 0 {
		fmt.Fprintf(&text, "open loop: %.0f ops/s offered, %d unsent, start delay p50 %.2f ms, p99 %.2f ms\n",
			r.OfferedRate, r.UnsentCount, r.StartDelay.P50Milliseconds, r.StartDelay.P99Milliseconds)
	}
	if r.NoOpProbe.Histogram != nil {
		fmt.Fprintf(&text, "no-op probe: p50 %.2f ms, p99 %.2f ms\n", r.NoOpProbe.P50Milliseconds, r.NoOpProbe.P99Milliseconds)
	}
	r.ServerCPU.writeLine(&text, "server", r.DurationSeconds)
	r.GeneratorCPU.writeLine(&text, "generator", r.DurationSeconds)
	if r.StaleListingCount > 0 {
		fmt.Fprintf(&text, "stale listings: %d\n", r.StaleListingCount)
	}
	if latency := r.Total.LiveErrorLatency; r.Total.LiveErrorCount > 0 {
		fmt.Fprintf(&text, "latency of live errors: p50 %.2f ms, p99 %.2f ms\n", latency.P50Milliseconds, latency.P99Milliseconds)
	}
	r.DeadEndpointErrors.writeLines(&text, "error of a dead endpoint")
	r.LiveErrors.writeLines(&text, "error through a live endpoint")
	r.WrongAnswers.writeLines(&text, "WRONG ANSWER")
	if r.Verification != nil {
		fmt.Fprintf(&text, "\n%v", r.Verification)
	}
	return text.String()
}

// FormatTimeline returns a table with one row per second.
func (r *Report) FormatTimeline() string {
	var text strings.Builder
	table := newTable(&text, "UTC")
	for _, second := range r.Timeline {
		second.writeRow(table, time.Unix(second.UnixTime, 0).UTC().Format(time.TimeOnly))
	}
	table.Flush()
	return text.String()
}

func newTable(output io.Writer, labelColumns string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s\t%s\n", labelColumns, statisticsColumns)
	return table
}

func (s *Statistics) writeRow(table io.Writer, label string) {
	fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t\n", label, s.SuccessCount, s.NotFoundCount,
		s.OperationsPerSecond, s.MebibytesPerSecond, s.P50Milliseconds, s.P99Milliseconds, s.P999Milliseconds, s.MaxMilliseconds,
		s.LiveErrorCount, s.DeadEndpointErrorCount, s.WrongAnswerCount)
}

func (u CPUUsage) writeLine(output io.Writer, label string, durationSeconds float64) {
	if u.Seconds > 0 && durationSeconds > 0 {
		fmt.Fprintf(output, "%s CPU: %.1f µs per operation, %.1f cores\n", label, u.MicrosecondsPerOperation, u.Seconds/durationSeconds)
	}
}

func (f Failures) writeLines(output io.Writer, label string) {
	for _, kind := range slices.Sorted(maps.Keys(f)) {
		fmt.Fprintf(output, "%s: %s, count %d\n", label, kind, f[kind].Count)
		for _, example := range f[kind].Examples {
			fmt.Fprintf(output, "    %s\n", example)
		}
	}
}
