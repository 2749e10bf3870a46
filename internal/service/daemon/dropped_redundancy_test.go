package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
)

func TestCopiesOfDroppedBucketAreRepairedAndMoved(t *testing.T) {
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
			c := newTestCluster(t, 1, ring.Hot)
			c.putObjects(1)
			c.waitForCheckpoint()
			publishBuckets := func(buckets []*catalog.Bucket) {
				snapshot := c.Map().Snapshot()
				snapshot.Revision, snapshot.Buckets, snapshot.LastDroppedBucket = snapshot.Revision+1, buckets, uint64(catalogtest.HotBucket)
				c.Publisher.Publish(testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot)))
				c.World.RunFor(time.Second)
			}
			buckets := c.Map().Snapshot().Buckets
			if name == "lost copy" {
				c.deleteFirstCopy()
			}
			publishBuckets(nil)
			runDaemons(c)

			// The inspection needs the bucket, and must precede any repair that its return causes.
			c.killDaemons()
			publishBuckets(buckets)
			testutil.ExpectFailure(t, "the copies of a dropped bucket are neither repaired nor moved", !c.hasHealth(repair.Complete))
			c.restartDaemons()
			c.requestSurveys()
			c.waitForHealth(repair.Complete)
			c.checkContents()
		})
	}
}
