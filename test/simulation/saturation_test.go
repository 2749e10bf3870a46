package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

const (
	overwriteInterval = 100 * time.Millisecond
	// overwrittenKeyCount keeps the history of each key short.
	overwrittenKeyCount = 32
	// The garbage of garbageWindow must be freed within collectionTimeout after its end.
	garbageWindow, collectionTimeout = 10 * time.Second, 15 * time.Second
)

// The clients never pause, and leave no processor idle. Redundancy still returns, and garbage is freed, within a bounded time.
func TestSimulationWithSaturatedNodes(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 32, runSaturatedSimulation, "budget.burst", "budget.pause", "budget.garbage_blob", "budget.repair_under_load",
		"request.budget.wait_for_step", "fault.crash_node", "ring.move", "repair.lost_copy")
}

func TestSimulationWithSaturatedNodesReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 2, runSaturatedSimulation)
}

func runSaturatedSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.measureUsage = func(time.Duration) cpuload.Usage { return cpuload.Usage{ProcessorCount: 1, UsedCores: 0.25} }
	c := newCluster(world, options)
	c.Tracef("options=%+v", c.options)
	w := startWorkload(c, false)
	c.scheduleBudgetFaults()
	c.StartMessageFaults()
	w.injectFaults(faultCount)
	c.Stop()
	c.declareDestroyedHosts()
	c.setRepairShare(sim.DrawElement(world, 1, 100))
	c.checkProgressUnderLoad()
	w.checkRecovery()
	return c.collectResult()
}

func (c *cluster) setRepairShare(percent int) {
	if !c.applyChange(controlapi.AdminChange{ChangeSettings: []string{fmt.Sprint(catalog.RepairShareSetting, "=", percent)}}) {
		c.reportViolation("percent=%d was refused for setting=%s", percent, catalog.RepairShareSetting)
	}
}

// scheduleBudgetFaults repeats until the end of the faults. A burst of requests puts a class into its greatest debt.
func (c *cluster) scheduleBudgetFaults() {
	if c.IsStopped() {
		return
	}
	if h := sim.DrawElement(c.world, c.hosts...); h.services != nil {
		c.Counts["budget.burst"]++
		h.services.Repairs.Budget.ChargeCost(sim.DrawElement[rpc.Class](c.world, budget.Repair, budget.Collection, budget.Maintenance), time.Hour)
	}
	if c.world.DrawBool(0.2) {
		percent := sim.DrawElement(c.world, 0, 1, 100, 100)
		if percent == 0 {
			c.Counts["budget.pause"]++
		}
		c.setRepairShare(percent)
	}
	c.world.Schedule(c.world.DrawDuration(2*time.Second), c.scheduleBudgetFaults)
}

// checkProgressUnderLoad follows the faults, and overwrites keys until it returns.
func (c *cluster) checkProgressUnderLoad() {
	bucket, isStopped, runningCount := c.createBucket("overwritten", nil), false, 0
	c.startGateway(func(g *gateway) {
		for index := 0; !isStopped; index++ {
			g.Sleep(overwriteInterval)
			if runningCount < overwrittenKeyCount/4 && !isStopped && g.current.FindBucket(bucket) != nil {
				runningCount++
				g.Go(func() {
					g.putObject(catalog.MakeObjectKey(bucket, fmt.Sprint(index%overwrittenKeyCount)), 200, object.PutInput{})
					runningCount--
				})
			}
		}
	})
	earlierBlobs, faultsEndedAt := slices.Clone(c.disks.blobList), c.world.Now()
	if c.disks.checkRedundancy(false) != nil {
		c.Counts["budget.repair_under_load"]++
	}
	c.runUntil(progressTimeout, c.checkNodesAreActive)
	c.runUntil(repairTimeout, func() error { return cmp.Or(c.checkRingsAreSettled(), c.disks.checkBlobsAreRedundant(earlierBlobs)) })

	// A job whose request was lost waits for jobs.StepTimeout. The names of earlier garbage may be lost too, and only a sweep finds it.
	c.world.RunFor(max(faultsEndedAt.Add(jobs.StepTimeout).Sub(c.world.Now()), garbageWindow))
	firstIndex := len(c.disks.blobList)
	c.world.RunFor(garbageWindow)
	garbage := slices.DeleteFunc(slices.Clone(c.disks.blobList[firstIndex:]), func(b *storedBlob) bool {
		return b.owner.key.Bucket() != bucket || !b.wasReferenced || b.isReferenced
	})
	c.Counts["budget.garbage_blob"] += len(garbage)
	c.runUntil(collectionTimeout, func() error { return checkBlobsAreFreed(garbage) })
	isStopped = true
	c.runUntil(progressTimeout, func() error {
		if runningCount > 0 {
			return fmt.Errorf("running_count=%d overwrites have not returned", runningCount)
		}
		return nil
	})
}

// checkBlobsAreRedundant is checkRedundancy before an audit, for blobs alone.
func (o *diskOracle) checkBlobsAreRedundant(blobs []*storedBlob) error {
	for _, b := range blobs {
		placement, err := o.getMap().Locate(b.owner.key)
		if err != nil {
			return err
		}
		for _, e := range b.extents {
			for index, f := range e.fragments {
				if b.isReferenced && !o.isBucketFinished(b.owner.key) && findPrimaries(placement, index)&^(f.live|f.corrupt) != 0 {
					return fmt.Errorf("missing copy under load: %v placement=%+v", b, placement)
				}
			}
		}
	}
	return nil
}

func checkBlobsAreFreed(blobs []*storedBlob) error {
	for _, b := range blobs {
		for _, e := range b.extents {
			if slices.ContainsFunc(e.fragments, func(f storedFragment) bool { return f.live|f.trashed != 0 }) {
				return fmt.Errorf("uncollected copy under load: %v", b)
			}
		}
	}
	return nil
}
