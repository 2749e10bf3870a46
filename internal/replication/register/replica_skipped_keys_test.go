package register_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/service/admin"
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
	c.RunBarrier(0, 3*changeTimeout)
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runWithSkippedKey(t, func(c *scriptedCluster) {
		c.RestartWithLoss(1, nil)
		c.requireActive()
		c.requireOnlyFirstKeyUnavailable()
		c.resumeNodes(3)
		c.requireCheckpointedValue(2)
	})
}

func TestRebuildEndsTheWaitForAKeyThatThreeVotersHaveLost(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func (c *scriptedCluster) findLostQuorums() (partitions []admin.Partition) {
	var status controlapi.Status
	for _, node := range c.Nodes {
		statistics := controlapi.Statistics{PartialReplicaCount: int64(node.Server.CountPartialReplicas())}
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{ID: node.ID, HasHeartbeat: true, Statistics: statistics})
		status.Statistics.Add(statistics)
	}
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		partitions = admin.FindLostQuorums(inspector.Environment, &status)
		return nil
	}))
	return partitions
}

func (c *scriptedCluster) requireNoLostQuorum() {
	c.t.Helper()
	lost := c.findLostQuorums()
	if len(lost) > 0 {
		c.t.Errorf("partitions=%+v, expected no lost quorum", lost)
	}
}

func (c *scriptedCluster) replaceDisksSequentially(ids ...ring.NodeID) {
	for _, id := range ids {
		c.RestartWithLoss(id, nil)
		c.requireActive()
	}
}

func TestStatusReportsAKeyThatThreeVotersHaveLost(t *testing.T) {
	t.Parallel()
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 1, 5)
		c.resumeNodes(3)
		c.requireOnlyFirstKeyUnavailable()
		lost := c.findLostQuorums()
		if len(lost) != 1 || lost[0].ID != hotPartition || lost[0].Current[0].VoterState != register.VoterLostData {
			c.t.Fatalf("partitions=%+v, expected partition=%v with lost data on its first voter", lost, hotPartition)
		}
		c.completeRebuild()
		c.requireValue(firstKey, 2)
		c.requireNoLostQuorum()
	})
}

func TestStatusRequestsNoRebuildAfterALostKeyIsDecided(t *testing.T) {
	t.Parallel()
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 4, 5)
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		c.requireNoLostQuorum()
	})
}

// Nodes 4 and 5 have skipped the key, and only nodes 1 to 3 receive its record once it is decided.
func TestStatusRequestsNoRebuildIfAnotherVoterHoldsTheLostKey(t *testing.T) {
	t.Parallel()
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 4, 5)
		c.dropRequests("register.accept", 4, 5)
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		c.dropRequests("")
		c.pauseNodes(3)
		c.requireNoLostQuorum()
		c.requireValue(firstKey, 2)
	})
}

// describeUndecidedKeys returns the message of the finding keys_undecided, or "".
func (c *scriptedCluster) describeUndecidedKeys() (message string) {
	status := controlapi.Status{Revision: c.Map().Revision}
	for _, node := range c.Nodes {
		// A paused node sends no heartbeat.
		if node.Process.IsPaused() {
			continue
		}
		statistics := controlapi.Statistics{UndecidedKeyCount: int64(len(node.Server.ListUndecidedKeys()))}
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{ID: node.ID, Name: fmt.Sprint("n", node.ID), Statistics: statistics})
	}
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		for _, finding := range admin.BuildReport(inspector.Environment, &status).Findings {
			if finding.Code == "keys_undecided" && finding.Severity == admin.HealthCritical {
				message = finding.Message
			}
		}
		return nil
	}))
	return message
}

// requireUndecidableKey checks whether `partition rebuild` accepts the partition although it has a quorum.
func (c *scriptedCluster) requireUndecidableKey(expected bool) {
	c.t.Helper()
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		if actual := admin.HasUndecidableKey(inspector.Environment, hotPartition); actual != expected {
			return fmt.Errorf("has_undecidable_key=%t, expected %t", actual, expected)
		}
		return nil
	}))
}

func TestStatusNamesAnUndecidedKey(t *testing.T) {
	t.Parallel()
	requireSuffix := func(c *scriptedCluster, expected string) {
		c.t.Helper()
		if message := c.describeUndecidedKeys(); !strings.HasSuffix(message, expected) {
			c.t.Errorf("message=%q, expected suffix=%q", message, expected)
		}
	}
	test := func(c *scriptedCluster) {
		c.requireOnlyFirstKeyUnavailable()
		requireSuffix(c, `: "hot/first" (partition hot/0)`)
		c.requireUndecidableKey(false)
		c.dropRequests("register.list_undecided", 1, 2)
		if message := c.describeUndecidedKeys(); !strings.Contains(message, ": 1 of node n") {
			c.t.Errorf("message=%q, expected the count of the silent node", message)
		}
		c.dropRequests("")
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		if message := c.describeUndecidedKeys(); message != "" {
			c.t.Errorf("message=%q after the decision, expected none", message)
		}
	}
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) { test(c) })
	runWithSkippedKey(t, test)
	runWithSkippedKey(t, func(c *scriptedCluster) {
		// No voter that answers holds the proposal.
		c.pauseNodes(1)
		test(c)
	})
}
