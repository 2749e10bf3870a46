package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

func (c *testCluster) rebuildPartition() {
	partitions := []controlapi.PartitionEpoch{{Partition: c.partition, Epoch: c.getPlacement().Epoch}}
	c.applyAdminChange(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{Partitions: partitions, Reason: "lost disks"}})
}

// uploadUnrecordedParts stores parts that no record mentions, as if a rebuild had lost every write of their upload.
func (c *testCluster) uploadUnrecordedParts(name string, partCount, partSize int) {
	key := catalog.MakeObjectKey(c.bucket, name)
	for range partCount {
		write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Streamed) })
		write.Origin.Upload = &catalog.UploadID{1}
		callGateway(c, func() (*blob.Upload, error) {
			return c.gateway.Blobs.UploadBytes(key, write.ID, write.Origin, make([]byte, partSize))
		})
	}
}

func TestPartsWhoseRecordARebuildLostAreOrphans(t *testing.T) {
	for name, earlierCount := range map[string]int{"absent key": 0, "earlier record": 1} {
		t.Run(name, func(t *testing.T) {
			runForPolicies(t, func(c *testCluster) {
				const partCount, partSize = 3, 1000
				c.changeSettings("orphan-age=3m", "trash-retention=30s", "tenant-breaker-minimum=0")
				c.putObjects(earlierCount)
				c.uploadUnrecordedParts(makeName(0), partCount, partSize)
				c.rebuildPartition()
				c.startDaemons()
				c.World.RunFor(2 * time.Minute)
				liveCount := (earlierCount + partCount) * c.policy.CopyCount()
				requireEqual(c, "live_count before orphan-age", c.readInventory().liveCount, liveCount)
				c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
				requireEqual(c, "live_count at the trip", c.readInventory().liveCount, liveCount)
				requireEqual(c, "requested_byte_count", c.requestedByteCount, partCount*partSize)

				c.applyAdminChange(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 100}})
				c.waitUntil("the parts are collected", func() bool { return c.readInventory().liveCount == earlierCount*c.policy.CopyCount() })
			})
		})
	}
}

func TestPartsThatAClientAbortsAfterARebuildAreGarbage(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("tenant-breaker-minimum=0")
	uploadID := c.uploadParts("upload", 3)
	c.rebuildPartition()
	c.startDaemons()
	c.World.RunFor(30 * time.Second)
	c.requireNoError(c.runTask(c.gateway.Process, func() error { return c.objects.AbortUpload(c.makeTarget("upload"), uploadID) }))
	c.waitUntil("the parts are collected", func() bool { return c.readInventory().liveCount == 0 })
	// The second removal finds no record.
	c.changeSettings("tombstone-retention=0s")
	c.waitUntil("the tombstones are reclaimed", func() bool { return c.readInventory().recordCount == 0 })
	c.changeSettings("trash-retention=1s")
	c.waitForInventory(inventory{})
	requireEqual(c, "orphan_count", len(c.queryLog("", removal.ReasonOrphan)), 0)
}

func TestPartsOfLostUploadStayAfterLaterWrite(t *testing.T) {
	const partCount = 3
	c := newTestCluster(t, 1, ring.Hot)
	c.uploadUnrecordedParts(makeName(0), partCount, 1000)
	c.rebuildPartition()
	c.World.RunFor(30 * time.Second)
	c.requireNoRemoval(c.getNodeID(0), removal.JobSweep)
	c.putObjects(1)
	for position := range c.policy.CopyCount() {
		id := c.getNodeID(position)
		c.requireNoError(c.sendRequest(id, id, c.makeRequest(id, removal.JobSweep)))
	}
	c.checkContents(1)
	testutil.ExpectFailure(t, "a later write makes the parts of a lost upload garbage before orphan-age",
		c.readInventory() == c.makeInventory(1, partCount, 1) && len(c.queryLog("", removal.ReasonOrphan)) == 0)
}
