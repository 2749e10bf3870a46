package daemon

import (
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/candidates"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/scrub"
	"ringstore/internal/domain/usage"
)

const (
	minPollInterval = 200 * time.Millisecond
	// busyPollInterval applies for busyDuration after a job was due.
	busyPollInterval = time.Second
	busyDuration     = 10 * time.Second
	// A job that has waited for the budget for maxLateness without catching up has the highest urgency.
	maxLateness = 30 * time.Minute
	// A job pays in parts of maxPayment, so that it waits for its own cost, and the jobs of one class alternate.
	maxPayment = 10 * time.Millisecond
)

// nodeJobs holds the jobs that each role makes its node run.
var nodeJobs = map[string][]jobs.Name{
	config.RoleReplicator: {
		candidates.JobRetirements, removal.JobGarbage, removal.JobSurplusReplicas, removal.JobSweep, removal.JobTrash,
		removal.JobRecords, removal.JobParts, removal.JobCleanup, usage.Job, removal.JobLog,
	},
	config.RoleReconstructor: {removal.JobSurplusFragments, removal.JobAnchors, removal.JobAnchorSweep},
	config.RoleAuditor:       {scrub.Job},
	config.RoleExpirer:       {removal.JobExpiry, removal.JobTransition},
	config.RolePurger:        {removal.JobPurge, removal.JobFinishedBuckets},
}

// jobRunner drives the nodeJobs. The node holds their progress, so a kill loses none.
type jobRunner struct {
	*Daemon
	node jobs.Client
	jobs []*nodeJob
}

type nodeJob struct {
	*passRecorder
	name      jobs.Name
	isRunning atomic.Bool
	// lateness is the time that the job has waited for the budget since it was last idle. It belongs to the running task.
	lateness time.Duration
}

func newJobRunner(d *Daemon) *jobRunner {
	r := &jobRunner{Daemon: d, node: jobs.Client{Environment: d.environment, Node: d.options.Node}}
	for _, role := range d.options.Roles {
		for _, name := range nodeJobs[role] {
			r.jobs = append(r.jobs, &nodeJob{passRecorder: d.newPassRecorder(role, string(name)), name: name})
		}
	}
	return r
}

func (r *jobRunner) publishStatus() (due []jobs.Name, err error) {
	return r.node.Poll(&jobs.DaemonStatus{
		Epoch: r.environment.Maps.Current().Epoch, LeaseToken: r.leases.token.Load(), Jobs: r.statuses.listJobs(),
	})
}

// pollNode starts a task for each job that has work. While none has, its polls are the only requests.
func (r *jobRunner) pollNode() {
	runtime := r.environment.Runtime
	for busyUntil := runtime.Now(); !r.stopped.IsSet(); {
		due, err := r.publishStatus()
		if err != nil {
			r.options.Logger.Debug("the poll of the node failed and will be repeated", "error", err)
		}
		for _, j := range r.jobs {
			if slices.Contains(due, j.name) && !j.isRunning.Swap(true) {
				busyUntil = runtime.Now().Add(busyDuration)
				runtime.Go(func() { r.runUntilIdle(j) })
			}
		}
		interval := idlePollInterval
		if runtime.Now().Before(busyUntil) {
			interval = busyPollInterval
		}
		r.waitForInterval(max(min(interval, r.environment.Maps.Current().Settings.CheckpointInterval/2), minPollInterval))
	}
}

func (r *jobRunner) runUntilIdle(j *nodeJob) {
	defer j.isRunning.Store(false)
	for !r.stopped.IsSet() {
		step, err := r.runStep(j)
		if err == nil && step.IsIdle {
			j.lateness = 0
			return
		}
		j.recordPass(err)
		if err != nil {
			return
		}
		r.payForStep(j, step.Cost)
	}
}

// payForStep follows a step, so the node holds no lock or permit for it, and the next plan begins with a recent ring epoch.
func (r *jobRunner) payForStep(j *nodeJob, cost int) {
	runtime, step, remaining := r.environment.Runtime, budget.Step{Class: j.name.SelectClass()}, jobs.EstimateCPUTime(cost)
	if j.name == scrub.Job || j.name == removal.JobTransition {
		// Their cost is mostly that of stored bytes. The node charges the transfers of a transition while it runs.
		step.IsTransfer, remaining = true, time.Duration(cost)*budget.ByteCost/2
	}
	for ; remaining > 0 && !r.stopped.IsSet(); remaining -= maxPayment {
		startedAt := runtime.Now()
		step.Cost, step.Urgency = min(remaining, maxPayment), min(float64(j.lateness)/float64(maxLateness), 1)
		r.budget.WaitForStep(step)
		j.lateness += max(runtime.Now().Sub(startedAt), 0)
	}
	r.throttle.WaitForBytes(cost)
}

func (r *jobRunner) runStep(j *nodeJob) (*jobs.StepResult, error) {
	if !removal.IsRemovalJob(j.name) {
		return r.node.RunStep(j.name)
	}
	m := r.environment.Maps.Current()
	plan, err := removal.Client(r.node).Plan(j.name)
	if err != nil {
		return nil, err
	}
	if plan.CountCandidates() == 0 {
		return &jobs.StepResult{Cost: plan.Cost, IsIdle: plan.IsIdle}, nil
	}
	result, err := r.requestRemovals(j, &removal.Request{Epoch: m.Epoch, Revision: m.Revision, Plan: *plan})
	if err != nil {
		return nil, err
	}
	return &jobs.StepResult{Cost: plan.Cost + result.Cost}, nil
}

// requestRemovals does not check the epoch or the lease again before it sends them. The process may be
// paused after any such check, so only the node's checks count.
func (r *jobRunner) requestRemovals(j *nodeJob, request *removal.Request) (result *removal.Result, err error) {
	if request.Lease, err = r.leases.getLease(); err != nil {
		return nil, err
	}
	if delay := r.options.RemovalDelay; delay > 0 {
		count := request.Plan.CountCandidates()
		j.editStatus(func(status *jobs.JobStatus) { status.PlannedCount = count })
		j.logger.Info("planned removals", "candidate_count", count, "ring_epoch", request.Epoch, "lease_token", request.Lease.Token,
			"delay", delay)
		r.waitWithLease(delay)
	}
	r.leases.renewDuring(func() { result, err = removal.Client(r.node).Remove(request) })
	j.editStatus(func(status *jobs.JobStatus) {
		status.PlannedCount = 0
		if err == nil {
			status.RemovedCount += uint64(result.RemovedCount)
		}
	})
	return result, err
}

// waitWithLease publishes the plan and keeps the lease live. The request that follows meets any failure.
func (r *jobRunner) waitWithLease(delay time.Duration) {
	runtime := r.environment.Runtime
	_, _ = r.publishStatus()
	for end := runtime.Now().Add(delay); runtime.Now().Before(end); {
		_, _ = r.leases.getLease()
		runtime.Sleep(min(end.Sub(runtime.Now()), controlapi.LeaseRenewalInterval))
	}
}
