// Package daemon is the background process beside a node. It has no authority: it opens no data
// directory and writes no record, and nodes check each of its requests when they execute it.
//
// A role is a set of jobs. Each job runs on its own task, one pass after another, and follows the rules
// of package sched, so that it runs in the seeded simulation.
package daemon

import (
	"cmp"
	"log/slog"
	"time"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/config"
	"ringstore/internal/object"
	"ringstore/internal/redundancy"
	"ringstore/internal/register"
	"ringstore/internal/ring"
	"ringstore/internal/sched"
)

// warningInterval separates two log entries about the failures of one job.
const warningInterval = 30 * time.Second

// roles holds the constructor of the repair jobs of each role. removalJobs holds the other jobs.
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
	// BytesPerSecond limits the I/O of all roles together. 0 is redundancy.DefaultBytesPerSecond,
	// which scans and moves may exceed while no client is active.
	BytesPerSecond int
	// Controller issues the leases. Without it, the daemon runs no job of package fence.
	Controller LeaseIssuer
	// RemovalDelay is the time between a plan of removals and its request.
	RemovalDelay time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Daemon holds the clients that its roles share.
type Daemon struct {
	options     Options
	environment catalog.Environment
	blobs       *blob.Client
	records     *register.Client
	objects     *object.Service
	inspector   *redundancy.Inspector
	throttle    *redundancy.Throttle
	pacer       *redundancy.Pacer
	stopped     sched.Event
	statuses    statusTable
	// phase is a random past time. Passes start at multiples of their interval after it.
	phase time.Time
}

// Start starts the jobs of options.Roles.
func Start(environment catalog.Environment, options Options) *Daemon {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	d := &Daemon{options: options, environment: environment, blobs: blob.NewClient(environment)}
	d.blobs.LocalNode = options.Node
	d.phase = environment.Runtime.Now().Add(-sched.Jitter(environment.Runtime, time.Hour))
	d.records = register.NewClient(environment, d.blobs)
	d.objects = object.NewService(environment, d.records, d.blobs)
	d.inspector = redundancy.NewInspector(environment, d.records, d.blobs, d.objects)
	d.throttle = redundancy.NewThrottle(environment.Runtime, cmp.Or(options.BytesPerSecond, redundancy.DefaultBytesPerSecond))
	d.pacer = redundancy.NewPacer(d.throttle, redundancy.Client{Environment: environment, Node: options.Node}.CountClientRequests)
	d.pacer.IsLimitFixed = options.BytesPerSecond != 0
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
		environment.Runtime.Go(newRemover(d).pollNode)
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

// waitForInterval blocks for interval on average, or until Stop.
func (d *Daemon) waitForInterval(interval time.Duration) {
	runtime := d.environment.Runtime
	d.stopped.Wait(runtime, runtime.Now().Add(sched.Jitter(runtime, interval)))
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
