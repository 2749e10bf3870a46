package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// dropBucketWithoutFragments removes most fragments of the only key, but not its record, and then drops its bucket.
func (c *testCluster) dropBucketWithoutFragments() {
	c.waitForCheckpoint()
	c.killDaemons()
	c.deleteFragments(ring.Cold.CopyCount() - 1)
	c.publishBuckets(nil)
	c.restartDaemons()
	c.requestSurveys()
	c.World.RunFor(2 * time.Minute)
}

func (c *testCluster) publishFinishedBucket() {
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{FinishedDroppedBuckets: []catalog.BucketID{catalogtest.ColdBucket}}))
}

func TestDeletedBucketThatRestoreDropsHasNoLostObjects(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.requireSuccess(func() error {
		target := c.makeTarget("open")
		upload := testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: target}))
		_, err := c.objects.UploadPart(object.UploadPartInput{
			Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload([]byte("part")),
		})
		return err
	})
	c.dropBucketWithoutFragments()
	if statistics := c.sumStatistics(); statistics.LostObjectCount != 1 {
		t.Fatalf("statistics=%+v, expected a lost object while no device has reported the deletion", statistics)
	}
	c.publishFinishedBucket()
	c.World.RunFor(2 * time.Minute)
	c.waitForStatistics(controlapi.Statistics{})

	// That device holds the last fragment.
	c.stopNode(c.getNodeID(ring.Cold.CopyCount() - 1))
	if objects := testutil.MustSucceed(c.inspectObjects()); len(objects) != 1 || len(objects[0].Blobs) > 0 || objects[0].Err != nil {
		t.Errorf("objects=%+v with a silent primary, expected one without a blob or an error", objects)
	}
}

// A restore has returned the deleted bucket while the reporting device was absent, and a second one has dropped it.
func TestVersionInFinishedDroppedBucketCountsAsLost(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.publishFinishedBucket()
	c.dropBucketWithoutFragments()
	if statistics := c.sumStatistics(); statistics.LostObjectCount != 1 || !c.Map().IsDroppedBucketFinished(catalogtest.ColdBucket) {
		t.Errorf("statistics=%+v, expected a lost object in a finished bucket", statistics)
	}
}
