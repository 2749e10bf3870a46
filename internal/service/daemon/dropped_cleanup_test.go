package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

// The cleanup of a deleted bucket has removed the fragments, but not yet the record.
func TestDeletedBucketThatRestoreDropsHasNoLostObjects(t *testing.T) {
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.killDaemons()
	c.deleteFragments(ring.Cold.MinListLength())
	buckets := c.Map().Snapshot().Buckets
	for index, bucket := range buckets {
		buckets[index] = new(*bucket)
		buckets[index].State = catalog.BucketDeleted
	}
	c.publishBuckets(buckets)
	c.publishBuckets(nil)
	c.restartDaemons()
	c.requestSurveys()
	c.World.RunFor(2 * time.Minute)
	testutil.ExpectFailure(t, "the remaining records of a deleted bucket count as lost after a restore", c.sumStatistics().LostObjectCount > 0)
}
