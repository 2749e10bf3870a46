package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	reportFormatVersion = 1
	maxExampleCount     = 3
	maxFailureKindCount = 64
	maxSmallObjectBytes = 64 << 10
	// maxMergeOffset bounds the timeline of a merged report.
	maxMergeOffset = 24 * time.Hour
)

// Report is the result of one phase of one Generator, or of several generators after MergeReports.
type Report struct {
	FormatVersion   int       `json:"format_version"`
	Workload        string    `json:"workload"`
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_s"`
	ConnectionCount int       `json:"connections"`
	// OfferedRate is 0 in a closed loop.
	OfferedRate float64 `json:"offered_rate"`
	// UnsentCount is the number of operations of an open loop that were due and never started.
	UnsentCount int64 `json:"unsent"`
	// StartDelay is the part of the latency in which operations waited for a connection or a timer.
	StartDelay Latency `json:"start_delay"`
	// NoOpProbe is the latency of `GET /-/live` beside the load. It is zero without a sample.
	NoOpProbe Latency `json:"no_op_probe,omitzero"`

	Total      Statistics            `json:"total"`
	Operations []OperationStatistics `json:"operations"`
	// SmallOperations repeats the successes of Operations without those on objects above 64 KiB. It is empty if there were none of those.
	SmallOperations []OperationStatistics `json:"small_operations,omitempty"`

	WrongAnswers       Failures `json:"wrong_answers"`
	LiveErrors         Failures `json:"live_errors"`
	DeadEndpointErrors Failures `json:"dead_endpoint_errors"`
	StaleListingCount  int64    `json:"stale_listings"`

	ServerCPU    CPUUsage `json:"server_cpu"`
	GeneratorCPU CPUUsage `json:"generator_cpu"`
	// Timeline has one entry per wall-clock second. An operation counts in the second in which it ends.
	Timeline []SecondStatistics `json:"timeline"`
	// Verification is the result of reading every key after the run, if that was requested.
	Verification *Report `json:"verification,omitempty"`
}

// Statistics describes a set of operations. Rates and Latency cover the verified successes only.
type Statistics struct {
	SuccessCount int64 `json:"successes"`
	// NotFoundCount is the number of successes that correctly found no object.
	NotFoundCount          int64   `json:"not_found"`
	LiveErrorCount         int64   `json:"live_errors"`
	DeadEndpointErrorCount int64   `json:"dead_endpoint_errors"`
	WrongAnswerCount       int64   `json:"wrong_answers"`
	ByteCount              int64   `json:"bytes"`
	OperationsPerSecond    float64 `json:"ops_per_s"`
	MebibytesPerSecond     float64 `json:"mib_per_s"`
	Latency
	LiveErrorLatency Latency `json:"live_error_latency,omitzero"`
}

// OperationStatistics describes one operation on one policy.
type OperationStatistics struct {
	Operation string `json:"operation"`
	Policy    string `json:"policy"`
	Statistics
}

// SecondStatistics describes the operations that ended in one second.
type SecondStatistics struct {
	UnixTime int64 `json:"unix_time"`
	Statistics
}

// CPUUsage is user plus system time, in total and per success.
type CPUUsage struct {
	Seconds                  float64 `json:"seconds"`
	MicrosecondsPerOperation float64 `json:"us_per_op"`
}

// Failures is indexed by kind, such as "503 SlowDown", "timeout" or "stale_read".
type Failures map[string]Failure

// Failure counts one kind of failure and describes a few occurrences.
type Failure struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

func (f Failures) addFailure(kind string, added Failure) {
	if _, ok := f[kind]; !ok && len(f) >= maxFailureKindCount {
		kind = "other"
	}
	total := f[kind]
	total.Count += added.Count
	total.Examples = append(total.Examples, added.Examples[:min(len(added.Examples), maxExampleCount-len(total.Examples))]...)
	f[kind] = total
}

func (f Failures) addFailures(other Failures) {
	for kind, failure := range other {
		f.addFailure(kind, failure)
	}
}

func newReport(workload string, start time.Time) *Report {
	return &Report{
		FormatVersion: reportFormatVersion, Workload: workload, StartTime: start,
		WrongAnswers: Failures{}, LiveErrors: Failures{}, DeadEndpointErrors: Failures{},
	}
}

func (r *Report) ensureSecond(unixTime int64) *Statistics {
	index := int(max(0, unixTime-r.StartTime.Unix()))
	for len(r.Timeline) <= index {
		r.Timeline = append(r.Timeline, SecondStatistics{UnixTime: r.StartTime.Unix() + int64(len(r.Timeline))})
	}
	return &r.Timeline[index].Statistics
}

