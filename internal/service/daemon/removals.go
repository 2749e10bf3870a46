package daemon

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
)

const (
	minPollInterval = 200 * time.Millisecond
	// busyPollInterval applies for busyDuration after a job was due.
	busyPollInterval = time.Second
	busyDuration     = 10 * time.Second
	// slowRateDivisor gives the jobs that read all stored data their share of Options.BytesPerSecond.
	slowRateDivisor = 4
)

// removalJobs holds the jobs of package fence that each role runs.
var removalJobs = map[string][]removal.Job{
	config.RoleReplicator: {
		removal.JobRetirements, removal.JobGarbage, removal.JobSurplusReplicas, removal.JobSweep, removal.JobTrash,
		removal.JobRecords, removal.JobParts, removal.JobCleanup, removal.JobObjectCounts, removal.JobLog,
	},
	config.RoleReconstructor: {removal.JobSurplusFragments},
	config.RoleAuditor:       {removal.JobAudit},
	config.RoleExpirer:       {removal.JobExpiry},
	config.RolePurger:        {removal.JobPurge, removal.JobFinishedBuckets},
}

// remover runs the jobs of package fence. The node holds their progress, so a kill loses none.
type remover struct {
	*Daemon
	node         removal.Client
	slowThrottle *repair.Throttle
	jobs         []*removalJob
}

type removalJob struct {
	*passRecorder
	name      removal.Job
	isRunning atomic.Bool
}

func newRemover(d *Daemon) *remover {
	runtime, roles := d.environment.Runtime, d.options.Roles
	r := &remover{
		Daemon: d, node: removal.Client{Environment: d.environment, Node: d.options.Node},
		slowThrottle: repair.NewThrottle(runtime, max(cmp.Or(d.options.BytesPerSecond, repair.DefaultBytesPerSecond)/slowRateDivisor, 1)),
	}
	for _, role := range roles {
		for _, name := range removalJobs[role] {
			r.jobs = append(r.jobs, &removalJob{passRecorder: d.newPassRecorder(role, string(name)), name: name})
		}
	}
	return r
}

func (r *remover) publishStatus() (due []removal.Job, err error) {
	return r.node.Poll(&removal.DaemonStatus{
		Epoch: r.environment.Maps.Current().Epoch, LeaseToken: r.leases.token.Load(), Jobs: r.statuses.listJobs(),
	})
}

// pollNode starts a task for each job that has work. While none has, its polls are the only requests.
func (r *remover) pollNode() {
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

func (r *remover) runUntilIdle(j *removalJob) {
	defer j.isRunning.Store(false)
	for !r.stopped.IsSet() {
		m := r.environment.Maps.Current()
		plan, err := r.node.Plan(j.name)
		if err == nil && plan.IsIdle {
			return
		}
		result := &removal.Result{}
		if err == nil && plan.CountCandidates() > 0 {
			result, err = r.requestRemovals(j, &removal.Request{Epoch: m.Epoch, Revision: m.Revision, Plan: *plan})
		}
		j.recordPass(err)
		if err != nil {
			return
		}
		if j.name == removal.JobAudit || j.name == removal.JobSweep || j.name == removal.JobCleanup {
			r.slowThrottle.WaitForBudget(plan.Cost + result.Cost)
		}
		r.throttle.WaitForBudget(plan.Cost + result.Cost)
	}
}

// requestRemovals does not check the epoch or the lease again before it sends them. The process may be
// paused after any such check, so only the node's checks count.
func (r *remover) requestRemovals(j *removalJob, request *removal.Request) (result *removal.Result, err error) {
	if request.Lease, err = r.leases.getLease(); err != nil {
		return nil, err
	}
	if delay := r.options.RemovalDelay; delay > 0 {
		count := request.Plan.CountCandidates()
		j.editStatus(func(status *removal.JobStatus) { status.PlannedCount = count })
		j.logger.Info("planned removals", "candidate_count", count, "ring_epoch", request.Epoch, "lease_token", request.Lease.Token,
			"delay", delay)
		r.waitWithLease(delay)
	}
	result, err = r.node.Remove(request)
	j.editStatus(func(status *removal.JobStatus) {
		status.PlannedCount = 0
		if err == nil {
			status.RemovedCount += uint64(result.RemovedCount)
		}
	})
	return result, err
}

// waitWithLease publishes the plan and keeps the lease live. The request that follows meets any failure.
func (r *remover) waitWithLease(delay time.Duration) {
	runtime := r.environment.Runtime
	_, _ = r.publishStatus()
	for end := runtime.Now().Add(delay); runtime.Now().Before(end); {
		_, _ = r.leases.getLease()
		runtime.Sleep(min(end.Sub(runtime.Now()), controlapi.LeaseRenewalInterval))
	}
}
