package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/history"
	"ringstore/internal/tools/scenario/netfault"
)

const (
	// faultyNodeCount is the number of simultaneous node failures that the fault model covers.
	faultyNodeCount                    = 2
	minFaultDuration, maxFaultDuration = 500 * time.Millisecond, 12 * time.Second
	// minImageAge lets the controllers record a later log position than that of a disk image.
	minImageAge = 3 * controlapi.HeartbeatInterval
)

// Chaos injects rounds of random faults for Options.Duration. An operator runs a procedure after each.
var Chaos = &Scenario{
	Name: "chaos", Summary: "Inject random kills, pauses, network cuts, disk swaps and rebalances, and follow the runbooks",
	DefaultNodeCount: devcluster.DefaultNodeCount,
	prepare:          startOperator,
	injectFaults: func(r *run) error {
		c := &chaos{run: r}
		err := r.runSteps(c.selectFaults, c.startRemovals)
		for end := time.Now().Add(r.options.Duration); err == nil && (time.Now().Before(end) || r.operator.hasRequiredProcedure()); {
			err = c.runSteps(c.runRound, c.runProcedure)
		}
		return errors.Join(err, r.operator.resumeDaemons())
	},
}

// fault affects a process until ctx ends, and then heals it.
type fault struct {
	name   string
	inject func(ctx context.Context, p *devcluster.Process) error
	// losesData faults apply only to nodes.
	losesData, needsPreparedPeers bool
}

type chaos struct {
	*run
	faults []fault
	// nodeFaults holds the rest of a permutation of faults, so that a short run has each of them.
	nodeFaults []fault
	// reweighted is the host that lacks its full weight, or nil.
	reweighted *host
	roundCount int
}

func makeProcessFault(name string, begin, end func(*devcluster.Process) error) fault {
	return fault{name: name, inject: func(ctx context.Context, p *devcluster.Process) error {
		if err := begin(p); err != nil {
			return err
		}
		<-ctx.Done()
		return end(p)
	}}
}

// makeNetworkFault exempts the S3 port, so that clients reach a gateway that is cut off.
func makeNetworkFault(name string, direction netfault.Direction) fault {
	return fault{name: name, needsPreparedPeers: direction&netfault.Outbound != 0,
		inject: func(ctx context.Context, p *devcluster.Process) error {
			// The port is 0 for a process without a gateway.
			endpoint, _ := netip.ParseAddrPort(p.Endpoint)
			return netfault.CutProcess(ctx, p.PID(), direction, int(endpoint.Port()))
		}}
}

func (c *chaos) selectFaults() error {
	emptyDisk := makeProcessFault("empty_disk", (*devcluster.Process).Kill, func(p *devcluster.Process) error {
		return errors.Join(p.EmptyDataDirectory(), p.Start())
	})
	emptyDisk.losesData = true
	c.faults = []fault{
		makeProcessFault("kill", (*devcluster.Process).Kill, (*devcluster.Process).Start),
		makeProcessFault("pause", (*devcluster.Process).Pause, (*devcluster.Process).Resume),
		emptyDisk, {name: "old_disk", losesData: true, inject: c.revertDisk},
	}
	if err := netfault.PreparePeer(c.cluster.Nodes()[0].PID()); err != nil {
		c.addCount("network_cuts_unavailable", 1)
		c.logEvent("WARNING: this run has no network cuts, because the system refuses them: %v", err)
	} else {
		c.faults = append(c.faults, makeNetworkFault("cut", netfault.Both), makeNetworkFault("cut_inbound", netfault.Inbound),
			makeNetworkFault("cut_outbound", netfault.Outbound))
	}
	return nil
}

func (c *chaos) revertDisk(ctx context.Context, p *devcluster.Process) error {
	h := host{node: p}
	image, err := c.saveDiskImage(h)
	if err != nil {
		return err
	}
	sched.SleepContext(c.ctx, minImageAge)
	<-ctx.Done()
	return restoreDiskImage(h, image)
}

// startRemovals shortens every retention, and gives the expirer and the purger work. The clients' larger objects transition at once.
func (c *chaos) startRemovals() error {
	const purgedBucket = "purged"
	settings := append([]string{
		"repair-after=1s", "node-out-after=4s", "orphan-age=30s", "purge-grace=10s",
		"lifecycle-day=" + (30 * c.getCheckpointInterval()).String(), "tenant-breaker-minimum=100000000", "cluster-breaker-minimum=100000000",
	}, shortRetentions...)
	if err := errors.Join(c.changeSettings(settings...), c.gateways.CreateBucket(c.ctx, purgedBucket, ring.Hot.String())); err != nil {
		return err
	}
	f, err := c.writeFixture(c.gateways, append([]string{purgedBucket}, defaultBuckets...), "expiring/", c.getObjectCount()/8, 0)
	if err != nil {
		return err
	}
	clientObjects := &fixture{run: c.run, gateways: c.gateways, buckets: history.ListHotBuckets()}
	return errors.Join(f.addExpiryRules(), clientObjects.putLifecycleRules(makeTransitionRule(fixtureObjectSize)),
		c.applyChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: f.objects[0].key.Bucket()}}))
}

