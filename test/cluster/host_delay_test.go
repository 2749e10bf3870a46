package cluster_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/register"
	"ringstore/internal/tools/bench"
)

const (
	hostSampleInterval = 20 * time.Millisecond
	// syncsPerWrite is the number of consecutive syncs for which a write can wait.
	syncsPerWrite = 3

	slowDownKind     = "503 SlowDown"
	overtakenMessage = "a later request has since changed its key"
)

// measureHostDelay syncs the file at path until ctx ends. It returns the longest time that syncsPerWrite consecutive syncs have
// waited for the disk and for a processor.
func measureHostDelay(ctx context.Context, path string) (maxDelay time.Duration, err error) {
	file, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var delays [syncsPerWrite]time.Duration
	for index, isRunning := 0, true; isRunning && err == nil; index++ {
		dueAt := time.Now().Add(hostSampleInterval)
		isRunning = sched.SleepContext(ctx, hostSampleInterval)
		_, err = file.WriteAt([]byte{byte(index)}, 0)
		err = errors.Join(err, file.Sync())
		delays[index%syncsPerWrite] = max(time.Since(dueAt), 0)
		var total time.Duration
		for _, delay := range delays {
			total += delay
		}
		maxDelay = max(maxDelay, total)
	}
	return maxDelay, err
}

// countUnexpectedErrors omits the refusals of overtaken writes if hostDelay alone suffices to cause them.
func countUnexpectedErrors(report *bench.Report, hostDelay time.Duration) int64 {
	refusals := report.LiveErrors[slowDownKind]
	hasOtherCause := slices.ContainsFunc(refusals.Examples, func(example string) bool { return !strings.Contains(example, overtakenMessage) })
	if hostDelay < register.MaxReordering || hasOtherCause {
		return report.Total.LiveErrorCount
	}
	return report.Total.LiveErrorCount - refusals.Count
}

// runGenerator also returns the number of errors through live gateways that no delay by the host explains.
func (h *harness) runGenerator(ctx context.Context) (report *bench.Report, unexpectedCount int64, err error) {
	probeContext, stopProbe := context.WithCancel(h.t.Context())
	path, probeErrors := filepath.Join(h.t.TempDir(), "probe"), make(chan error)
	var hostDelay time.Duration
	go func() {
		var err error
		hostDelay, err = measureHostDelay(probeContext, path)
		probeErrors <- err
	}()
	report, err = h.generator.Run(ctx)
	stopProbe()
	err = errors.Join(err, <-probeErrors)
	if report.Total.LiveErrorCount > 0 {
		h.t.Logf("live_error_count=%d host_delay=%v", report.Total.LiveErrorCount, hostDelay)
	}
	return report, countUnexpectedErrors(report, hostDelay), err
}

func TestHostDelayExplainsOnlyOvertakenWrites(t *testing.T) {
	for _, testCase := range []struct {
		kind, example string
		hostDelay     time.Duration
		expectedCount int64
	}{
		{slowDownKind, overtakenMessage, register.MaxReordering, 0},
		{slowDownKind, overtakenMessage, register.MaxReordering - 1, 1},
		{slowDownKind, "the queue is full", time.Hour, 1},
		{"503 ServiceUnavailable", overtakenMessage, time.Hour, 1},
	} {
		report := &bench.Report{LiveErrors: bench.Failures{testCase.kind: {Count: 1, Examples: []string{testCase.example}}}}
		report.Total.LiveErrorCount = 1
		if count := countUnexpectedErrors(report, testCase.hostDelay); count != testCase.expectedCount {
			t.Errorf("unexpected_count=%d, expected %+v", count, testCase)
		}
	}
}