// computeSummaries derives the rates and percentiles from the counts and histograms.
func (r *Report) computeSummaries() {
	r.StartDelay.computePercentiles()
	r.NoOpProbe.computePercentiles()
	r.Total.computeSummary(r.DurationSeconds)
	for _, rows := range [][]OperationStatistics{r.Operations, r.SmallOperations} {
		for index := range rows {
			rows[index].computeSummary(r.DurationSeconds)
		}
	}
	for index := range r.Timeline {
		r.Timeline[index].computeSummary(1)
	}
	for _, usage := range []*CPUUsage{&r.ServerCPU, &r.GeneratorCPU} {
		usage.MicrosecondsPerOperation = usage.Seconds * 1e6 / float64(max(1, r.Total.SuccessCount))
	}
}

func (s *Statistics) computeSummary(durationSeconds float64) {
	if durationSeconds > 0 {
		s.OperationsPerSecond, s.MebibytesPerSecond = float64(s.SuccessCount)/durationSeconds, float64(s.ByteCount)/(1<<20)/durationSeconds
	}
	s.computePercentiles()
	s.LiveErrorLatency.computePercentiles()
}

func (s *Statistics) addStatistics(other Statistics) {
	s.SuccessCount += other.SuccessCount
	s.NotFoundCount += other.NotFoundCount
	s.LiveErrorCount += other.LiveErrorCount
	s.DeadEndpointErrorCount += other.DeadEndpointErrorCount
	s.WrongAnswerCount += other.WrongAnswerCount
	s.ByteCount += other.ByteCount
	s.addLatency(other.Latency)
	s.LiveErrorLatency.addLatency(other.LiveErrorLatency)
}

// checkAnswers returns an error that wraps ErrWrongAnswer if any answer was wrong.
func (r *Report) checkAnswers() error {
	if kinds := slices.Sorted(maps.Keys(r.WrongAnswers)); len(kinds) > 0 {
		return fmt.Errorf("%w: count=%d kinds=%v examples=%q", ErrWrongAnswer, r.Total.WrongAnswerCount, kinds, r.WrongAnswers[kinds[0]].Examples)
	}
	if r.Verification != nil {
		return r.Verification.checkAnswers()
	}
	return nil
}

// MergeReports combines the reports of concurrent generators. The duration extends from the first
// start to the last end. CPU times are added, so each server process must be measured only once.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 || slices.Contains(reports, nil) {
		return nil, errors.New("merge reports: a report is missing")
	}
	first := slices.MinFunc(reports, func(a, b *Report) int { return a.StartTime.Compare(b.StartTime) })
	merged := newReport(first.Workload, first.StartTime)
	var verifications []*Report
	for _, report := range reports {
		if report.FormatVersion != reportFormatVersion {
			return nil, fmt.Errorf("merge reports: format_version=%d, expected %d", report.FormatVersion, reportFormatVersion)
		}
		if report.StartTime.Sub(first.StartTime) > maxMergeOffset {
			return nil, fmt.Errorf("merge reports: start_time=%v is more than %v after %v", report.StartTime, maxMergeOffset, first.StartTime)
		}
		merged.addReport(report)
		if report.Verification != nil {
			verifications = append(verifications, report.Verification)
		}
	}
	merged.computeSummaries()
	var err error
	if len(verifications) > 0 {
		merged.Verification, err = MergeReports(verifications)
	}
	return merged, err
}

func addRows(rows, addedRows []OperationStatistics) []OperationStatistics {
	for _, added := range addedRows {
		index := slices.IndexFunc(rows, func(row OperationStatistics) bool {
			return row.Operation == added.Operation && row.Policy == added.Policy
		})
		if index < 0 {
			index = len(rows)
			rows = append(rows, OperationStatistics{Operation: added.Operation, Policy: added.Policy})
		}
		rows[index].addStatistics(added.Statistics)
	}
	return rows
}

func (r *Report) addReport(other *Report) {
	r.DurationSeconds = max(r.DurationSeconds, other.StartTime.Sub(r.StartTime).Seconds()+other.DurationSeconds)
	r.ConnectionCount += other.ConnectionCount
	r.OfferedRate += other.OfferedRate
	r.UnsentCount += other.UnsentCount
	r.StaleListingCount += other.StaleListingCount
	r.ServerCPU.Seconds += other.ServerCPU.Seconds
	r.GeneratorCPU.Seconds += other.GeneratorCPU.Seconds
	r.StartDelay.addLatency(other.StartDelay)
	r.NoOpProbe.addLatency(other.NoOpProbe)
	r.Total.addStatistics(other.Total)
	r.WrongAnswers.addFailures(other.WrongAnswers)
	r.LiveErrors.addFailures(other.LiveErrors)
	r.DeadEndpointErrors.addFailures(other.DeadEndpointErrors)
	r.Operations, r.SmallOperations = addRows(r.Operations, other.Operations), addRows(r.SmallOperations, other.SmallOperations)
	for index, second := range other.Timeline {
		r.ensureSecond(other.StartTime.Unix() + int64(index)).addStatistics(second.Statistics)
	}
}
