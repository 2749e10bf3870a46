// Package daemon is the background process beside a node. It has no authority: it opens no data
// directory and writes no record, and nodes check each of its requests when they execute it.
//
// A role is a set of jobs. Each job runs on its own task, one pass after another, and follows the rules
// of package sched, so that it runs in the seeded simulation.
package daemon

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// warningInterval separates two log entries about the failures of one job.
const warningInterval = 30 * time.Second

// tickInterval separates the times at which a process starts periodic work. An idle pass costs less than the wake-up
// of the process, so all jobs share their wake-ups.
const tickInterval = 250 * time.Millisecond

// roles holds the constructor of the repair jobs of each role. nodeJobs holds the other jobs.
var roles = map[string]func(d *Daemon) []job{
	config.RoleReplicator:    func(d *Daemon) []job { return newRepairJobs(d, ring.Hot) },
	config.RoleReconstructor: func(d *Daemon) []job { return newRepairJobs(d, ring.Cold) },
}

// job is one recurring activity of a role.
type job struct {
	name string
	// interval is the period of the passes, unless one returns hasMore.
	interval time.Duration
	// runPass does a bounded amount of work. The process may be paused or killed at any point of it.
	runPass func() (hasMore bool, err error)
}

// Options configures a Daemon.
type Options struct {
	Node  ring.NodeID
	Roles []string
	// BytesPerSecond limits the I/O of all roles for one node. With 0, only the repair of changed keys has a limit.
	BytesPerSecond int
	// Controller issues the leases. Without it, the daemon runs none of the nodeJobs.
	Controller LeaseIssuer
	// RemovalDelay is the time between a plan of removals and its request.
	RemovalDelay time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// clients holds what the jobs of a process share, for all nodes for which it works.
type clients struct {
	environment catalog.Environment
	// The requests of repairClients are never deferred. The nodes charge those of background to their budgets.
	repairClients
	background repairClients
	leases     *leaseHolder
	// firstTickAt is random, so that daemons which start together do not call their peers together.
	firstTickAt time.Time
}

type repairClients struct {
	blobs     *blob.Client
	records   *register.Client
	inspector *repair.Inspector
}

func newRepairClients(environment catalog.Environment, node ring.NodeID) repairClients {
	stack := client.NewStack(environment)
	stack.Blobs.LocalNode = node
	return repairClients{blobs: stack.Blobs, records: stack.Records, inspector: stack.Inspector.WithUndecidedKeys().WithPartialObjects()}
}

// Daemon holds the jobs for one node.
type Daemon struct {
	clients
	options Options
	budget  budget.Waiter
	steps   *repair.StepRunner
	// throttle is changesThrottle if options.BytesPerSecond is set, and otherwise nil.
	throttle, changesThrottle *repair.Throttle
	stopped                   sched.Event
	statuses                  statusTable
}

// Start starts the jobs of options.Roles for options.Node, and later for each node that asks for a substitute.
func Start(environment catalog.Environment, options Options) *Daemon {
	options.Logger, options.Roles = cmp.Or(options.Logger, slog.Default()), slices.Compact(slices.Sorted(slices.Values(options.Roles)))
	c := clients{
		environment: environment, repairClients: newRepairClients(environment, options.Node),
		background: newRepairClients(budget.WithClass(environment, budget.Repair), options.Node),
	}
	c.firstTickAt = environment.Runtime.Now().Add(-sched.Jitter(environment.Runtime, tickInterval))
	c.leases = &leaseHolder{
		runtime: environment.Runtime, issuer: options.Controller, name: strings.Join(options.Roles, ","),
		lock: sched.NewSemaphore(environment.Runtime, 1),
	}
	d := startJobs(c, options)
	environment.Runtime.Go(d.pollAssignments)
	return d
}

func startJobs(c clients, options Options) *Daemon {
	environment, d := c.environment, &Daemon{clients: c, options: options}
	d.changesThrottle = repair.NewThrottle(environment.Runtime, cmp.Or(options.BytesPerSecond, repair.DefaultBytesPerSecond))
	if options.BytesPerSecond != 0 {
		d.throttle = d.changesThrottle
	}
	d.budget = budget.NewClient(environment, options.Node)
	d.steps = repair.NewStepRunner(environment.Runtime, d.budget, d.throttle)
	for _, role := range options.Roles {
		newJobs := roles[role]
		if newJobs == nil {
			continue
		}
		for _, j := range newJobs(d) {
			environment.Runtime.Go(func() { d.runJob(role, j) })
		}
	}
	if options.Controller != nil {
		environment.Runtime.Go(newJobRunner(d).pollNode)
	}
	return d
}

// Stop keeps further passes from starting. It does not wait for those in progress.
func (d *Daemon) Stop() { d.stopped.Set() }

func (d *Daemon) runJob(role string, j job) {
	recorder := d.newPassRecorder(role, j.name)
	for !d.stopped.IsSet() {
		hasMore, err := j.runPass()
		recorder.recordPass(err)
		if !hasMore {
			d.waitForInterval(j.interval)
		}
	}
}

// waitForInterval blocks until a later tick, for about interval on average, or until Stop.
func (d *Daemon) waitForInterval(interval time.Duration) {
	runtime := d.environment.Runtime
	previousTick := runtime.Now().Sub(d.firstTickAt).Truncate(tickInterval)
	d.stopped.Wait(runtime, d.firstTickAt.Add(previousTick+max(sched.Jitter(runtime, interval).Round(tickInterval), tickInterval)))
}

// processEach calls process for the items in order, concurrency at a time. It returns the
// number of successes and the first error.
func processEach[Item any](d *Daemon, items []Item, concurrency int, process func(Item) error) (successCount int, firstErr error) {
	errs := make([]error, len(items))
	sched.ForEach(d.environment.Runtime, len(items), concurrency, func(index int) { errs[index] = process(items[index]) })
	for _, err := range errs {
		if err == nil {
			successCount++
		}
	}
	return successCount, cmp.Or(errs...)
}
