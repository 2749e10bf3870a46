package simulation

import (
	"testing"
	"time"

	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// startFirstBarrier activates the version, and sets catalog.Map.BarrierRevision once a leader has settled every partition.
func (c *controllers) startFirstBarrier() {
	revision := testutil.MustSucceed(c.applyCommand(state.Command{ActivateVersion: uint8(rpc.SupportedClusterVersion)})).Revision
	process := c.world.NewProcess()
	process.Go(func() {
		// Like the leader, it outlasts every outage.
		for !waitUntil(process, time.Second, func() bool { return c.leader != nil && c.leader.barrier.PollSettled(revision, 0) }) {
			process.Sleep(time.Second)
		}
		testutil.MustSucceed(c.applyCommand(state.Command{BarrierRevision: uint64(revision)}))
		c.Counts["barrier.after_activation"]++
	})
}

// The first barrier runs during the faults, and processes begin to serve clients at different times.
func TestSimulationWithFirstBarrier(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultSeedCount/4, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		options := drawOptions(world)
		options.clusterVersion = rpc.ClusterVersion3
		c := newCluster(world, options)
		c.controllers.startFirstBarrier()
		w := startWorkload(c, false)
		c.StartMessageFaults()
		w.injectFaults(faultCount)
		w.checkRecovery()
		return c.collectResult()
	}, "barrier.after_activation")
}
