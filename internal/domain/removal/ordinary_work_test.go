package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/sim"
)

func TestLapsedPermitsTripNoBreaker(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const objectCount = 8
		c.changeSettings("tenant-breaker-minimum=8")
		c.putObjects(objectCount)
		lapsedCount := 0
		c.onPermit = func(node *sim.Process) {
			if lapsedCount < 3 {
				lapsedCount++
				node.Sleep(controlapi.PermitDuration)
			}
		}
		selector := &controlapi.PurgeSelector{Bucket: c.bucket}
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: selector})
		c.startDaemons()
		c.waitUntil("all versions are purged", func() bool { return c.countTrashedVersions(object.PurgeVersion) == objectCount })
		c.requireRefusal("lapsed")

		// The removals that took effect were not refunded.
		c.applyAdminChange(controlapi.AdminChange{CancelPurge: selector})
		c.putObject("last")
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: selector})
		c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
	})
}

func TestOrphansOfAReturningNodeArePaced(t *testing.T) {
	for _, orphanAge := range []string{"orphan-age=24h", "orphan-age=10s"} {
		t.Run(orphanAge, func(t *testing.T) {
			runForPolicies(t, func(c *testCluster) {
				c.changeSettings("tombstone-retention=1s", "trash-retention=1s", "tenant-breaker-minimum=8", orphanAge)
				c.putObjects(10)
				c.startDaemons()
				c.World.RunFor(10 * time.Second)
				absent, current := c.getNodeID(1), c.getPlacement().Current
				c.pauseNode(absent)
				c.movePartition(swapPositions(current, 1, len(current)-1))
				c.deleteObjects()
				c.waitForInventory(inventory{liveCount: 10, recordCount: 10})
				c.resumeNode(absent)
				for _, liveCount := range []int{6, 2} {
					c.waitForInventory(inventory{liveCount: liveCount})
					c.requireStableInventory(inventory{liveCount: liveCount})
					c.stopDaemons()
					c.World.RunFor(65 * time.Minute)
					c.startDaemons()
				}
				c.waitForInventory(inventory{})
				c.requireRefusal(controlapi.PacingMessage)
			})
		})
	}
}

func (c *testCluster) uploadOrphan(name string) {
	key := catalog.MakeObjectKey(c.bucket, name)
	write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Streamed) })
	callGateway(c, func() (*blob.Upload, error) {
		return c.gateway.Blobs.UploadBytes(key, write.ID, write.Origin, make([]byte, 100_000))
	})
}

func TestOrphanIsChargedOnceForAllItsHolders(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("trash-retention=1s", "orphan-age=10s", "tenant-breaker-minimum=13")
		c.putObjects(12)
		c.uploadOrphan("orphan")
		// Every holder reads the record before the first raises the fence.
		c.onPermit = func(node *sim.Process) { node.Sleep(2 * time.Second) }
		c.startDaemons()
		c.waitForInventory(c.makeInventory(12, 0, 13))
		requireEqual(c, "has_several_holders", len(c.queryLog(removal.ActionTrashed, removal.ReasonOrphan)) > 1, true)
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
		c.waitUntil("all versions are purged", func() bool { return c.countTrashedVersions(object.PurgeVersion) == 12 })
	})
}

func TestOrphanAwaitsSecondPrimaryWithoutTrippingTheBreaker(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("trash-retention=1s", "orphan-age=1m", "tenant-breaker-minimum=2")
	c.putObjects(1)
	c.uploadOrphan(makeName(0))
	// The checkpoint then lies above the record of that key.
	c.putObject("later")
	c.startDaemons()
	c.World.RunFor(20 * time.Second)
	absent := []ring.NodeID{c.getNodeID(1), c.getNodeID(2)}
	for _, id := range absent {
		c.pauseNode(id)
	}
	c.World.RunFor(4 * time.Minute)
	requireEqual(c, "trashed_count", len(c.queryLog(removal.ActionTrashed, removal.ReasonOrphan)), 0)
	requireEqual(c, "is_tripped", c.Map().IsBreakerTripped(1), false)
	for _, id := range absent {
		c.resumeNode(id)
	}
	c.waitUntil("the orphan is trashed", func() bool { return len(c.queryLog(removal.ActionTrashed, removal.ReasonOrphan)) > 0 })
}

func TestOrphansFromBeforeARebuildTripTheBreaker(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tombstone-retention=1s", "trash-retention=1s", "tenant-breaker-minimum=0")
		c.uploadOrphan("orphan")
		c.putObjects(1)
		c.deleteObjects()
		c.startDaemons()
		c.waitUntil("a permit is refused", func() bool { return len(c.queryLog(removal.ActionRefused, "")) > 0 })
		c.requireRefusal(controlapi.PacingMessage)
		requireEqual(c, "is_tripped", c.Map().IsBreakerTripped(1), false)
		partitions := []controlapi.PartitionEpoch{{Partition: c.partition, Epoch: c.getPlacement().Epoch}}
		c.applyAdminChange(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{Partitions: partitions, Reason: "lost disks"}})
		c.changeSettings("orphan-age=10s")
		c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
	})
}
