package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

func (c *testCluster) querySurplusRemovalCount(id ring.NodeID) uint64 {
	return callGateway(c, func() (*blob.InventoryPage, error) {
		return c.gateway.Blobs.ListCopies(c.getPlacement(), ring.DeviceID(id), blob.Query{}, nil, c.World.Now().Add(time.Minute))
	}).SurplusRemovalCount
}

func TestInventoryCountsOnlySurplusRemovals(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		primary, handoff := c.trashSurplusCopy()
		requireEqual(c, "handoff_count", c.querySurplusRemovalCount(handoff), 1)
		c.deleteObjects()
		c.changeSettings("trash-retention=1s")
		c.waitUntil("the copies are freed", func() bool { return len(c.listCopies(primary))+len(c.listCopies(handoff)) == 0 })
		requireEqual(c, "handoff_count after the second removal", c.querySurplusRemovalCount(handoff), 1)
		requireEqual(c, "primary_count", c.querySurplusRemovalCount(primary), 0)
	})
}
