package register_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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
	t.Parallel()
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
	t.Parallel()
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

const deletedKeyCount = 100

// deleteOnFullPrimary leaves device 3 full, with deletedKeyCount tombstones above the checkpoint and without missedCount live records.
func (c *scriptedCluster) deleteOnFullPrimary(missedCount int) {
	for index := range deletedKeyCount {
		c.writeValue(makeOutageKey(index), 1)
	}
	c.Node(3).Store.SetFull(true)
	for index := range missedCount {
		c.writeValue(makeOutageKey(deletedKeyCount+index), 1)
	}
	for index := range deletedKeyCount {
		c.writeValue(makeOutageKey(index), 0)
	}
}

func TestFullPrimaryReclaimsTombstonesAfterMissedLiveRecord(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.deleteOnFullPrimary(10)
	c.requireNoError(c.takeCheckpoint())
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	if err != nil || plan == nil || len(plan.Keys()) != deletedKeyCount {
		t.Fatalf("plan=%+v error=%v, expected %d tombstones", plan, err, deletedKeyCount)
	}
	c.requireNoError(c.executeRemoval(plan))
}

// Each failed checkpoint counts the credit again, as a restart does.
func TestTombstonesPayOnceForCopiesOfLiveRecords(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.deleteOnFullPrimary(0)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.mark_repaired"
	}
	const roundCount, keysPerRound = 5, 15
	for round := range roundCount {
		for index := range keysPerRound {
			c.writeValue(makeOutageKey(deletedKeyCount+round*keysPerRound+index), 1)
		}
		err := c.takeCheckpoint()
		if err == nil || round == 0 && isFullDeviceError(err) || round == roundCount-1 && !isFullDeviceError(err) {
			t.Fatalf("round=%d error=%v, expected that the device stores the first copies and refuses the last", round, err)
		}
		c.World.RunFor(10 * time.Second)
	}
}

func (c *scriptedCluster) holdsRecord(node ring.NodeID, key catalog.Key) bool {
	iterator := testutil.MustSucceed(c.Node(node).Store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}))
	defer iterator.Close()
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if strings.HasSuffix(string(iterator.Key()), string(key)) {
			return true
		}
	}
	return false
}

func TestTombstonesOfMissedRecordsLeaveEndOfReserve(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.Node(3).Store.LowerReserve()
	c.writeValue(secondKey, 1)
	c.writeValue(secondKey, 0)
	absentKey := makeOutageKey(0)
	c.writeValue(absentKey, 0)
	c.World.RunFor(time.Second)
	if err := c.takeCheckpoint(); !isFullDeviceError(err) || c.holdsRecord(3, secondKey) || c.holdsRecord(3, absentKey) {
		t.Errorf("error=%v, expected that the device refuses the tombstones and their copies", err)
	}
}

func TestHandoffAtEndOfReserveAcceptsDeleteOfRecord(t *testing.T) {
	t.Parallel()
	const keyCount = 16
	c := newScriptedCluster(t, swapMachine{})
	for index := range keyCount {
		c.writeValue(makeOutageKey(index), 1)
	}
	c.requireNoError(c.takeCheckpoint())
	for node := ring.NodeID(1); node <= 5; node++ {
		c.Node(node).Store.LowerReserve()
	}
	c.Node(3).Store.SetOutOfSpace(true)
	for index := range keyCount {
		c.writeValue(makeOutageKey(index), 0)
	}
}

func TestPrimaryWithLowHeadroomReclaimsMissedTombstones(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.Node(3).Store.LowerHeadroom()
	for index := range deletedKeyCount {
		c.writeValue(makeOutageKey(index), 0)
	}
	if c.holdsRecord(3, makeOutageKey(0)) || !c.holdsRecord(1, makeOutageKey(0)) {
		t.Fatal("expected that device 1 accepts the tombstone of an absent key, and device 3 does not")
	}
	c.requireNoError(c.takeCheckpoint())
	plan, err := c.Node(3).Server.PlanRecordRemoval(3, hotPartition)
	if err != nil || plan == nil || len(plan.Keys()) != deletedKeyCount {
		t.Fatalf("plan=%+v error=%v, expected %d tombstones", plan, err, deletedKeyCount)
	}
	c.requireNoError(c.executeRemoval(plan))
}

func TestReclamationOfTombstonesLeavesSpaceOfCompaction(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.deleteOnFullPrimary(0)
	c.requireNoError(c.takeCheckpoint())
	plan := testutil.MustSucceed(c.Node(3).Server.PlanRecordRemoval(3, hotPartition))
	c.Node(3).Store.LowerReserve()
	if err := c.executeRemoval(plan); !errors.Is(err, storage.ErrCompacting) {
		t.Errorf("error=%v, expected %v", err, storage.ErrCompacting)
	}
}

// A checkpoint needs all tombstones that its partition has missed, although their reclamation would free them in turn.
func TestPartitionWhoseTombstonesExceedHeadroom(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.Node(3).Store.LowerHeadroom()
	c.writeValue(makeOutageKey(0), 0)
	c.dropRequests("register.mark_repaired", 3)
	if err := c.takeCheckpoint(); err == nil || !c.holdsRecord(3, makeOutageKey(0)) {
		t.Fatalf("error=%v, expected that device 3 stores the first tombstone without a checkpoint", err)
	}
	c.Network.Intercept = nil
	c.Node(3).Store.LowerReserve()
	c.writeValue(makeOutageKey(1), 0)
	testutil.ExpectFailure(t, "the tombstones of one partition exceed the headroom, and stay", isFullDeviceError(c.takeCheckpoint()))
}
