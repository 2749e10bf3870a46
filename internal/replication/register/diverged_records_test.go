package register_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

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
