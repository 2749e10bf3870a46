package bench

import (
	"errors"
	"sync"
	"time"
)

// sample is one finished operation.
type sample struct {
	operation operation
	policy    int
	start     time.Time
	// startDelay is the part of latency that passed before the operation began.
	latency, startDelay        time.Duration
	byteCount                  int64
	isNotFound, isStaleListing bool
	// isLarge means that the object is known to exceed maxSmallObjectBytes.
	isLarge bool
	err     error
}

// operationTable has the statistics of each operation and policy.
type operationTable [operationTypeCount][policyCount]Statistics

// recorder aggregates the samples of all workers into a Report.
type recorder struct {
	mutex                       sync.Mutex
	report                      *Report
	operations, smallOperations operationTable
	hasLargeObject              bool
	lastEnd                     time.Time
}

// newRecorder returns a recorder that ignores operations that end before start, unless they are wrong.
func newRecorder(workload string, start time.Time) *recorder {
	return &recorder{report: newReport(workload, start), lastEnd: start}
}

func (r *recorder) addSamples(samples []sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range samples {
		s := &samples[index]
		end := s.start.Add(s.latency)
		if end.Before(r.report.StartTime) && !errors.Is(s.err, ErrWrongAnswer) {
			continue
		}
		r.operations[s.operation][s.policy].addSample(s)
		if s.operation.isStep() {
			continue
		}
		if s.isLarge {
			r.hasLargeObject = true
		} else if s.err == nil {
			r.smallOperations[s.operation][s.policy].addSample(s)
		}
		if end.After(r.lastEnd) {
			r.lastEnd = end
		}
		r.report.Total.addSample(s)
		r.report.ensureSecond(end.Unix()).addSample(s)
		r.report.StartDelay.addDuration(s.startDelay)
		if s.isStaleListing {
			r.report.StaleListingCount++
		}
		if s.err != nil {
			r.addFailure(s.err, end)
		}
	}
}

func (r *recorder) addFailure(err error, end time.Time) {
	failures, kind := r.report.LiveErrors, "other"
	if wrong, ok := errors.AsType[*wrongAnswer](err); ok {
		failures, kind = r.report.WrongAnswers, wrong.kind
	} else if failure, ok := errors.AsType[*requestError](err); ok {
		kind = failure.kind
		if failure.isEndpointDead {
			failures = r.report.DeadEndpointErrors
		}
	}
	added := Failure{Count: 1}
	if len(failures[kind].Examples) < maxExampleCount {
		added.Examples = []string{end.UTC().Format("15:04:05.000 ") + err.Error()}
	}
	failures.addFailure(kind, added)
}

func (s *Statistics) addSample(finished *sample) {
	if finished.err == nil {
		s.SuccessCount++
		s.ByteCount += finished.byteCount
		if finished.isNotFound {
			s.NotFoundCount++
		}
		s.addDuration(finished.latency)
		return
	}
	switch failure, ok := errors.AsType[*requestError](finished.err); {
	case errors.Is(finished.err, ErrWrongAnswer):
		s.WrongAnswerCount++
	case ok && failure.isEndpointDead:
		s.DeadEndpointErrorCount++
	default:
		s.LiveErrorCount++
		s.LiveErrorLatency.addDuration(finished.latency)
	}
}

// finishReport requires that all workers have flushed their samples.
func (r *recorder) finishReport() *Report {
	r.report.DurationSeconds = r.lastEnd.Sub(r.report.StartTime).Seconds()
	r.report.Operations = r.operations.listRows()
	if r.hasLargeObject {
		r.report.SmallOperations = r.smallOperations.listRows()
	}
	return r.report
}

func (t *operationTable) listRows() (rows []OperationStatistics) {
	for kind := range t {
		for policy, statistics := range t[kind] {
			if statistics != (Statistics{}) {
				rows = append(rows, OperationStatistics{Operation: operationNames[kind], Policy: policyNames[policy], Statistics: statistics})
			}
		}
	}
	return rows
}
