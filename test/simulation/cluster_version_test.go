package simulation

import (
	"testing"

	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func newClusterAtMinVersion(world *sim.World) *cluster {
	options := drawOptions(world)
	options.clusterVersion = rpc.MinClusterVersion
	return newCluster(world, options)
}

// An upgraded cluster keeps its previous cluster version until every process supports the next.
func TestSimulationAtMinClusterVersion(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultSeedCount, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newClusterAtMinVersion(world)
		counts, err := runFaults(c, seed)
		if version := c.getMap().ClusterVersion; version != rpc.MinClusterVersion {
			t.Errorf("seed=%d: cluster_version=%d, expected %d", seed, version, rpc.MinClusterVersion)
		}
		return counts, err
	})
}

// The activation lies between two faults, so paused and disconnected processes learn of it late.
func TestSimulationWithActivation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultSeedCount/2, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newClusterAtMinVersion(world)
		w := startWorkload(c, false)
		c.StartMessageFaults()
		earlierFaultCount := 1 + world.Random.IntN(faultCount-1)
		w.injectFaults(earlierFaultCount)
		c.Tracef("activate cluster_version=%d", rpc.SupportedClusterVersion)
		testutil.MustSucceed(c.controllers.applyCommand(state.Command{ActivateVersion: uint8(rpc.SupportedClusterVersion)}))
		w.injectFaults(faultCount - earlierFaultCount)
		w.checkRecovery()
		return c.collectResult()
	})
}
