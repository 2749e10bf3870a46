package simulation

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const (
	deliveryTimeout  = time.Minute
	unlimitedBacklog = 1 << 40
)

var requiredEventCounters = strings.Fields(`
	notification.ObjectCreated:Put notification.ObjectCreated:Copy notification.ObjectCreated:CompleteMultipartUpload
	notification.ObjectRemoved:Delete notification.ObjectRemoved:DeleteMarkerCreated notification.LifecycleExpiration:Delete
	notification.LifecycleExpiration:DeleteMarkerCreated notification.duplicate notification.gap
	outcome.PreconditionFailed outcome.ServiceUnavailable bucket.deleted ring.move`)

func TestSimulationWithEvents(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 48, runEventSimulation, requiredEventCounters...)
}

func TestSimulationWithEventsReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 2, runEventSimulation)
}

func runEventSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.maxPendingEventCount = sim.DrawElement(world, 0, 0, 2)
	c := newCluster(world, options)
	unreliable, filtered := c.addReceiver("unreliable", "", unlimitedBacklog), c.addReceiver("filtered", "key-0", unlimitedBacklog)
	limited := c.addReceiver("limited", "", 10)
	unreliable.failureRate, limited.isDown = 0.3, true
	w := startWorkload(c, false)
	w.needsPagedDelete = seed%4 == 1
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	c.Stop()
	c.declareDestroyedHosts()
	unreliable.failureRate, limited.isDown = 0, false
	checkEvents := func() error {
		return cmp.Or(unreliable.checkExactEvents(), filtered.checkExactEvents(), limited.checkGapsCoverMissingEvents(), c.checkQueuesAreErased())
	}
	// No client request helps the events to arrive.
	c.runUntil(repairTimeout, func() error { return cmp.Or(c.checkNodesAreActive(), w.checkWorkersReturned()) })
	c.runUntil(deliveryTimeout, checkEvents)
	c.checkConvergence(w.checkWorkersReturned)
	c.runUntil(deliveryTimeout, checkEvents)
	c.history.checkLinearizability()
	c.Counts["notification.gap"] = len(limited.gaps)
	return c.collectResult()
}
