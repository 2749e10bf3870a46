package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// newClusterWithConfirmation has a coordinator that confirms each write in a separate round.
func newClusterWithConfirmation(t *testing.T) *scriptedCluster {
	c := newScriptedCluster(t, swapMachine{})
	c.Node(1).Source.LacksCatalogLease = true
	return c
}

// revokeWithStoppedClock completes a restricting change that node 1 and the gateway miss, although the node keeps its catalog lease.
// commit sends a write of value 2 that the change forbids.
func (c *scriptedCluster) revokeWithStoppedClock() (commit func() error) {
	write, authorizer := c.beginWrite(firstKey), revokedAuthorizer(c.Map().Revision+1)
	source := c.Node(1).Source
	source.KeepsCatalogLease, source.IsFrozen, c.gateway.Source.IsFrozen = true, true, true
	c.Node(1).Process.Pause()
	c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == rpc.NodePeer(1)
	}
	c.completeRestriction()
	c.Network.Intercept = nil
	c.Node(1).Process.Resume()
	return func() error {
		c.World.Schedule(time.Second, func() { source.IsFrozen, c.gateway.Source.IsFrozen = false, false })
		return c.runTask(c.gateway, func() error {
			_, err := c.gateway.Records.Commit(write, register.Change{Command: operation{value: 2}.encode(), Authorizer: authorizer})
			return err
		})
	}
}

func TestStaleCoordinatorProposesOnlyObsoleteVersions(t *testing.T) {
	t.Parallel()
	runWithNodePairs(t, 2, func(c *scriptedCluster, pair ...ring.NodeID) {
		c.requireNoError(c.takeCheckpoint())
		commit := c.revokeWithStoppedClock()
		for _, id := range pair {
			c.Kill(id)
		}
		acceptCount := c.countRequests("register.accept")
		c.requireCode(commit(), rpc.CodeUnavailable)
		if c.countRequests("register.accept") == acceptCount {
			c.t.Fatal("node 1 has not proposed the write")
		}
		c.requireValue(firstKey, 1)
	})
}

// No obsolete range covers a ballot above that of the settlement.
func TestStaleWinnerOfLaterBallotConfirmsItsWrites(t *testing.T) {
	t.Parallel()
	runWithNodePairs(t, 2, func(c *scriptedCluster, pair ...ring.NodeID) {
		c.requireNoError(c.takeCheckpoint())
		commit, node := c.revokeWithStoppedClock(), c.Node(1)
		// Each attempt raises the counter of the ballot.
		for c.runTask(&node.Client, func() error { return node.Server.TakeOver(node.Disk.ID, hotPartition) }) != nil {
			c.World.RunFor(time.Millisecond)
		}
		c.World.RunFor(6 * time.Second)
		for _, id := range pair {
			c.Kill(id)
		}
		c.requireCode(commit(), rpc.CodeForbidden)
		c.requireValue(firstKey, 1)
	})
}

// loseCheckpointedRecord leaves value 2 of firstKey on nodes 2 and 3, and no record on node 1.
func (c *scriptedCluster) loseCheckpointedRecord() {
	c.writeValue(firstKey, 2)
	c.requireNoError(c.takeCheckpoint())
	var batch storage.Batch
	key, _ := c.readStoredRecord(1)
	batch.Delete(key)
	c.requireNoError(c.runTask(c.daemon, func() error { return storage.CommitAndWait(c.daemon.Process, c.Node(1).Store, &batch) }))
}

func TestEveryKindOfUpdateOutvotesLostRecordOfCoordinator(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"accept", "confirmation", "condition", "internal"} {
		t.Run(kind, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.Node(1).Source.LacksCatalogLease = kind == "confirmation"
			c.loseCheckpointedRecord()
			write, client := c.beginWrite(firstKey), c.gateway
			change := register.Change{Command: operation{value: 3, isConditional: kind == "condition", expected: 2}.encode()}
			if kind == "internal" {
				client = &c.Node(4).Client
			} else {
				change.Authorizer = revokedAuthorizer(c.Map().Revision + 1)
			}
			c.requireNoError(c.runTask(client, func() error {
				result, err := client.Records.Commit(write, change)
				if replaced := decodeValue(result); replaced != 2 {
					t.Errorf("the write has replaced value=%d, expected 2", replaced)
				}
				return err
			}))
			c.requireValue(firstKey, 3)
		})
	}
}

func TestRefutedProposalWaitsForSilentVoters(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.loseCheckpointedRecord()
	c.omitNodes(3, 4)
	c.World.RunFor(time.Second)
	c.requireCode(c.runOperation(operation{isWrite: true, value: 3}), rpc.CodeUnavailable)
	c.restartNodes(3, 4)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

func TestTombstoneThatOnlyCoordinatorHasReclaimedRefutesNoProposal(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	c.requireNoError(c.executeRemoval(testutil.MustSucceed(c.Node(1).Server.PlanRecordRemoval(1, hotPartition))))
	c.writeValue(firstKey, 2)
	if ballotCount := c.Node(1).Server.Statistics().BallotCount; ballotCount != 1 {
		t.Errorf("ballot_count=%d, expected 1", ballotCount)
	}
}

func TestOnlyInternalUpdateIsConfirmedAfterItsEvaluation(t *testing.T) {
	t.Parallel()
	for _, isInternal := range []bool{false, true} {
		t.Run(fmt.Sprint("is_internal=", isInternal), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			write, node, change := c.beginWrite(firstKey), &c.Node(4).Client, register.Change{Command: operation{value: 2}.encode()}
			if !isInternal {
				change.Authorizer = revokedAuthorizer(c.Map().Revision + 1)
			}
			c.requireNoError(c.runTask(node, func() error { _, err := node.Records.Commit(write, change); return err }))
			if fetchCount := c.countRequests("register.fetch"); (fetchCount > 0) != isInternal {
				t.Errorf("fetch_count=%d", fetchCount)
			}
		})
	}
}
