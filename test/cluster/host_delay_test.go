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

type timeInterval struct{ start, end time.Time }

// measureHostStalls syncs the file at path until ctx ends. It returns the intervals in which syncsPerWrite consecutive syncs have
// waited for the disk and for a processor for at least register.MaxReordering.
func measureHostStalls(ctx context.Context, path string) (stalls []timeInterval, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var syncs []timeInterval
	for isRunning := true; isRunning && err == nil; {
		dueAt := time.Now().Add(hostSampleInterval)
		isRunning = sched.SleepContext(ctx, hostSampleInterval)
		_, err = file.WriteAt([]byte{1}, 0)
		err = errors.Join(err, file.Sync())
		syncs = append(syncs[max(0, len(syncs)+1-syncsPerWrite):], timeInterval{dueAt, time.Now()})
		var delay time.Duration
		for _, interval := range syncs {
			delay += max(interval.end.Sub(interval.start), 0)
		}
		if delay >= register.MaxReordering {
			stalls = append(stalls, timeInterval{syncs[0].start, time.Now()})
		}
	}
	return stalls, err
}

// isOvertakenDuringStall reports whether err is the refusal of an overtaken write, and the host has stalled during that request.
func isOvertakenDuringStall(request timeInterval, err error, stalls []timeInterval) bool {
	return strings.Contains(err.Error(), slowDownKind) && strings.Contains(err.Error(), overtakenMessage) &&
		slices.ContainsFunc(stalls, func(stall timeInterval) bool {
			return stall.start.Before(request.end) && request.start.Before(stall.end)
		})
}

// runGenerator also returns the number of errors through live gateways that no stall of the host explains.
func (h *harness) runGenerator(ctx context.Context) (report *bench.Report, unexpectedCount int64, err error) {
	probeContext, stopProbe := context.WithCancel(h.t.Context())
	path, probeErrors := filepath.Join(h.t.TempDir(), "probe"), make(chan error)
	var stalls []timeInterval
	go func() {
		var err error
		stalls, err = measureHostStalls(probeContext, path)
		probeErrors <- err
	}()
	var requests []timeInterval
	var requestErrors []error
	h.generator.ObserveLiveError = func(start, end time.Time, err error) {
		requests, requestErrors = append(requests, timeInterval{start, end}), append(requestErrors, err)
	}
	report, err = h.generator.Run(ctx)
	stopProbe()
	err = errors.Join(err, <-probeErrors)
	unexpectedCount = report.Total.LiveErrorCount
	for index, request := range requests {
		if isOvertakenDuringStall(request, requestErrors[index], stalls) {
			h.t.Logf("accepted during a stall of the host: %v", requestErrors[index])
			unexpectedCount--
		}
	}
	return report, unexpectedCount, err
}

func TestHostStallExplainsOnlyOvertakenWritesDuringIt(t *testing.T) {
	stalls := []timeInterval{{time.Unix(10, 0), time.Unix(12, 0)}}
	for _, testCase := range []struct {
		kind, message          string
		startSecond, endSecond int64
		expected               bool
	}{
		{slowDownKind, overtakenMessage, 9, 20, true},
		{slowDownKind, overtakenMessage, 11, 20, true},
		{slowDownKind, overtakenMessage, 1, 9, false},
		{slowDownKind, overtakenMessage, 13, 20, false},
		{slowDownKind, "the queue is full", 9, 20, false},
		{"503 ServiceUnavailable", overtakenMessage, 9, 20, false},
	} {
		request := timeInterval{time.Unix(testCase.startSecond, 0), time.Unix(testCase.endSecond, 0)}
		if isAccepted := isOvertakenDuringStall(request, errors.New(testCase.kind+": "+testCase.message), stalls); isAccepted != testCase.expected {
			t.Errorf("is_accepted=%t, expected %+v", isAccepted, testCase)
		}
	}
}
