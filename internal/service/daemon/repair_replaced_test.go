package daemon

import (
	"cmp"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

func TestInspectionFollowsMultipartObjectThatWasReplacedAndCollected(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.killDaemons()
	target, worst := c.makeTarget("multipart"), repair.Complete
	replaceAndCollect := func() (err error) {
		for _, node := range c.Nodes {
			var batch storage.Batch
			err = cmp.Or(err, node.Disk.Blobs.ScanCopies(c.partition, "", "", func(info blob.CopyInfo) bool {
				if info.Owner.Name() == target.Name {
					batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: info.Owner, CopyID: info.Header.CopyID()}.StorageKey())
				}
				return true
			}), storage.CommitAndWait(c.gateway.Process, node.Store, &batch))
		}
		_, putErr := c.objects.Put(object.PutInput{Target: target, Payload: makePayload([]byte("new"))})
		c.gateway.Process.Sleep(time.Second)
		return cmp.Or(err, putErr)
	}
	c.requireSuccess(func() error {
		// The first object fills a batch, so the manifest is read after the first visit.
		testutil.MustSucceed(c.objects.Put(object.PutInput{Target: c.makeTarget("first"), Payload: makePayload(make([]byte, 16<<20))}))
		upload := testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target}))
		part := testutil.MustSucceed(c.objects.UploadPart(object.UploadPartInput{
			Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload([]byte("old")),
		}))
		testutil.MustSucceed(c.objects.CompleteUpload(object.CompleteUploadInput{
			Target: target, UploadID: upload.UploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}},
		}))
		_, inspector := newServices(c.gateway)
		inspector = inspector.WithThrottle(repair.NewThrottle(c.gateway.Process, repair.DefaultBytesPerSecond))
		_, err := inspector.InspectPage(c.getPlacement(), repair.FirstCursor, repair.ReadContents, func(objects []repair.Object) {
			worst = max(worst, objects[0].ComputeHealth(c.Map()))
			if objects[0].Key.Name() != target.Name {
				testutil.RequireNoError(t, replaceAndCollect())
			}
		})
		return err
	})
	if worst != repair.Complete {
		t.Errorf("health=%v, expected complete", worst)
	}
}
