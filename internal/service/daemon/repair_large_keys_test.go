package daemon

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// One blob lacks a copy, and lies in the first part, which must still decide the health of the whole object.
func TestObjectWithManyBlobsIsInspectedInParts(t *testing.T) {
	t.Parallel()
	const partCount, maxBlobCount = 4200, 4096
	c := newTestCluster(t, 1, ring.Hot)
	c.killDaemons()
	target := c.makeTarget("many-parts")
	c.requireSuccess(func() error {
		upload := testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target}))
		for number := 1; number <= partCount; number++ {
			testutil.MustSucceed(c.objects.UploadPart(object.UploadPartInput{
				Target: target, UploadID: upload.UploadID, PartNumber: number, Payload: makePayload([]byte("part")),
			}))
		}
		return nil
	})
	var copies []blob.CopyInfo
	node := c.Node(c.getNodeID(0))
	testutil.RequireNoError(t, node.Disk.Blobs.ScanCopies(c.partition, "", "", func(info blob.CopyInfo) bool {
		copies = append(copies, info)
		return true
	}))
	var batch storage.Batch
	lost := copies[len(copies)-1]
	batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: lost.Owner, CopyID: lost.Header.CopyID()}.StorageKey())
	var parts []repair.Object
	c.requireSuccess(func() error {
		testutil.RequireNoError(t, storage.CommitAndWait(c.gateway.Process, node.Store, &batch))
		_, inspector := newServices(c.gateway)
		_, err := inspector.WithPartialObjects().InspectPage(c.getPlacement(), repair.FirstCursor, repair.ReadIndexes,
			func(objects []repair.Object) { parts = slices.Concat(parts, objects) })
		return err
	})
	if len(parts) != 2 || !parts[0].IsPartial || parts[1].IsPartial {
		t.Fatalf("part_count=%d, expected a partial and a final part", len(parts))
	}
	if first, last := len(parts[0].Blobs), len(parts[1].Blobs); first != maxBlobCount || first+last != partCount {
		t.Errorf("blob_counts=%d and %d, expected %d and the rest of %d", first, last, maxBlobCount, partCount)
	}
	if health := parts[1].ComputeHealth(c.Map()); health != repair.Degraded {
		t.Errorf("health=%v, expected degraded", health)
	}
	c.restartDaemons()
	c.waitForHealth(repair.Complete)
}
