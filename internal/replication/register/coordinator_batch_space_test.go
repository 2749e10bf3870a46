package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// deleteInBatch returns the writes with their results.
func (c *scriptedCluster) deleteInBatch(keys ...catalog.Key) []register.BatchedWrite {
	writes := c.makeBatch(registertest.Authorizer{}, keys...)
	for index := range writes {
		writes[index].Change.Command = operation{}.encode()
	}
	c.commitBatch(c.gateway, writes)
	c.World.RunFor(time.Second)
	return writes
}

func TestDeleteOfRecordTakesNoSpareTombstoneIntoEndOfReserve(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"absent key", "missed record"} {
		t.Run(kind, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			c.requireNoError(c.takeCheckpoint())
			c.Node(3).Store.LowerReserve()
			if kind == "missed record" {
				c.writeValue(secondKey, 1)
			}
			for _, write := range c.deleteInBatch(firstKey, secondKey) {
				c.requireNoError(write.Err)
			}
			if c.holdsRecord(3, secondKey) {
				t.Errorf("device 3 has stored the tombstone of key=%v, which frees none of its space", secondKey)
			}
		})
	}
}

func TestBatchDeletesRecordBesideRefusedWrite(t *testing.T) {
	t.Parallel()
	for _, value := range []uint64{0, 3} {
		c := newScriptedCluster(t, swapMachine{})
		c.writeValue(firstKey, 1)
		c.requireNoError(c.takeCheckpoint())
		for _, node := range c.Nodes {
			node.Store.LowerReserve()
		}
		writes := c.makeBatch(registertest.Authorizer{}, firstKey, secondKey)
		writes[0].Change.Command, writes[1].Change.Command = operation{}.encode(), operation{value: value}.encode()
		c.commitBatch(c.gateway, writes)
		if writes[0].Err != nil || rpc.GetCode(writes[1].Err) != rpc.CodeNoSpace {
			t.Errorf("value=%d: errors=[%v, %v], expected that only the write of the absent key lacks space", value, writes[0].Err, writes[1].Err)
		}
		c.requireValue(firstKey, 0)
	}
}

// Only the coordinator has space, and it learns that from the refusals of the batch.
func TestBatchDeletesRecordAfterVotersRefuseSpareTombstone(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	for _, node := range c.Nodes[1:] {
		node.Store.LowerReserve()
	}
	c.requireNoError(c.deleteInBatch(firstKey, secondKey)[0].Err)
	c.requireValue(firstKey, 0)
	c.requireValue(secondKey, 0)
}
