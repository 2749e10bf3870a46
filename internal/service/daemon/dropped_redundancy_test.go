package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
)

func TestCopiesOfDroppedBucketAreRepairedAndMoved(t *testing.T) {
	t.Parallel()
	for name, runDaemons := range map[string]func(c *testCluster){
		"lost copy": func(c *testCluster) {
			c.requestSurveys()
			c.World.RunFor(2 * time.Minute)
		},
		"removed device": func(c *testCluster) {
			c.removeDevice(1)
			c.waitUntil("the move is reported", c.isMoveReported)
			c.commitMove()
			c.World.RunFor(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForPolicies(t, func(t *testing.T, c *testCluster) {
				c.putObjects(1)
				c.putIndirectBlobs()
				c.waitForCheckpoint()
				buckets := c.Map().Snapshot().Buckets
				if name == "lost copy" {
					c.deleteFirstCopy()
				}
				c.publishBuckets(nil)
				runDaemons(c)
				c.waitForStatistics(controlapi.Statistics{})

				// The inspection must precede any repair that the return of the bucket causes.
				c.killDaemons()
				c.publishBuckets(buckets)
				c.requireHealth(repair.Complete)
				c.checkContents()
			})
		})
	}
}

func TestCorruptCopyOfDroppedBucketIsRepaired(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.killDaemons()
	c.corruptFirstObject(1)
	c.waitForHealth(repair.Degraded)
	c.publishBuckets(nil)
	c.restartDaemons()
	c.waitForHealth(repair.Complete)
}

// publishBuckets drops all other buckets.
func (c *testCluster) publishBuckets(buckets []*catalog.Bucket) {
	snapshot := c.Map().Snapshot()
	snapshot.Revision, snapshot.Buckets, snapshot.LastDroppedBucket = snapshot.Revision+1, buckets, uint64(catalogtest.ColdBucket)
	c.Publisher.Publish(testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot)))
	c.World.RunFor(time.Second)
}

// putIndirectBlobs stores a part that only a manifest names, and one that only a part record names.
func (c *testCluster) putIndirectBlobs() {
	for _, name := range []string{"multipart-complete", "multipart-open"} {
		c.requireSuccess(func() error {
			target := c.makeTarget(name)
			upload := testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target}))
			part, err := c.objects.UploadPart(object.UploadPartInput{Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload([]byte(name))})
			if err == nil && name == "multipart-complete" {
				c.contents[name] = []byte(name)
				parts := []object.CompletedPart{{Number: 1, ETag: part.ETag}}
				_, err = c.objects.CompleteUpload(object.CompleteUploadInput{Target: target, UploadID: upload.UploadID, Parts: parts})
			}
			return err
		})
	}
}