type injection struct {
	fault
	process  *devcluster.Process
	duration time.Duration
}

func (c *chaos) drawInjections() (injections []injection) {
	addInjection := func(f fault, p *devcluster.Process) {
		duration := minFaultDuration + time.Duration(c.random.Int64N(int64(maxFaultDuration-minFaultDuration)))
		injections = append(injections, injection{f, p, min(duration, c.options.Duration/4).Round(100 * time.Millisecond)})
	}
	hosts := c.shuffleHosts()
	for _, h := range hosts[:faultyNodeCount] {
		if len(c.nodeFaults) == 0 {
			for _, index := range c.random.Perm(len(c.faults)) {
				c.nodeFaults = append(c.nodeFaults, c.faults[index])
			}
		}
		addInjection(c.nodeFaults[0], h.node)
		c.nodeFaults = c.nodeFaults[1:]
	}
	faults := slices.DeleteFunc(slices.Clone(c.faults), func(f fault) bool { return f.losesData })
	for _, h := range hosts[1 : 3+c.NodeCount/40] {
		if !slices.Contains(c.operator.suspended, h) {
			addInjection(faults[c.random.IntN(len(faults))], h.daemon)
		}
	}
	if c.random.IntN(2) == 0 {
		addInjection(faults[c.random.IntN(len(faults))], c.cluster.Controllers()[c.random.IntN(devcluster.ControllerCount)])
	}
	return injections
}

// startRebalance lowers the weight of one node and restores that of the previous one, whether or not its moves have finished.
func (c *chaos) startRebalance() error {
	var weights []controlapi.DeviceWeight
	h, weight := c.shuffleHosts()[0], c.random.IntN(3)*fullWeight/3
	if c.reweighted != nil && *c.reweighted != h {
		weights = append(weights, c.reweighted.makeWeight(fullWeight))
	}
	c.reweighted = &h
	if c.NodeCount == ring.Cold.MinListLength() {
		weight = max(weight, 1)
	}
	c.addCount("rebalances", 1)
	c.logEvent("rebalance: %s gets weight %d", h.node.Name, weight)
	return c.changeWeights(append(weights, h.makeWeight(weight))...)
}

// runProcedure first restores the weights, so that a later rebalance cannot cancel a removal.
func (c *chaos) runProcedure() error {
	if !c.operator.hasProcedure() {
		return nil
	}
	if h := c.reweighted; h != nil {
		c.reweighted = nil
		if err := c.changeWeights(h.makeWeight(fullWeight)); err != nil {
			return err
		}
	}
	return c.operator.runNextProcedure()
}

// runRound injects concurrent faults. A node that has lost data counts as faulty until it is repaired.
func (c *chaos) runRound() error {
	c.roundCount++
	if c.roundCount%3 == 1 {
		if err := c.startRebalance(); err != nil {
			return err
		}
	}
	injections := c.drawInjections()
	if slices.ContainsFunc(injections, func(i injection) bool { return i.needsPreparedPeers }) {
		running := slices.DeleteFunc(c.cluster.Processes(), func(p *devcluster.Process) bool { return !p.IsRunning() })
		err := history.ProcessEach(c.ctx, running, func(_ context.Context, p *devcluster.Process) error { return netfault.PreparePeer(p.PID()) })
		if err != nil {
			return err
		}
	}
	var group errgroup.Group
	var descriptions []string
	for _, i := range injections {
		c.addCount("faults_"+i.name, 1)
		descriptions = append(descriptions, fmt.Sprintf("%s %s %v", i.name, i.process.Name, i.duration))
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(c.ctx, i.duration)
			defer cancel()
			return i.inject(ctx, i.process)
		})
	}
	c.logEvent("round %d: %s", c.roundCount, strings.Join(descriptions, ", "))
	if slices.ContainsFunc(injections, func(i injection) bool { return i.losesData }) {
		return c.runSteps(group.Wait, c.waitUntilReady, c.waitForRepair)
	}
	return c.runSteps(group.Wait, c.waitUntilReady)
}
