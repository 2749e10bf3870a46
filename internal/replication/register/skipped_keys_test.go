package register_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) takeImages() map[ring.NodeID]*memstore.Snapshot {
	images := map[ring.NodeID]*memstore.Snapshot{}
	for _, node := range c.Nodes {
		images[node.ID] = node.Store.Snapshot()
	}
	return images
}

func (c *scriptedCluster) pauseNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Node(id).Process.Pause()
		c.SetDown(id, true)
	}
	c.World.RunFor(time.Second)
}

func (c *scriptedCluster) resumeNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Node(id).Process.Resume()
		c.SetDown(id, false)
	}
	c.World.RunFor(10 * time.Second)
}

// restrictBucket makes a restricting change, which may time out.
func (c *scriptedCluster) restrictBucket() {
	c.publishRestriction()
	c.World.RunFor(time.Second)
	c.attemptBarrier()
}

// strandObsoleteProposal leaves value 3 of firstKey on node 1 alone, which is dead, and has the other voters settle the partition.
func (c *scriptedCluster) strandObsoleteProposal() {
	// This write shows that the earlier ones are chosen, so that no handoff gets them.
	c.writeValue(secondKey, 1)
	c.crashAndSettle()
}

// erasePredecessors leaves node like a voter that has accepted its proposals without holding the records before them.
func erasePredecessors(node *registertest.Node) {
	var batch storage.Batch
	iterator := testutil.MustSucceed(node.Store.NewIterator([]byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}))
	for isValid := iterator.SeekGE([]byte{storage.PrefixPredecessor}); isValid; isValid = iterator.Next() {
		batch.Delete(slices.Clone(iterator.Key()))
	}
	if err := errors.Join(iterator.Close(), node.Store.Commit(&batch, func(error) {})); err != nil {
		panic(err)
	}
}

// crashAndSettle erases the predecessor that node 1 retains during the write.
func (c *scriptedCluster) crashAndSettle() {
	write := c.beginWrite(firstKey)
	c.World.Schedule(150*time.Millisecond, func() { erasePredecessors(c.Node(1)) })
	c.crashDuringWrite(1, write, 3)
	c.restrictBucket()
	c.requireValue(secondKey, 1)
}

// newUndecidedCluster has value 3 of firstKey obsolete on node 1, and value 2 chosen on nodes 2 and 3, which are paused. images lack both.
func newUndecidedCluster(t *testing.T, isCheckpointed bool) (c *scriptedCluster, images map[ring.NodeID]*memstore.Snapshot) {
	c = newScriptedCluster(t, swapMachine{})
	images = c.takeImages()
	c.writeValue(firstKey, 2)
	c.writeValue(secondKey, 1)
	if isCheckpointed {
		c.requireNoError(c.takeCheckpoint())
	}
	c.crashAndSettle()
	c.pauseNodes(2, 3)
	c.Restart(1)
	c.requireActive()
	return c, images
}

func runWithUndecidedKey(t *testing.T, test func(c *scriptedCluster, images map[ring.NodeID]*memstore.Snapshot)) {
	for _, isCheckpointed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_checkpointed=", isCheckpointed), func(t *testing.T) { test(newUndecidedCluster(t, isCheckpointed)) })
	}
}

// runWithSkippedKey has node 2 recover without firstKey, which it has lost.
func runWithSkippedKey(t *testing.T, test func(c *scriptedCluster)) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("is_empty=", isEmpty), func(t *testing.T) {
			runWithUndecidedKey(t, func(c *scriptedCluster, images map[ring.NodeID]*memstore.Snapshot) {
				if isEmpty {
					c.RestartWithLoss(2, nil)
				} else {
					c.RestartUnclean(2, images[2])
				}
				c.requireActive()
				test(c)
			})
		})
	}
}

func (c *scriptedCluster) requireOnlyFirstKeyUnavailable() {
	c.t.Helper()
	for _, o := range []operation{{}, {isWrite: true, isConditional: true, value: 4}} {
		if c.runTask(c.gateway, func() error { _, err := executeOperation(c.gateway, firstKey, o); return err }) == nil {
			c.t.Fatalf("operation=%+v succeeded on an undecided key", o)
		}
	}
	c.requireCode(c.runTask(c.daemon, func() error {
		_, _, err := c.daemon.Records.Scan(hotPartition, "", "", 10, register.ReadOptions{})
		return err
	}), rpc.CodeUnavailable)
	c.writeValue(secondKey, 0)
	c.requireValue(secondKey, 0)
}

func (c *scriptedCluster) requireCheckpointedValue(expected uint64) {
	c.t.Helper()
	// A coordinator that was paused learns from the first attempt that its ballot has ended.
	if c.takeCheckpoint() != nil {
		c.requireNoError(c.takeCheckpoint())
	}
	c.requireValueOnEveryPrimary(firstKey, expected)
}

