package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) requirePredecessorCount(expected int) {
	c.t.Helper()
	c.World.RunFor(time.Second)
	count := 0
	for _, node := range c.Nodes {
		iterator := testutil.MustSucceed(node.Store.NewIterator([]byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}))
		for isValid := iterator.SeekGE([]byte{storage.PrefixPredecessor}); isValid; isValid = iterator.Next() {
			count++
		}
		c.requireNoError(iterator.Close())
	}
	if count != expected {
		c.t.Fatalf("predecessor_count=%d, expected %d", count, expected)
	}
}

// strandWrite leaves value 3 of firstKey on node 1 and on holder, which are dead, and has the others settle the partition.
func (c *scriptedCluster) strandWrite(holder ring.NodeID) {
	writer := c.NewClient(rpc.RoleGateway)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.accept" && to != rpc.NodePeer(holder)
	}
	writer.Process.Go(func() { _, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 3}) })
	c.World.RunFor(300 * time.Millisecond)
	writer.Process.Kill()
	c.omitNodes(1, holder)
	c.dropRequests("")
	c.restrictBucket()
	c.requireValue(secondKey, 1)
}

func TestPredecessorIsRemovedOnceItsSuccessorIsChosen(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requirePredecessorCount(0)
	for value := range uint64(5) {
		c.writeValue(firstKey, value+2)
		c.requirePredecessorCount(3)
	}
	c.writeValue(secondKey, 1)
	c.requirePredecessorCount(0)

	c.writeValue(firstKey, 0)
	c.requirePredecessorCount(3)
	c.restartNodes(1, 2, 3)
	c.requireActive()
	c.requireCheckpointedValue(0)
	c.requirePredecessorCount(0)
}

func TestCrashedWriteIsReplacedByItsRetainedPredecessor(t *testing.T) {
	t.Parallel()
	for name, previous := range map[string]uint64{"absent key": 0, "overwrite": 2} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			if previous != 0 {
				c.writeValue(firstKey, previous)
			}
			c.writeValue(secondKey, 1)
			c.requireNoError(c.takeCheckpoint())
			c.strandWrite(1)
			c.pauseNodes(2, 3)
			c.Restart(1)
			c.requireActive()
			c.requireValue(firstKey, previous)
			c.resumeNodes(2, 3)
			c.requireCheckpointedValue(previous)
		})
	}
}

// eraseOtherPrimaries leaves node 2, which has the proposal, as the only voter that has ever held the key.
func (c *scriptedCluster) eraseOtherPrimaries() {
	c.writeValue(secondKey, 1)
	c.strandWrite(2)
	c.pauseNodes(3)
	c.Restart(2)
	c.eraseNodes(1, 3)
}

func TestVoterThatDoesNotCoordinateRetainsThePredecessor(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 2)
	c.requireNoError(c.takeCheckpoint())
	c.eraseOtherPrimaries()
	c.requireActive()
	c.requireCheckpointedValue(2)
}

func TestProposalIsNotCompletedWhileItsHolderWithholdsThePredecessor(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 2)
	c.requireNoError(c.takeCheckpoint())
	c.eraseOtherPrimaries()
	c.dropRequests("register.fetch_predecessor", 2)
	c.World.RunFor(time.Minute)
	c.dropRequests("")
	c.requireActive()
	c.requireCheckpointedValue(2)
}

// Node 2 holds value 1 when it accepts the proposal that follows value 2.
func TestVoterThatHasMissedThePredecessorRetainsNothing(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 5)
	c.writeValue(firstKey, 2)
	c.dropRequests("register.accept", 4, 5)
	c.writeValue(firstKey, 3)
	// Nodes 1 and 3 have retained value 2.
	c.requirePredecessorCount(2)
}

func TestFailedFenceDoesNotRemoveTheFirstWriteOfItsKey(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 2)
	c.writeValue(secondKey, 1)
	c.requireNoError(c.takeCheckpoint())
	origin := c.beginWrite(firstKey).Origin
	c.crashDuringProposal(1, rpc.RoleNode, func(client *registertest.Client) error {
		_, err := client.Records.RaiseFence(firstKey, origin)
		return err
	})
	c.restrictBucket()
	c.requireValue(secondKey, 1)
	c.pauseNodes(2, 3)
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

func TestReproposalDoesNotReplaceAnAbsentKey(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 2)
	c.requireNoError(c.runTask(c.daemon, func() error {
		if err := c.daemon.Records.RewriteKeys(catalogtest.GetPlacement(c.Map(), hotPartition), []catalog.Key{firstKey}); err != nil {
			return err
		}
		result, err := c.daemon.Records.Read(firstKey, register.ReadOptions{})
		if err == nil && result.Record.ReplacesAbsentKey {
			t.Errorf("record=%+v, expected replaces_absent_key=false", result.Record)
		}
		return err
	}))
}

// Node 1 reclaims the tombstone between the evaluation of the write and its accept.
func TestFailedRoundRetainsAReclaimedPredecessor(t *testing.T) {
	t.Parallel()
	c := newClusterWithConfirmation(t)
	c.writeValue(firstKey, 1)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	plan := testutil.MustSucceed(c.Node(1).Server.PlanRecordRemoval(1, hotPartition))
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.fetch" {
			return 200 * time.Millisecond, false
		}
		return 0, method.Name == "register.accept"
	}
	c.gateway.Process.Run(100*time.Millisecond, func() { _, _ = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 3}) })
	c.gateway.Process.Kill()
	c.requireNoError(c.executeRemoval(plan))
	c.requirePredecessorCount(0)
	c.World.RunFor(10 * time.Second)
	c.requirePredecessorCount(1)
}
