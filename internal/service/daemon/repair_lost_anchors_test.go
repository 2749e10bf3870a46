package daemon

import (
	"math"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

// newClusterWithLostAnchor has one cold version in the hot bucket, whose anchor a rebuild has lost.
func newClusterWithLostAnchor(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, ring.Cold)
	c.requireSuccess(func() error {
		_, err := c.objects.Put(object.PutInput{
			Target:  object.Target{Bucket: catalogtest.HotBucket, Name: "key", Authorizer: c.makeTarget("").Authorizer},
			Payload: makePayload(make([]byte, 100_000)), Attributes: object.Attributes{StorageClass: lifecycle.StandardIA},
		})
		return err
	})
	anchors, err := c.inspectObjects()
	if err != nil || len(anchors) != 1 || anchors[0].Key.Kind() != catalog.KindAnchor {
		t.Fatalf("objects=%v error=%v, expected one anchor", anchors, err)
	}
	node := c.Node(c.getNodeID(0))
	objects, _ := newServices(&node.Client)
	permit := object.Permit{Epoch: c.Map().Epoch, Revision: c.Map().Revision, ExpiresAt: math.MaxInt64}
	if err := c.runTask(node.Process, func() error {
		return objects.ExecuteRemoval(object.Removal{Kind: object.ReleaseAnchor, Key: anchors[0].Key}, permit)
	}); err != nil {
		t.Fatal(err)
	}
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), c.partition))
	c.World.RunFor(time.Minute)
	c.waitForCheckpoint()
	return c
}

func (c *testCluster) requireCompleteLostAnchor() {
	c.t.Helper()
	objects, err := c.inspectObjects()
	if err != nil || len(objects) != 1 || len(objects[0].Blobs) != 1 || objects[0].ComputeHealth(c.Map()) != repair.Complete {
		c.t.Fatalf("objects=%+v error=%v, expected one complete blob", objects, err)
	}
}

func TestDrainWaitsForFragmentOfLostAnchor(t *testing.T) {
	t.Parallel()
	c := newClusterWithLostAnchor(t)
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	c.dropRequests("blob.put_copies")
	c.commitMove()
	c.RestartWithLoss(spareDevice, nil)
	c.World.RunFor(time.Minute)
	if c.isDrainReported() {
		t.Fatal("the drain was reported while the new primary lacked its fragment")
	}
	c.dropRequests("")
	c.World.RunFor(time.Minute)
	c.waitUntil("drain", c.isDrainReported)
	c.requireCompleteLostAnchor()
}

// The holders that are down and those that time out have all fragments between them, and the other devices list none.
func TestMoveWaitsWhileNoHolderListsLostAnchor(t *testing.T) {
	t.Parallel()
	const firstDownPosition = 7
	c := newClusterWithLostAnchor(t)
	isHolder := map[uint32]bool{}
	for position := range ring.Cold.CopyCount() {
		isHolder[uint32(c.getNodeID(position))] = true
	}
	for position := firstDownPosition; position < ring.Cold.CopyCount(); position++ {
		c.stopNode(c.getNodeID(position))
	}
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "blob.inventory" && isHolder[to.ID]
	}
	c.removeDevice(firstDownPosition - 1)
	c.World.RunFor(3 * time.Minute)
	if c.isMoveReported() {
		t.Fatal("the move was reported although no holder had answered")
	}
	c.dropRequests("")
	for position := firstDownPosition; position < ring.Cold.CopyCount(); position++ {
		c.Restart(c.getNodeID(position))
	}
	c.World.RunFor(2 * time.Minute)
	c.waitUntil("move", c.isMoveReported)
	c.commitMove()
	c.requireCompleteLostAnchor()
}