func TestCrashesWithOneNodeDownCostOnlyTheUndecidedKey(t *testing.T) {
	runWithSkippedKey(t, func(c *scriptedCluster) {
		for _, crashed := range [][]ring.NodeID{{4}, {5}} {
			c.restartAfterCrash(crashed...)
			c.requireOnlyFirstKeyUnavailable()
		}
		c.restartProcesses(1, 2, 4, 5)
		c.requireActive()
		c.World.RunFor(10 * time.Second)
		c.requireOnlyFirstKeyUnavailable()
		c.restartAfterCrash(3)
		c.requireCheckpointedValue(2)
	})
}

// Nodes 2, 4 and 5 are a quorum without any record of the key.
func TestVoterDoesNotVouchForASkippedKey(t *testing.T) {
	runWithSkippedKey(t, func(c *scriptedCluster) {
		c.pauseNodes(1)
		c.requireOnlyFirstKeyUnavailable()
		c.Restart(2)
		c.requireActive()
		c.restrictBucket()
		c.requireOnlyFirstKeyUnavailable()
		c.requireNoError(c.runTask(c.gateway, func() error {
			partitions, err := c.gateway.Records.FindBucketPartitions(catalogtest.HotBucket, c.Map().Revision)
			if !slices.Contains(partitions, hotPartition) {
				c.t.Error("the bucket counts as empty")
			}
			return err
		}))
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		c.resumeNodes(1)
		c.requireCheckpointedValue(2)
	})
}

func TestMoveWaitsForASkippedKey(t *testing.T) {
	runWithSkippedKey(t, func(c *scriptedCluster) {
		c.pauseNodes(1)
		c.setPlacement(ring.List{1, 2, 3, 4, 5}, ring.List{6, 7, 8, 9, 10})
		synchronizeMove := func() error { return c.daemon.Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), hotPartition)) }
		if c.runTask(c.daemon, synchronizeMove) == nil {
			c.t.Fatal("a move finished without the undecided key")
		}
		c.resumeNodes(3)
		c.requireNoError(c.runTask(c.daemon, synchronizeMove))
		c.setPlacement(ring.List{6, 7, 8, 9, 10}, nil)
		c.requireValue(firstKey, 2)
	})
}

func TestSkippedKeyIsRepairedAfterTheLossOfItsProposal(t *testing.T) {
	runWithSkippedKey(t, func(c *scriptedCluster) {
		c.RestartWithLoss(1, nil)
		c.requireActive()
		c.requireOnlyFirstKeyUnavailable()
		c.resumeNodes(3)
		c.requireCheckpointedValue(2)
	})
}

func TestRebuildEndsTheWaitForAKeyThatThreeVotersHaveLost(t *testing.T) {
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		for _, id := range []ring.NodeID{2, 1, 3} {
			c.RestartWithLoss(id, nil)
			c.requireActive()
		}
		node := c.Node(4)
		c.requireNoError(c.runTask(&node.Client, func() error {
			if register.InspectQuorum(node.Environment, c.Map(), catalogtest.GetPlacement(c.Map(), hotPartition)).PossibleLoss == register.LossNone {
				c.t.Error("possible_loss=none, expected a need for a rebuild")
			}
			return nil
		}))
		c.completeRebuild()
		c.requireCheckpointedValue(0)
	})
}

// The Install makes node 2 complete through the checkpoint without the key. No change leads its later recovery to that key.
func TestInterruptedRecoveryRemembersASkippedKey(t *testing.T) {
	c, _ := newUndecidedCluster(t, true)
	c.dropRequests("register.activate", 2)
	c.RestartWithLoss(2, nil)
	c.World.RunFor(30 * time.Second)
	c.pauseNodes(1)
	c.dropRequests("")
	c.resumeNodes(3)
	c.requireActive()
	c.pauseNodes(3)
	c.requireOnlyFirstKeyUnavailable()
	c.resumeNodes(1, 3)
	c.requireCheckpointedValue(2)
}

func TestImageIsDistrustedUntilItsSkippedKeysAreDurable(t *testing.T) {
	c, images := newUndecidedCluster(t, false)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if method.Name == "register.activate" && to == rpc.NodePeer(2) && reflect.ValueOf(request).Elem().FieldByName("SkippedKeys").Len() > 0 {
			c.Node(2).Store.SetCommitDelay(time.Minute)
		}
		return 0, false
	}
	c.RestartUnclean(2, images[2])
	c.World.RunFor(5 * time.Second)
	c.requireOnlyFirstKeyUnavailable()
}

// Node 4 holds the deleted value 1. Node 3 is intact, and has reclaimed the tombstone. Node 1 keeps it, because the
// proposal of an absent key is decidable.
func TestRebuildDoesNotReviveAVoidRecordOfASkippedKey(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.dropRequests("register.accept", 3, 5)
	c.writeValue(firstKey, 1)
	c.dropRequests("")
	c.omitNodes(4)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	for _, node := range c.Nodes[1:3] {
		plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
		c.requireNoError(err)
		c.requireNoError(c.executeRemoval(plan))
	}
	c.strandObsoleteProposal()
	c.pauseNodes(2, 3)
	c.restartNodes(1, 4)
	c.requireActive()
	for _, id := range []ring.NodeID{2, 1, 5} {
		c.RestartWithLoss(id, nil)
		c.requireActive()
	}
	c.resumeNodes(3)
	c.completeRebuild()
	c.requireCheckpointedValue(0)
}
