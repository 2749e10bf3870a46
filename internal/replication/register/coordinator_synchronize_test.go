package register_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) removeRecords(id ring.NodeID) {
	node := c.Node(id)
	plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
	if plan == nil {
		c.t.Fatalf("node=%d has nothing to remove: error=%v", id, err)
	}
	c.requireNoError(c.executeRemoval(plan))
}

func (c *scriptedCluster) executeRemoval(plan *register.RecordRemoval) error {
	node := c.Node(ring.NodeID(plan.Device))
	return c.runTask(&node.Client, func() error {
		_, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil })
		return err
	})
}

func (c *scriptedCluster) readCheckpoint(id ring.NodeID) version.Version {
	checkpoints, err := register.ReadStoredCheckpoints(c.Node(id).Store)
	c.requireNoError(err)
	return checkpoints[hotPartition]
}

// electEmptyCoordinator puts node 6 before others, and gives it time to install itself.
func (c *scriptedCluster) electEmptyCoordinator(others ...ring.DeviceID) {
	c.setPlacement(append(ring.List{6}, others...), nil)
	c.beginWrite(firstKey)
	c.World.RunFor(5 * time.Second)
}

func TestEmptyCoordinatorIsInstalledBeforeItReadsLocally(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.electEmptyCoordinator(2, 3, 4, 5)
	c.requireNoError(c.runOperation(operation{isWrite: true, isConditional: true, expected: 1, value: 2}))
	c.requireValue(firstKey, 2)
}

func TestInstallIncludesKeyThatChangedAfterCheckpoint(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.writeValue(firstKey, 2)
	c.electEmptyCoordinator(2, 3, 4, 5)
	if entries, err := register.ReadStoredRecords(c.Node(6).Store); len(entries) != 1 {
		t.Errorf("record_count=%d error=%v, expected 1", len(entries), err)
	}
}

func TestEmptyCoordinatorInheritsFenceBeforeAndAfterItsInstall(t *testing.T) {
	t.Parallel()
	for _, droppedMethod := range []string{"register.stage", ""} {
		c := newScriptedCluster(t, swapMachine{})
		stalled := c.beginWrite(firstKey)
		c.writeValue(firstKey, 0)
		c.requireNoError(c.takeCheckpoint())
		c.removeRecords(2)
		c.removeRecords(3)
		c.dropRequests(droppedMethod, 6)
		c.electEmptyCoordinator(2, 3, 4, 5)
		c.requireFenced(stalled)
	}
}

func TestInstallInheritsFenceOfKeyThatResolvesAsAbsent(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	stalled := c.beginWrite(secondKey)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	c.removeRecords(3)
	c.dropRequests("register.accept", 2, 3, 4, 5)
	c.requireCode(c.commitWrite(c.beginWrite(firstKey), 1, nil), rpc.CodeUnavailable)
	c.World.RunFor(time.Minute)
	c.dropRequests("register.fetch", 1)
	c.electEmptyCoordinator(1, 3, 4, 5)
	c.requireFenced(stalled)
}

func TestInstallIsRefusedIfLaterCheckpointResolvedAKey(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.writeValue(firstKey, 0)
	c.dropRequests("register.commit", 1, 2)
	c.requireCode(c.takeCheckpoint(), rpc.CodeUnavailable)
	c.removeRecords(3)
	c.dropRequests("register.fetch", 2)
	c.electEmptyCoordinator(1, 2, 3, 5)
	if c.readCheckpoint(6) == c.readCheckpoint(1) {
		t.Error("node 6 was installed at the earlier checkpoint")
	}
}

func TestFormerPrimaryClearsCheckpointWhenItDropsRecords(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.electEmptyCoordinator(2, 3, 4, 5)
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(2 * time.Minute)
	c.removeRecords(1)
	if !c.readCheckpoint(1).IsZero() {
		t.Error("node 1 claims a checkpoint whose records it has dropped")
	}
}

// The statuses of the new primaries alone show none of the records.
func TestMoveToDisjointListCopiesUncheckpointedRecords(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	next := ring.List{6, 7, 8, 9, 10}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, next)
	c.requireNoError(c.runTask(c.daemon, func() error {
		return c.daemon.Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), hotPartition))
	}))
	c.setPlacement(next, nil)
	c.requireValue(firstKey, 1)
}

func TestJointPartitionFeedsDroppedChanges(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	c := newFedCluster(t, 0)
	target := slices.Clone(catalogtest.GetPlacement(c.Map(), 0).Current)
	slices.Reverse(target)
	c.Publisher.Publish(catalogtest.StartMove(c.Map(), 0, target))
	c.World.RunFor(time.Second)
	c.writeKeys(0, keyCount)
	c.World.RunFor(time.Second)
	c.capacity = keyCount
	c.World.RunFor(time.Minute)
	if len(c.index) != keyCount {
		t.Errorf("the index has key_count=%d, expected %d", len(c.index), keyCount)
	}
}
