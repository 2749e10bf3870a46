package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// endReadSettlements sets catalog.Map.BarrierRevision once a leader has settled every partition through revision.
func (c *controllers) endReadSettlements(revision catalog.Revision) {
	process := c.world.NewProcess()
	process.Go(func() {
		if waitUntil(process, time.Hour, func() bool { return c.leader != nil && c.leader.barrier.PollSettled(revision, 0) }) {
			testutil.MustSucceed(c.applyCommand(state.Command{BarrierRevision: uint64(revision)}))
			c.Counts["barrier.after_activation"]++
		}
	})
}

// The first barrier runs during the faults, and processes stop settling on reads at different times.
func TestSimulationWithFirstBarrier(t *testing.T) {
	simtest.RunSeeds(t, defaultSeedCount/4, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newClusterAtMinVersion(world)
		w := startWorkload(c, false)
		c.StartMessageFaults()
		w.injectFaults(faultCount / 2)
		activation := testutil.MustSucceed(c.controllers.applyCommand(state.Command{ActivateVersion: uint8(rpc.SupportedClusterVersion)}))
		c.controllers.endReadSettlements(activation.Revision)
		w.injectFaults(faultCount / 2)
		w.checkRecovery()
		return c.collectResult()
	}, "barrier.after_activation")
}
