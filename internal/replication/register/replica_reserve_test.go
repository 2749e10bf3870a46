package register_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// deleteDuringCompaction deletes key while device 3 refuses the batches that use its reserve.
func (c *scriptedCluster) deleteDuringCompaction(key catalog.Key) {
	c.t.Helper()
	c.Node(3).Store.SetCompacting(true)
	c.writeValue(key, 0)
	c.World.RunFor(time.Second)
	c.Node(3).Store.SetCompacting(false)
}

func TestFullPrimaryReclaimsTombstonesAfterMissedDelete(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.Node(3).Store.SetFull(true)
	c.writeValue(secondKey, 1)
	c.deleteDuringCompaction(firstKey)
	c.deleteDuringCompaction(secondKey)
	c.requireNoError(c.takeCheckpoint())
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	if err != nil || plan == nil || !slices.Equal(plan.Keys(), []catalog.Key{firstKey, secondKey}) {
		t.Fatalf("plan=%+v error=%v, expected the tombstones of both keys", plan, err)
	}
	c.requireNoError(c.executeRemoval(plan))
}

func isFullDeviceError(err error) bool {
	return err != nil && strings.Contains(err.Error(), storage.ErrNoSpace.Error())
}

func TestCopiesOfLiveRecordsLeaveTheReserve(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Node(3).Store.SetFull(true)
	c.writeValue(secondKey, 1)
	c.deleteDuringCompaction(firstKey)
	if err := c.takeCheckpoint(); !isFullDeviceError(err) {
		t.Fatalf("error=%v, expected that the full device refuses the live record", err)
	}
	c.Node(3).Store.SetFull(false)
	c.requireNoError(c.takeCheckpoint())
}

func TestFullPrimaryReclaimsTombstonesAfterMissedLiveRecord(t *testing.T) {
	const deletedKeyCount = 100
	c := newScriptedCluster(t, swapMachine{})
	for index := range deletedKeyCount {
		c.writeValue(makeOutageKey(index), 1)
	}
	c.Node(3).Store.SetFull(true)
	c.writeValue(firstKey, 1)
	for index := range deletedKeyCount {
		c.writeValue(makeOutageKey(index), 0)
	}
	checkpointErr := c.takeCheckpoint()
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	c.requireNoError(err)
	testutil.ExpectFailure(t, "a full primary that has missed a live record keeps the tombstones of that partition",
		plan == nil && isFullDeviceError(checkpointErr))
}
