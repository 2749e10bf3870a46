package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// requestSurveys makes repair scan both partitions again.
func (c *testCluster) requestSurveys() {
	for placement := range c.Map().AllPlacements() {
		c.surveys.ApplyReports(c.Map(), 0, []controlapi.SurveyReport{{Kind: controlapi.SurveyRefuted, Partition: placement.Partition}}, 0)
	}
}

func TestBlobWithoutAnchorAndFragmentsCountsAsLost(t *testing.T) {
	t.Parallel()
	c := newClusterWithLostAnchor(t)
	inspected := testutil.MustSucceed(c.inspectObjects())[0]
	for position := range ring.Cold.CopyCount() {
		node, batch := c.Node(c.getNodeID(position)), &storage.Batch{}
		id := blob.CopyID{Blob: inspected.Blobs[0].Ref.ID, Fragment: blob.GetPositionFragment(ring.Cold, position)}
		batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: inspected.Key, CopyID: id}.StorageKey())
		testutil.RequireNoError(t, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	}
	c.requestSurveys()
	c.World.RunFor(2 * time.Minute)
	var status controlapi.Status
	c.surveys.AddToStatus(c.Map(), &status)
	if status.Redundancy.UnsurveyedPartitionCount > 0 {
		t.Fatalf("redundancy=%+v, expected current surveys", status.Redundancy)
	}
	testutil.ExpectFailure(t, "no survey counts a blob that has neither an anchor nor a fragment", status.Statistics.LostObjectCount == 0)
}

func TestObjectWithASlowHolderIsNotCountedAsDegraded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(3)
	c.waitForCheckpoint()
	slowPeer := rpc.NodePeer(c.getNodeID(ring.Cold.CopyCount() - 1))
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == slowPeer && (method.Name == "blob.inventory" || method.Name == "blob.put_copies")
	}
	c.requestSurveys()
	var maxDegradedCount int64
	for range 120 {
		c.World.RunFor(time.Second)
		maxDegradedCount = max(maxDegradedCount, c.sumStatistics().DegradedObjectCount)
	}
	testutil.ExpectFailure(t, "a copy whose holder misses an inventory counts as missing", maxDegradedCount > 0)
}
