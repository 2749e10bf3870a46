package removal_test

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

func (c *testCluster) rebuildPartition() {
	partitions := []controlapi.PartitionEpoch{{Partition: c.partition, Epoch: c.getPlacement().Epoch}}
	c.applyAdminChange(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{Partitions: partitions, Reason: "lost disks"}})
}

// uploadUnrecordedParts stores parts that no record mentions, as if a rebuild had lost every write of their upload.
func (c *testCluster) uploadUnrecordedParts(name string, class blob.Class, partCount, partSize int) {
	key := catalog.MakeObjectKey(c.bucket, name)
	for range partCount {
		write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, class) })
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
				c.uploadUnrecordedParts(makeName(0), blob.Streamed, partCount, partSize)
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
	t.Parallel()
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

// putMultipartObject stores an object of one part.
func (c *testCluster) putMultipartObject(name string) {
	target, uploadID := c.makeTarget(name), c.uploadParts(name, 1)
	parts := []object.CompletedPart{{Number: 1, ETag: fmt.Sprintf("%x", md5.Sum([]byte("part")))}}
	c.requireNoError(c.runTask(c.gateway.Process, func() error {
		_, err := c.objects.CompleteUpload(object.CompleteUploadInput{Target: target, UploadID: uploadID, Parts: parts})
		return err
	}))
}

func TestPartsThatAClientDeletesAfterARebuildAreGarbage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("tenant-breaker-minimum=0")
	c.putMultipartObject("object")
	c.rebuildPartition()
	c.startDaemons()
	c.World.RunFor(30 * time.Second)
	c.deleteObject("object")
	c.waitUntil("the parts are collected", func() bool { return c.readInventory().liveCount == 0 })
	requireEqual(c, "orphan_count", len(c.queryLog("", removal.ReasonOrphan)), 0)
}

func TestPartsOfLostUploadStayAfterLaterWrite(t *testing.T) {
	t.Parallel()
	// Writes that are a minute apart raise the fence of buffered blobs above the parts.
	for _, class := range []blob.Class{blob.Streamed, blob.Buffered} {
		t.Run(fmt.Sprint("class=", class), func(t *testing.T) {
			const partCount = 3
			c := newTestCluster(t, 1, ring.Hot)
			c.changeSettings("orphan-age=6m", "trash-retention=30s", "tenant-breaker-minimum=0")
			c.uploadUnrecordedParts(makeName(0), class, partCount, 1000)
			c.rebuildPartition()
			c.startDaemons()
			c.World.RunFor(30 * time.Second)
			c.putMultipartObject(makeName(0))
			c.World.RunFor(time.Minute)
			c.putObjects(1)
			c.World.RunFor(4 * time.Minute)
			liveCount := (1 + partCount) * c.policy.CopyCount()
			requireEqual(c, "live_count before orphan-age", c.readInventory().liveCount, liveCount)
			requireEqual(c, "is_tripped before orphan-age", c.Map().IsBreakerTripped(1), false)
			c.waitUntil("the breaker trips", func() bool { return c.Map().IsBreakerTripped(1) })
			requireEqual(c, "live_count at the trip", c.readInventory().liveCount, liveCount)

			c.applyAdminChange(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 100}})
			c.waitUntil("the parts are collected", func() bool { return c.readInventory().liveCount == c.policy.CopyCount() })
			c.checkContents(1)
		})
	}
}

func TestReclaimedTombstoneDoesNotShortenOrphanAgeAfterRebuild(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		const partCount = 3
		c.changeSettings("orphan-age=6m", "tombstone-retention=1s", "trash-retention=1s")
		c.uploadUnrecordedParts("upload", blob.Streamed, partCount, 1000)
		c.uploadOrphan("object")
		c.rebuildPartition()
		c.startDaemons()
		c.World.RunFor(30 * time.Second)
		c.putObjects(1)
		c.deleteObjects()
		c.World.RunFor(4 * time.Minute)
		requireEqual(c, "inventory before orphan-age", c.readInventory(), c.makeInventory(partCount+1, 0, 0))
		c.waitForInventory(inventory{})
	})
}
