package scenario

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/tools/scenario/history"
)

// RecordHistory sends load to a running cluster for duration and checks it. All faults must have healed by
// the end of duration. historyPath may be empty. The Report is never nil.
func RecordHistory(
	ctx context.Context, options history.Options, duration time.Duration, historyPath string, progress io.Writer,
) (*Report, error) {
	report := newReport("history", options.Seed, progress)
	return report, report.setVerdict(report.runUnderLoad(ctx, options, historyPath, func() error {
		sched.SleepContext(ctx, duration)
		return ctx.Err()
	}))
}

// runUnderLoad records client operations while injectFaults runs, and checks them unless it fails.
func (r *Report) runUnderLoad(ctx context.Context, options history.Options, historyPath string, injectFaults func() error) error {
	recorder, err := history.NewRecorder(ctx, options)
	if err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		recorder.SendLoad(loadContext)
	}()
	r.logEvent("%d clients send up to %d operations/s through %d gateways", options.ClientCount, options.Rate, len(options.Gateways))
	err = injectFaults()
	healedAt := time.Now()
	stopLoad()
	<-stopped
	if err == nil {
		var result *history.Result
		result, err = recorder.CheckHistory(ctx, healedAt)
		maps.Copy(r.Counts, result.Counts)
		maps.Copy(r.Violations, result.Violations)
		err = errors.Join(err, r.checkViolations())
		r.logEvent("checked %d answered operations on %d keys, and the listings", result.Counts["operations_answered"],
			result.Counts["history_keys"])
	}
	if historyPath != "" {
		err = errors.Join(err, recorder.SaveHistory(historyPath))
	}
	return err
}
