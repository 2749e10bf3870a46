package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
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

// prepareInternalBatch returns internal updates of checkpointed keys that have the value 1.
func prepareInternalBatch(t *testing.T) (*scriptedCluster, []register.BatchedWrite) {
	c := newScriptedCluster(t, swapMachine{})
	keys := make([]catalog.Key, 8)
	for index := range keys {
		keys[index] = makeOutageKey(index)
		c.writeValue(keys[index], 1)
	}
	c.requireNoError(c.takeCheckpoint())
	return c, c.makeBatch(nil, keys...)
}

func (c *scriptedCluster) exhaustReserves() {
	for _, node := range c.Nodes {
		node.Store.ExhaustReserve()
	}
}

// A key with an intent is readable only after another proposal, for which the share of reads would not suffice.
func TestIntentsLeaveSpaceOfReads(t *testing.T) {
	t.Parallel()
	c, writes := prepareInternalBatch(t)
	c.exhaustReserves()
	c.commitBatch(&c.Node(4).Client, writes)
	for _, write := range writes {
		c.requireCode(write.Err, rpc.CodeNoSpace)
		c.requireValue(write.Write.Key, 1)
	}
}

// The reserve ends between the two proposals of a batch. The share of reads then resolves only the first few intents of a ballot.
func TestReadsOfBatchThatExhaustsReserveWithItsIntents(t *testing.T) {
	t.Parallel()
	c, writes := prepareInternalBatch(t)
	hasIntents := false
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		hasIntents = hasIntents || method.Name == "register.accept"
		if method.Name == "register.fetch" && hasIntents {
			c.exhaustReserves()
		}
		return 0, false
	}
	c.commitBatch(&c.Node(4).Client, writes)
	failureCount := 0
	for _, write := range writes {
		c.requireCode(write.Err, rpc.CodeNoSpace)
		if c.runTask(c.gateway, func() error {
			_, err := executeOperation(c.gateway, write.Write.Key, operation{})
			return err
		}) != nil {
			failureCount++
		}
	}
	testutil.ExpectFailure(t, "keys with an intent are unreadable while the reserve is exhausted", failureCount > 0)
}
