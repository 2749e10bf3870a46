package simulation

import (
	"testing"
	"time"

	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

// The faults hit the holders of a blob between its upload and its commit.
func TestSimulationWithSlowUploads(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 64, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newCluster(world, drawOptions(world))
		c.history.maxUploadDelay = time.Second + 2*c.TimeScale
		return runFaults(c, seed)
	}, "put.write_rule_checked", "put.streamed", "operation.upload_part", "fault.crash_node", "fault.offline_disk")
}
