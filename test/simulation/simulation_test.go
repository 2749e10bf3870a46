package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

const (
	defaultSeedCount = 256
	faultCount       = 28
)

var requiredCounters = strings.Fields(`
	policy.hot policy.cold fault.stop_node object.page_with_removal
	fault.crash_node fault.crash_daemon fault.crash_gateway fault.cut_power fault.pause_node fault.pause_daemon fault.pause_gateway
	fault.pause_controller fault.pause_for_days fault.depose_controller fault.cut_links fault.split_network fault.empty_disk
	fault.old_disk fault.full_disk fault.offline_disk fault.destroy_host fault.corrupt_copy fault.jump_clock
	fault.jump_controller_clock fault.reweight_device fault.remove_node fault.add_node fault.abort_moves fault.disrupt_method
	operation.get operation.put operation.copy operation.delete operation.delete_version operation.legal_hold operation.list_versions
	operation.list_objects operation.create_upload operation.upload_part operation.complete operation.abort
	put.small put.buffered put.streamed put.multi_extent
	outcome.PreconditionFailed outcome.AccessDenied outcome.NoSuchUpload outcome.InvalidPart outcome.SlowDown
	outcome.ServiceUnavailable outcome.chosen_after_reply
	object.paging object.restored_version request.listing.put_boundary bucket.deleted bucket.not_empty bucket.purged
	register.checkpoint register.install register.recovery register.reproposal register.verified_table ring.move ring.abort ring.drain
	repair.corrupt_copy repair.lost_copy permit.refused removal.record removal.surplus_copy removal.garbage_copy
	removal.orphan_copy removal.expired_version removal.purged_version`)

func TestSimulation(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, defaultSeedCount, runSimulation, requiredCounters...)
}

func TestSimulationReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 12, runSimulation)
}

func drawOptions(world *sim.World) clusterOptions {
	options := clusterOptions{
		policy:         sim.DrawElement(world, ring.Hot, ring.Hot, ring.Hot, ring.Cold),
		spareNodeCount: sim.DrawElement(world, 0, 1, 2, 2),
		partitionCount: sim.DrawElement(world, 1, 1, 2, 3),
		splitThreshold: sim.DrawElement(world, 4, 8, 1000),
		tables:         registertest.SelectTableOptions(world.Seed),
		verifiesTables: true,
		timeScale:      sim.DrawElement(world, 100*time.Millisecond, 400*time.Millisecond, time.Second),
		maxClockError:  sim.DrawElement(world, 0, 48*time.Hour),
		removalDelay:   sim.DrawElement(world, 0, 0, 0, 500*time.Millisecond),
		settings: []string{
			"node-down-after=2s", "max-out-percent=100", "checkpoint-interval=" + sim.DrawElement(world, "100ms", "500ms", "2s"),
		},
	}
	for _, name := range strings.Fields(
		"node-out-after repair-after tombstone-retention trash-retention purge-grace lifecycle-day orphan-age",
	) {
		options.settings = append(options.settings,
			fmt.Sprint(name, "=", sim.DrawElement(world, time.Millisecond, 500*time.Millisecond, 2*time.Second)))
	}
	return options
}

func runSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	return runFaults(newCluster(world, drawOptions(world)), seed)
}

func runFaults(c *cluster, seed uint64) (map[string]int, error) {
	c.Tracef("options=%+v", c.options)
	w := startWorkload(c, seed%32 == 0)
	w.needsPagedDelete = seed%4 == 1
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	w.checkRecovery()
	return c.collectResult()
}

// checkRecovery ends the faults, and runs all checks that follow them.
func (w *workload) checkRecovery() {
	c := w.cluster
	c.Stop()
	c.declareDestroyedHosts()
	c.Counts["outcome.ok_during_faults"], c.Counts["event.during_faults"] = c.Counts["outcome.ok"], int(c.world.EventCount())

	g := c.checkConvergence(w.checkWorkersReturned)
	g.writeAllPartitions()
	c.runUntil(listingTimeout, g.checkListings)
	c.runUntil(repairTimeout, func() error { return c.disks.checkRedundancy(true) })
	c.stopHosts(c.options.policy.FaultTolerance())
	g.readAllVersions()
	c.history.checkLinearizability()
}

func (c *cluster) collectResult() (counts map[string]int, violation error) {
	for _, h := range c.hosts {
		h.collectStatistics()
	}
	for method, count := range c.network.RequestCounts {
		c.Counts["request."+method.Name] += count
	}
	c.Counts["policy."+c.options.policy.String()], c.Counts["event"] = 1, int(c.world.EventCount())
	return c.Counts, c.violation
}
