package daemon

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringstore/internal/domain/jobs"
	"ringstore/internal/transport/rpc"
)

// statusTable holds the status of every job of a daemon.
type statusTable struct {
	mutex sync.Mutex
	jobs  []jobs.JobStatus
}

func (t *statusTable) listJobs() []jobs.JobStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.jobs)
}

// passRecorder records the passes of one job in the statusTable, the metrics and the log.
type passRecorder struct {
	daemon           *Daemon
	index            int
	logger           *slog.Logger
	passes, failures prometheus.Counter
	warnAfter        time.Time
}

func (d *Daemon) newPassRecorder(role, job string) *passRecorder {
	d.statuses.mutex.Lock()
	defer d.statuses.mutex.Unlock()
	d.statuses.jobs = append(d.statuses.jobs, jobs.JobStatus{Role: role, Job: job})
	return &passRecorder{
		daemon: d, index: len(d.statuses.jobs) - 1, logger: d.options.Logger.With("role", role, "job", job),
		passes: passCounter.WithLabelValues(role, job), failures: failedPassCounter.WithLabelValues(role, job),
	}
}

func (r *passRecorder) editStatus(edit func(status *jobs.JobStatus)) {
	r.daemon.statuses.mutex.Lock()
	defer r.daemon.statuses.mutex.Unlock()
	edit(&r.daemon.statuses.jobs[r.index])
}

func (r *passRecorder) recordPass(err error) {
	environment, message := r.daemon.environment, ""
	r.passes.Inc()
	if err != nil {
		r.failures.Inc()
		message = err.Error()
		// These codes are races with a change of ballot or placement, or a wait for a checkpoint.
		code := rpc.GetCode(err)
		if now := environment.Runtime.Now(); now.After(r.warnAfter) && code != rpc.CodeConflict && code != rpc.CodeStaleMap {
			r.warnAfter = now.Add(warningInterval)
			r.logger.Warn("pass failed and will be repeated", "error", err)
		} else {
			r.logger.Debug("pass failed and will be repeated", "error", err)
		}
	}
	endedAt := environment.Maps.ReferenceTime().UnixMilli()
	r.editStatus(func(status *jobs.JobStatus) {
		status.LastPassAt, status.PassCount, status.LastError = endedAt, status.PassCount+1, message
	})
}
