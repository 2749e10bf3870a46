package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// makeBatch returns a write of value 3 to each of keys.
func (c *scriptedCluster) makeBatch(authorizer register.Authorizer, keys ...catalog.Key) (writes []register.BatchedWrite) {
	for _, key := range keys {
		change := register.Change{Command: operation{value: 3}.encode(), Authorizer: authorizer}
		writes = append(writes, register.BatchedWrite{Write: c.beginWrite(key), Change: change})
	}
	return writes
}

func (c *scriptedCluster) commitBatch(client *registertest.Client, writes []register.BatchedWrite) {
	c.requireNoError(c.runTask(client, func() error { client.Records.CommitBatch(writes); return nil }))
}

// requireReplaced requires that each of writes has succeeded, and has replaced the expected value.
func (c *scriptedCluster) requireReplaced(writes []register.BatchedWrite, expected ...uint64) {
	c.t.Helper()
	for index, write := range writes {
		c.requireNoError(write.Err)
		if replaced := decodeValue(write.Result); replaced != expected[index] {
			c.t.Errorf("the write at index=%d has replaced value=%d, expected %d", index, replaced, expected[index])
		}
		c.requireValue(write.Write.Key, 3)
	}
}

func TestBatchCostsTheRequestsOfOneUpdate(t *testing.T) {
	t.Parallel()
	for _, isInternal := range []bool{false, true} {
		c := newScriptedCluster(t, swapMachine{})
		client, authorizer := c.gateway, register.Authorizer(registertest.Authorizer{})
		expected := map[string]int{"register.update": 0, "register.update_batch": 1, "register.accept": 2, "register.fetch": 0}
		if isInternal {
			// Each of the two proposals follows a confirmation, whose requests include the coordinator.
			client, authorizer, expected["register.accept"], expected["register.fetch"] = &c.Node(4).Client, nil, 4, 6
		}
		var keys []catalog.Key
		for index := range register.MaxBatchedWrites {
			keys = append(keys, catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", index/2)))
		}
		c.requireNoError(c.takeCheckpoint())
		writes, previous := c.makeBatch(authorizer, keys...), map[string]int{}
		for name := range expected {
			previous[name] = c.countRequests(name)
		}
		c.commitBatch(client, writes)
		for name, count := range expected {
			if actual := c.countRequests(name) - previous[name]; actual != count {
				t.Errorf("is_internal=%v: method=%s has request_count=%d, expected %d", isInternal, name, actual, count)
			}
		}
		for index := 0; index < len(writes); index += 2 {
			c.requireReplaced(writes[index:index+2], 0, 3)
		}
	}
}

func TestEveryKeyOfBatchOutvotesLostRecordOfCoordinator(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"accept", "confirmation", "internal"} {
		t.Run(kind, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.Node(1).Source.LacksCatalogLease = kind == "confirmation"
			c.loseCheckpointedRecord()
			c.writeValue(secondKey, 1)
			client, authorizer := c.gateway, register.Authorizer(registertest.Authorizer{})
			if kind == "internal" {
				client, authorizer = &c.Node(4).Client, nil
			}
			writes := c.makeBatch(authorizer, secondKey, firstKey)
			c.commitBatch(client, writes)
			c.requireReplaced(writes, 1, 2)
		})
	}
}

func TestBatchWithoutReplyIsAppliedOnce(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 2)
	writes := c.makeBatch(registertest.Authorizer{}, firstKey, secondKey, firstKey)
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.accept" && from == rpc.NodePeer(1) {
			c.World.Schedule(0, c.Node(1).Process.Pause)
		}
		return 0, false
	}
	c.commitBatch(c.gateway, writes)
	if c.countRequests("register.update_batch") != 1 || !c.Node(1).Process.IsPaused() {
		t.Fatal("the coordinator was not paused during the batch")
	}
	c.requireReplaced(writes, 0, 2, 3)
}

func TestBatchWaitsForWriteInProgress(t *testing.T) {
	t.Parallel()
	c := newClusterWithConfirmation(t)
	earlier, writes := c.beginWrite(firstKey), c.makeBatch(registertest.Authorizer{}, secondKey, firstKey)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		// The earlier write has been evaluated, and waits for its confirmation.
		if method.Name == "register.fetch" && c.countRequests("register.update_batch") == 0 {
			return 50 * time.Millisecond, false
		}
		return 0, false
	}
	c.gateway.Process.Go(func() {
		_, err := c.gateway.Records.Commit(earlier, register.Change{Command: operation{value: 2}.encode(), Authorizer: registertest.Authorizer{}})
		c.requireNoError(err)
	})
	c.World.RunFor(20 * time.Millisecond)
	c.commitBatch(c.gateway, writes)
	c.requireReplaced(writes, 0, 2)
}

func TestBatchOfTwoBucketsIsRefused(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	writes := c.makeBatch(registertest.Authorizer{}, firstKey, secondKey)
	m, other := catalogtest.AddBucket(c.Map(), c.Map().FindBucket(catalogtest.HotBucket).Tenant, "other", ring.Hot)
	c.Publisher.Publish(m)
	c.World.RunFor(2 * c.Publisher.MaxDelay)
	writes[1].Write.Key = catalog.MakeObjectKey(other, "second")
	c.commitBatch(c.gateway, writes)
	for _, write := range writes {
		c.requireCode(write.Err, rpc.CodeInvalid)
	}
	c.requireValue(firstKey, 0)
}

func TestBatchWhoseRetriesFailHasUnknownOutcomes(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	writes, hasProposed := c.makeBatch(registertest.Authorizer{}, firstKey, secondKey), false
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.accept" && !hasProposed {
			hasProposed = true
			c.World.Schedule(0, c.Node(1).Process.Pause)
		}
		return 0, hasProposed && from.Role == rpc.RoleGateway
	}
	c.commitBatch(c.gateway, writes)
	c.Network.Intercept = nil
	for _, write := range writes {
		c.requireCode(write.Err, rpc.CodeUnavailable)
		c.requireValue(write.Write.Key, 3)
	}
}
