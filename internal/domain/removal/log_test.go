package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// crashNodes restarts all nodes, without daemons, after the first event that makes isDue hold.
func (c *testCluster) crashNodes(isDue func() bool) {
	requireEqual(c, "is_due", c.World.RunUntil(5*time.Minute, isDue), true)
	c.stopDaemons()
	for _, node := range c.Nodes {
		c.Kill(node.ID)
	}
	for _, node := range c.Nodes {
		c.restartNode(node.ID)
	}
	requireEqual(c, "is_active", c.WaitUntilActive(time.Minute), true)
}

func TestRemovedRecordsAreLoggedDespiteCrash(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(3)
		c.deleteObjects()
		c.startDaemons()
		c.requireStableInventory(c.makeInventory(0, 3, 3))
		initialCount := c.readInventory().recordCount
		c.changeSettings("tombstone-retention=0s")
		c.crashNodes(func() bool { return c.readInventory().recordCount < initialCount })
		entries := c.queryLog(removal.ActionRemoved, removal.Reason(register.ReasonTombstone))
		requireEqual(c, "entry_count", len(entries), initialCount-c.readInventory().recordCount)
	})
}

func TestPurgedVersionIsLoggedDespiteCrash(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(1)
		c.applyAdminChange(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: c.bucket}})
		c.startDaemons()
		var hasSentUpdate bool
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			hasSentUpdate = hasSentUpdate || method.Name == "register.update"
			return 0, false
		}
		c.crashNodes(func() bool { return hasSentUpdate })
		entries := c.queryLog(removal.ActionUnknown, removal.Reason(object.PurgeVersion.String()))
		requireEqual(c, "entry_count", len(entries), 1)
		requireEqual(c, "name", entries[0].Key.Name(), makeName(0))
	})
}
