package register_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

func (c *scriptedCluster) requireNoDivergence() {
	c.t.Helper()
	c.requireNoError(c.runTask(c.daemon, func() error {
		keys, _, err := c.daemon.Records.FindDivergentKeys(catalogtest.GetPlacement(c.Map(), hotPartition), "")
		if len(keys) > 0 {
			c.t.Errorf("divergent_keys=%v, expected none", keys)
		}
		return err
	}))
}

func TestComparisonIgnoresReclaimedTombstonesAndRecentChanges(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 0)
	c.writeValue(secondKey, 1)
	c.requireNoError(c.takeCheckpoint())
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	c.requireNoError(err)
	c.requireNoError(c.executeRemoval(plan))
	c.dropRequests("register.accept", 2)
	c.writeValue(secondKey, 2)
	c.requireNoDivergence()
}

func TestRewriteDoesNotProposeVoidRecord(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.dropRequests("register.accept", 3)
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 4, 5)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	for _, node := range c.Nodes[:3] {
		plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
		c.requireNoError(err)
		c.requireNoError(c.executeRemoval(plan))
	}
	c.requireNoError(c.runTask(c.daemon, func() error {
		return c.daemon.Records.RewriteKeys(catalogtest.GetPlacement(c.Map(), hotPartition), []catalog.Key{firstKey})
	}))
	c.requireValue(firstKey, 0)
}
