package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

func (c *testCluster) fillVoters() {
	for _, device := range c.getPlacement().Voters() {
		c.Node(ring.NodeID(device)).Store.SetFull(true)
	}
}

func TestAbandonedWritesLeaveTheReserve(t *testing.T) {
	const writeCount = 100
	c := newTestCluster(t, 1, ring.Hot)
	var writes []register.Write
	for index := range writeCount {
		key := catalog.MakeObjectKey(c.bucket, makeName(index))
		writes = append(writes, callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Buffered) }))
	}
	c.fillVoters()
	for _, write := range writes {
		c.requireNoError(c.runTask(c.gateway.Process, func() error { c.gateway.Records.Abandon(write); return nil }))
	}
	c.World.RunFor(5 * time.Second)
	testutil.ExpectFailure(t, "each abandoned write adds a record to the reserve of full devices",
		c.readInventory() == c.makeInventory(0, 0, writeCount))
}
