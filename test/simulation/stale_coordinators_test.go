package simulation

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

// A node misses changes of the buckets that return meanwhile. It keeps its catalog lease, and so proposes without a confirmation.
func TestSimulationWithStaleCoordinators(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 24, func(seed uint64) (map[string]int, error) {
		world := sim.NewWorld(seed)
		defer world.Close()
		c := newCluster(world, drawOptions(world))
		c.controllers.hasStoppedLeaseClocks = true
		w := startWorkload(c, false)
		c.StartMessageFaults()
		for range 3 {
			world.RunFor(c.TimeScale)
			newFaultSet(w).missBucketChanges()
			w.injectFaults(3)
		}
		w.checkRecovery()
		return c.collectResult()
	}, "catalog_lease.stale", "barrier.passed")
}

// missBucketChanges pauses a primary and a gateway during a change of each bucket. They resume with their old catalog, while up to
// two other nodes crash.
func (f *faultSet) missBucketChanges() {
	var primaries []*host
	for placement := range f.getMap().AllPlacements() {
		if placement.Partition.Policy() == f.options.policy {
			primaries = append(primaries, f.hosts[f.getMap().FindDevice(placement.Current[0]).Node-1])
		}
	}
	primary := sim.DrawElement(f.world, primaries...)
	stale := []*follower{primary.node, sim.DrawElement(f.world, f.gateways...).follower}
	for _, process := range stale {
		process.Pause()
	}
	pendingCount := 0
	for bucket := range f.getMap().AllBuckets() {
		pendingCount++
		f.admin.Go(func() {
			// The oracle follows the changes that have returned.
			_, _ = f.admin.controller.ChangeBucket(controlapi.BucketChange{Configure: &controlapi.BucketConfiguration{
				Bucket: bucket.ID, IfRevision: bucket.Revision, Name: "tagging", Document: fmt.Append(nil, bucket.Revision),
			}})
			pendingCount--
		})
	}
	f.world.RunUntil(listingTimeout, func() bool { return pendingCount == 0 })
	for _, process := range stale {
		process.isCatalogFrozen = true
		process.Resume()
		f.ScheduleUndo(func() { process.isCatalogFrozen = false })
	}
	for range 2 {
		if other := sim.DrawElement(f.world, f.hosts...); other != primary && !other.isDestroyed {
			f.crashNode(other)
		}
	}
}
