package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestMoveWaitsForRemovedHoldersThatAreBrieflyDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(2)
	settings := c.Map().Settings
	settings.RepairAfter = 2 * time.Minute
	delta := catalog.Delta{Settings: &settings}
	for position := 7; position < 12; position++ {
		id := c.getNodeID(position)
		c.stopNode(id)
		node, device := *c.Map().FindNode(id), *c.Map().FindDevice(ring.DeviceID(id))
		node.DownSince, device.IsRemoved = c.World.Now().UnixMilli(), true
		delta.Nodes, delta.Devices = append(delta.Nodes, &node), append(delta.Devices, &device)
	}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), delta))
	c.removeDevice(6)
	c.World.RunFor(time.Minute)
	if c.isMoveReported() {
		t.Fatal("the move was reported without its blobs before repair-after")
	}
	c.World.RunFor(time.Minute)
	c.waitUntil("move", c.isMoveReported)
}
