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

// deleteFragments removes the first fragmentCount fragments of the only cold blob.
func (c *testCluster) deleteFragments(fragmentCount int) {
	inspected := testutil.MustSucceed(c.inspectObjects())[0]
	for position := range fragmentCount {
		node, batch := c.Node(c.getNodeID(position)), &storage.Batch{}
		id := blob.CopyID{Blob: inspected.Blobs[0].Ref.ID, Fragment: blob.GetPositionFragment(ring.Cold, position)}
		batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: inspected.Key, CopyID: id}.StorageKey())
		testutil.RequireNoError(c.t, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	}
}

// surveyAllPartitions returns the status that follows from new surveys alone.
func (c *testCluster) surveyAllPartitions() (status controlapi.Status) {
	c.requestSurveys()
	c.World.RunFor(2 * time.Minute)
	c.surveys.AddToStatus(c.Map(), &status)
	if status.Redundancy.UnsurveyedPartitionCount > 0 {
		c.t.Fatalf("redundancy=%+v, expected current surveys", status.Redundancy)
	}
	return status
}

func TestBlobWithoutAnchorAndFragmentsCountsAsLost(t *testing.T) {
	t.Parallel()
	c := newClusterWithLostAnchor(t)
	c.deleteFragments(ring.Cold.CopyCount())
	status := c.surveyAllPartitions()
	if status.Statistics.LostObjectCount != 1 || status.Statistics.DegradedObjectCount != 0 {
		t.Errorf("statistics=%+v, expected only one lost object", status.Statistics)
	}
}

func TestBlobWithoutAnchorIsCountedOnlyByItsColdPartition(t *testing.T) {
	t.Parallel()
	c := newClusterWithLostAnchor(t)
	c.deleteFragments(ring.Cold.CopyCount() - 1)
	if status := c.surveyAllPartitions(); status.Statistics.LostObjectCount != 1 || status.Statistics.DegradedObjectCount != 0 {
		t.Errorf("statistics=%+v, expected only one lost object", status.Statistics)
	}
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
	for second := range 120 {
		c.World.RunFor(time.Second)
		if statistics := c.sumStatistics(); statistics.DegradedObjectCount > 0 || statistics.ScanningPartitionCount == 0 {
			t.Fatalf("second=%d statistics=%+v, expected an unconfirmed partition and no degraded object", second, statistics)
		}
	}
	if gauges := c.servers[c.getNodeID(0)].Statistics(); gauges.ScanningPartitionCount != 1 {
		t.Errorf("gauges=%+v, expected that the node counts the unconfirmed partition", gauges)
	}
	c.Network.Intercept = nil
	c.World.RunFor(3 * time.Minute)
	if statistics := c.sumStatistics(); statistics != (controlapi.Statistics{}) {
		t.Errorf("statistics=%+v after the holder has answered, expected no counts", statistics)
	}
}

func TestMissingCopyIsDegradedAlthoughAnotherHolderIsSlow(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.deleteFragments(1)
	slowPeer := rpc.NodePeer(c.getNodeID(ring.Cold.CopyCount() - 1))
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == slowPeer && method.Name == "blob.inventory" || method.Name == "blob.put_copies"
	}
	if status := c.surveyAllPartitions(); status.Statistics.DegradedObjectCount != 1 {
		t.Errorf("statistics=%+v, expected one degraded object", status.Statistics)
	}
}
