package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// newCheckpointedCluster returns a cluster with high ballots, in which firstKey has the value 1 below every floor.
func newCheckpointedCluster(t *testing.T) *scriptedCluster {
	c := newScriptedCluster(t, swapMachine{})
	for id := ring.NodeID(1); id <= 5; id++ {
		c.Restart(id)
		c.requireActive()
	}
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(firstKey, 1)
	c.dropRequests("")
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(time.Minute)
	return c
}

func (c *scriptedCluster) omitNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Kill(id)
		c.SetDown(id, true)
	}
}

func (c *scriptedCluster) eraseNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Kill(id)
	}
	for _, id := range ids {
		c.RestartWithLoss(id, nil)
	}
}

func (c *scriptedCluster) restartNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Restart(id)
	}
}

func (c *scriptedCluster) orderRebuild() {
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), hotPartition))
	c.World.RunFor(5 * time.Second)
}

func (c *scriptedCluster) completeRebuild() {
	c.t.Helper()
	c.orderRebuild()
	c.requireActive()
	c.Publisher.Publish(catalogtest.FinishRebuild(c.Map(), hotPartition))
	c.World.RunFor(2 * c.Publisher.MaxDelay)
}

func (c *scriptedCluster) requireUnavailable(key catalog.Key) {
	c.t.Helper()
	c.requireCode(c.runTask(c.gateway, func() error {
		_, err := executeOperation(c.gateway, key, operation{})
		return err
	}), rpc.CodeUnavailable)
}

// requireValueOnEveryPrimary reads key from each quorum that has a single primary.
func (c *scriptedCluster) requireValueOnEveryPrimary(key catalog.Key, expected uint64) {
	c.t.Helper()
	for _, dropped := range [][]ring.NodeID{{1, 2}, {1, 3}, {2, 3}, nil} {
		c.dropRequests("register.probe", dropped...)
		c.requireValue(key, expected)
	}
}

func TestWriteAfterRebuildSurvivesReturnOfOmittedVoters(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.omitNodes(2, 3)
	c.eraseNodes(1, 4, 5)
	c.completeRebuild()
	c.writeValue(firstKey, 0)
	c.writeValue(secondKey, 2)
	c.restartNodes(2, 3)
	c.requireActive()
	c.requireValueOnEveryPrimary(firstKey, 0)
	c.requireValueOnEveryPrimary(secondKey, 2)
}

func TestOmittedPrimaryAdoptsRebuiltRecords(t *testing.T) {
	t.Parallel()
	for name, isMoved := range map[string]bool{"same epoch": false, "later epoch": true} {
		t.Run(name, func(t *testing.T) {
			c := newCheckpointedCluster(t)
			c.Node(3).Process.Pause()
			c.SetDown(3, true)
			c.eraseNodes(1, 2)
			c.completeRebuild()
			c.requireValue(firstKey, 0)
			if isMoved {
				c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
			}
			c.Node(3).Process.Resume()
			c.SetDown(3, false)
			c.World.RunFor(2 * time.Minute)
			if isMoved {
				var work []register.Work
				c.requireNoError(c.runTask(c.daemon, func() (err error) {
					work, err = c.daemon.Records.ListWork(1)
					return err
				}))
				if len(work) != 1 {
					t.Fatalf("work=%v, expected a checkpoint for the primary that missed the rebuild", work)
				}
				c.requireNoError(c.takeCheckpoint())
			}
			c.requireValueOnEveryPrimary(firstKey, 0)
		})
	}
}

func TestRebuildKeepsChangesOfHandoffsAndListsThem(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(secondKey, 2)
	c.dropRequests("")
	c.eraseNodes(1, 2, 3, 4)
	c.completeRebuild()
	c.requireValueOnEveryPrimary(secondKey, 2)
	var page *register.ChangePage
	c.requireNoError(c.runTask(c.daemon, func() (err error) {
		page, err = c.daemon.Records.ListChanges(hotPartition, register.ChangePage{}.Through)
		return err
	}))
	if len(page.Keys) != 1 || page.Keys[0] != secondKey {
		t.Errorf("changed_keys=%v, expected %v", page.Keys, secondKey)
	}
}

func TestRebuildWithIntactPrimaryLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.writeValue(secondKey, 2)
	c.eraseNodes(1, 2, 4)
	c.completeRebuild()
	c.requireValueOnEveryPrimary(firstKey, 1)
	c.requireValueOnEveryPrimary(secondKey, 2)
}

func TestOrderPermitsOneLoss(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.omitNodes(2, 3)
	c.eraseNodes(1)
	c.orderRebuild()
	c.requireValue(firstKey, 0)
	// The order is still open, and only node 1 holds its result.
	c.omitNodes(1)
	c.restartNodes(2, 3)
	c.World.RunFor(10 * time.Second)
	c.requireUnavailable(firstKey)
	inspector := c.NewClient(rpc.RoleAdmin)
	inspector.Process.Run(time.Minute, func() {
		state := register.InspectQuorum(inspector.Environment, c.Map(), catalogtest.GetPlacement(c.Map(), hotPartition))
		if state.PossibleLoss != register.LossAnyRecord {
			t.Errorf("possible_loss=%v, expected %v", state.PossibleLoss, register.LossAnyRecord)
		}
	})
	c.completeRebuild()
	c.requireValue(firstKey, 1)
}

func TestLossRevealedAfterStartPreventsRecoveryWithoutIntactQuorum(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Kill(2)
	c.Kill(3)
	c.Restart(1)
	c.World.RunFor(time.Second)
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), 1, func(device *catalog.Device) { device.LostIncarnation = device.Incarnation }))
	c.omitNodes(2, 3)
	c.World.RunFor(10 * time.Second)
	c.requireUnavailable(firstKey)
	c.Restart(2)
	c.requireActive()
	c.requireValue(firstKey, 1)
}

// newClusterWithoutRebuiltPrimary returns a cluster whose active voters are a quorum. Only node 1, which is dead, has their checkpoint.
func newClusterWithoutRebuiltPrimary(t *testing.T) *scriptedCluster {
	c := newCheckpointedCluster(t)
	for _, id := range []ring.NodeID{2, 3} {
		c.Node(id).Process.Pause()
		c.SetDown(id, true)
	}
	c.eraseNodes(1)
	c.orderRebuild()
	c.Publisher.Publish(catalogtest.FinishRebuild(c.Map(), hotPartition))
	c.writeValue(secondKey, 2)
	c.Kill(1)
	for _, id := range []ring.NodeID{2, 3} {
		c.Node(id).Source.IsFrozen = true
		c.Node(id).Process.Resume()
	}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
	for _, id := range []ring.NodeID{2, 3} {
		c.Node(id).Source.IsFrozen = false
		c.SetDown(id, false)
	}
	c.World.RunFor(time.Second)
	c.requireUnavailable(firstKey)
	return c
}

func TestOnlyRebuiltPrimaryRecoversAmongActiveVotersThatMissedRebuild(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutRebuiltPrimary(t)
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 0)
	c.requireValue(secondKey, 2)
}

func TestRetriedWritesDoNotPreemptRecoveryOfOnlyRebuiltPrimary(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutRebuiltPrimary(t)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (delay time.Duration, _ bool) {
		if method.Name == "register.changes" || method.Name == "register.stage" {
			delay = 500 * time.Millisecond
		}
		return delay, false
	}
	for range 4 {
		writer := c.NewClient(rpc.RoleGateway)
		writer.Process.Go(func() {
			for {
				_, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 3})
				writer.Process.Sleep(100 * time.Millisecond)
			}
		})
	}
	c.Restart(1)
	c.requireActive()
	c.requireValue(secondKey, 2)
}

func TestRebuildStartsFromMostCompletePrimary(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	image := c.Node(3).Store.Snapshot()
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(secondKey, 2)
	c.dropRequests("")
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(time.Minute)
	c.Kill(3)
	c.eraseNodes(1, 2)
	c.RestartWithLoss(3, image)
	c.completeRebuild()
	c.requireValueOnEveryPrimary(firstKey, 1)
}
