package scenario

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/tools/scenario/history"
)

// Event is one line of a timeline.
type Event struct {
	Seconds float64 `json:"seconds"`
	Message string  `json:"message"`
}

// Report is the result of a scenario.
type Report struct {
	Scenario       string             `json:"scenario"`
	NodeCount      int                `json:"nodes,omitempty"`
	PartitionCount int                `json:"partitions,omitempty"`
	Seed           uint64             `json:"seed"`
	HasPassed      bool               `json:"passed"`
	Timeline       []Event            `json:"timeline"`
	Counts         map[string]int64   `json:"counts"`
	Violations     history.Violations `json:"violations"`
	Error          string             `json:"error,omitempty"`

	mutex     sync.Mutex
	startedAt time.Time
	progress  io.Writer
}

func newReport(name string, seed uint64, progress io.Writer) *Report {
	return &Report{
		Scenario: name, Seed: seed, Counts: map[string]int64{}, Violations: history.Violations{}, startedAt: time.Now(), progress: progress,
	}
}

func (r *Report) logEvent(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event := Event{float64(time.Since(r.startedAt).Milliseconds()) / 1000, fmt.Sprintf(format, arguments...)}
	r.Timeline = append(r.Timeline, event)
	fmt.Fprintf(r.progress, "%7.1f s  %s\n", event.Seconds, event.Message)
}

func (r *Report) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Counts[name] += int64(count)
}

func (r *Report) addViolation(kind, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Violations.AddExample(kind, detail)
}

func (r *Report) checkViolations() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.Violations) > 0 {
		return fmt.Errorf("found violations=%v", slices.Sorted(maps.Keys(r.Violations)))
	}
	return nil
}

// setVerdict returns err, or else an error for the violations.
func (r *Report) setVerdict(err error) error {
	if err == nil {
		err = r.checkViolations()
	}
	r.HasPassed = err == nil
	if err != nil {
		r.Error = err.Error()
	}
	return err
}

// WriteSummary writes the counts as tab-separated cells, the violations and the verdict.
func (r *Report) WriteSummary(writer io.Writer) {
	fmt.Fprintln(writer)
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(writer, "%s\t%d\n", name, r.Counts[name])
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(writer, "\nVIOLATION %s, count=%d\n", kind, r.Violations[kind].Count)
		for _, example := range r.Violations[kind].Examples {
			fmt.Fprintf(writer, "  %s\n", example)
		}
	}
	verdict := "FAIL"
	if r.HasPassed {
		verdict = "PASS"
	}
	fmt.Fprintf(writer, "\n%s %s, seed %d\n", verdict, r.Scenario, r.Seed)
}
