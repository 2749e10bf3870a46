package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

func TestUndecidedKeyDoesNotStopTheRepairOfItsPartition(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.killDaemons()

	// The coordinator crashes with a proposal that becomes obsolete. Then all other primaries fail.
	c.dropRequests("register.accept")
	writer := c.NewClient(rpc.RoleGateway)
	objects, _ := newServices(writer)
	writer.Process.Run(300*time.Millisecond, func() {
		_, _ = objects.Put(object.PutInput{Target: c.makeTarget("key-0001"), Payload: makePayload([]byte("failed"))})
	})
	writer.Process.Kill()
	c.stopNode(c.getNodeID(0))
	c.dropRequests("")
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.ColdBucket, func(*catalog.Bucket) {}))
	c.World.RunFor(time.Second)
	c.checkContents()
	for position := 1; position <= 4; position++ {
		c.stopNode(c.getNodeID(position))
	}
	c.Restart(c.getNodeID(0))
	c.RestartWithLoss(c.getNodeID(1), nil)
	c.restartDaemons()
	c.World.RunFor(3 * time.Minute)

	keys := []catalog.Key{catalog.MakeObjectKey(catalogtest.ColdBucket, "key-0000"), catalog.MakeObjectKey(catalogtest.ColdBucket, "key-0002")}
	c.requireSuccess(func() error {
		return c.inspector.InspectKeys(c.getPlacement(), keys, repair.ReadContents, func(objects []repair.Object) {
			for _, inspected := range objects {
				if margin := inspected.Blobs[0].ComputeMargin(); margin < 1 {
					t.Errorf("key=%v has margin=%d, expected a rebuilt fragment", inspected.Key, margin)
				}
			}
		})
	})
	if statistics := c.sumStatistics(); statistics.DegradedObjectCount != 3 {
		t.Errorf("statistics=%+v, expected 3 degraded objects", statistics)
	}
}
