package register_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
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
	t.Parallel()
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
	t.Parallel()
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

// readStoredRecord returns the storage key and the value of the only record of a node.
func (c *scriptedCluster) readStoredRecord(id ring.NodeID) (key, value []byte) {
	iterator := testutil.MustSucceed(c.Node(id).Store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}))
	defer iterator.Close()
	iterator.Last()
	return bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
}

func (c *scriptedCluster) overwriteStoredRecord(id ring.NodeID, key, value []byte) {
	var batch storage.Batch
	batch.Set(key, value)
	c.requireNoError(c.runTask(c.daemon, func() error { return storage.CommitAndWait(c.daemon.Process, c.Node(id).Store, &batch) }))
}

func TestReadOutvotesSilentlyOlderRecord(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 100)
	key, older := c.readStoredRecord(2)
	for value := uint64(1); value <= omittedValueCount; value++ {
		c.writeValue(firstKey, value)
		c.requireNoError(c.takeCheckpoint())
		c.overwriteStoredRecord(2, key, older)
		c.readAtNode(2, value)
	}
}

func TestComparisonRestoresContentsOfMajority(t *testing.T) {
	t.Parallel()
	const expected = 0x1122334455667788
	for id := ring.NodeID(1); id <= 3; id++ {
		c := newScriptedCluster(t, swapMachine{})
		c.writeValue(firstKey, expected)
		c.requireNoError(c.takeCheckpoint())
		key, value := c.readStoredRecord(id)
		c.overwriteStoredRecord(id, key, bytes.Replace(value, operation{value: expected}.encode(), operation{value: 1}.encode(), 1))
		c.requireNoError(c.runTask(c.daemon, func() error {
			placement := catalogtest.GetPlacement(c.Map(), hotPartition)
			keys, _, err := c.daemon.Records.FindDivergentKeys(placement, "")
			if err != nil || len(keys) != 1 {
				t.Errorf("node=%d divergent_keys=%v error=%v, expected one key", id, keys, err)
			}
			return c.daemon.Records.RewriteKeys(placement, keys)
		}))
		c.requireNoError(c.takeCheckpoint())
		c.requireNoDivergence()
		c.readAtNode(id, expected)
	}
}
