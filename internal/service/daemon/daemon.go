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
	// BytesPerSecond limits the I/O of all roles for one node. 0 is repair.DefaultBytesPerSecond,
	// which does not apply to scans and moves.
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
	blobs       *blob.Client
	records     *register.Client
	inspector   *repair.Inspector
	leases      *leaseHolder
	// firstTickAt is random, so that daemons which start together do not call their peers together.
	firstTickAt time.Time
}

// Daemon holds the jobs for one node.
type Daemon struct {
	clients
	options  Options
	throttle *repair.Throttle
	pacer    *repair.Pacer
	stopped  sched.Event
	statuses statusTable
}

// Start starts the jobs of options.Roles for options.Node, and later for each node that asks for a substitute.
func Start(environment catalog.Environment, options Options) *Daemon {
	options.Logger, options.Roles = cmp.Or(options.Logger, slog.Default()), slices.Compact(slices.Sorted(slices.Values(options.Roles)))
	stack := client.NewStack(environment)
	stack.Blobs.LocalNode = options.Node
	inspector := stack.Inspector.WithUndecidedKeys().WithPartialObjects()
	c := clients{environment: environment, blobs: stack.Blobs, records: stack.Records, inspector: inspector}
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
	d.throttle = repair.NewThrottle(environment.Runtime, cmp.Or(options.BytesPerSecond, repair.DefaultBytesPerSecond))
	pacerOptions := repair.PacerOptions{
		CountClientRequests: repair.Client{Environment: environment, Node: options.Node}.CountClientRequests,
		CountDevices:        func() int { return len(environment.Maps.Current().ListNodeDevices(options.Node)) },
		IsReachable:         environment.IsReachable,
	}
	if options.BytesPerSecond != 0 {
		pacerOptions.Throttle = d.throttle
	}
	d.pacer = repair.NewPacer(environment.Runtime, pacerOptions)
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
