package simulation

import (
	"testing"

	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const deferralSeedCount = 32

// The retentions of drawOptions limit every deferral to 250 ms, which is less than most of its checkpoint intervals.
func TestSimulationWithDeferredCheckpoints(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, deferralSeedCount, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		options := drawOptions(world)
		options.settings = append(options.settings, "checkpoint-interval="+sim.DrawElement(world, "100ms", "250ms"), "tombstone-retention=40s")
		return runFaults(newCluster(world, options), seed)
	})
}
