package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// Until rpc.GateBucketRecovery nothing repairs those copies.
func TestCorruptCopiesOfDroppedBucketAreNotCounted(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.corruptFirstObject(3)
	c.waitForHealth(repair.Lost)
	// The daemon of each holder counts the object.
	c.waitForStatistics(controlapi.Statistics{LostObjectCount: 3})

	restored := c.Map().Snapshot()
	restored.Revision, restored.Buckets, restored.LastDroppedBucket = restored.Revision+1, nil, uint64(catalogtest.HotBucket)
	restored.ClusterVersion = uint8(rpc.ClusterVersion4)
	c.Publisher.Publish(testutil.MustSucceed(catalog.NewMapFromSnapshot(restored)))
	c.waitForStatistics(controlapi.Statistics{})
	counts := c.countDaemonRequests()
	c.World.RunFor(time.Minute)
	if counts["redundancy.save_progress"] > 0 {
		t.Errorf("requests=%v, expected no further change of the counts", counts)
	}
}
