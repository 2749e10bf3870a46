package register_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// replaceRing gives the partition list, as the replacement of a lost ring does. All earlier epochs are skipped.
func (c *scriptedCluster) replaceRing(list ring.List) {
	m := catalogtest.SetPlacement(c.Map(), hotPartition, list, nil)
	c.publishMapTo(m)
	c.Publisher.MaxDelay = time.Millisecond
	c.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{Epoch: m.Epoch + 1, SkippedEpochs: []catalog.EpochRange{{Before: m.Epoch + 1}}}))
	c.World.RunFor(10 * time.Second)
}

func (c *scriptedCluster) listAbsentHolders() (absent ring.List) {
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		absent = register.InspectQuorum(inspector.Environment, c.Map(), catalogtest.GetPlacement(c.Map(), hotPartition)).AbsentHolders
		return nil
	}))
	return absent
}

func makeNumberedKey(index int) catalog.Key {
	return catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", index))
}

func TestRebuildReadsTheRecordsOfADiscardedPlacement(t *testing.T) {
	t.Parallel()
	// The number of keys exceeds one page.
	const keyCount = 300
	for _, list := range []ring.List{{6, 7, 8, 9, 10}, {4, 5, 6, 7, 8}, {6, 7, 8, 1, 4}, {3, 6, 7, 8, 9}} {
		t.Run(fmt.Sprint(list), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			for index := range keyCount {
				c.writeValue(makeNumberedKey(index), 1)
			}
			c.requireNoError(c.takeCheckpoint())
			c.dropRequests("register.accept", 2, 3)
			for index := 1; index < keyCount; index += 2 {
				c.writeValue(makeNumberedKey(index), 2)
			}
			c.writeValue(firstKey, 3)
			c.dropRequests("register.seal", 1, 2, 3)
			c.replaceRing(list)
			c.dropRequests("")
			c.completeRebuild()
			for index := range keyCount {
				c.requireValue(makeNumberedKey(index), uint64(1+index%2))
			}
			c.requireValue(firstKey, 3)
		})
	}
}

func TestRebuildCopiesChangesThatTheMostCompleteHolderLacks(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.omitNodes(1)
	c.writeValue(secondKey, 2)
	c.Kill(2)
	c.Kill(3)
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.eraseNodes(2, 3)
	c.restartNodes(1)
	c.SetDown(1, false)
	c.completeRebuild()
	c.requireValue(firstKey, 1)
	c.requireValue(secondKey, 2)
}

func TestRebuildWaitsForDevicesThatMayHoldADiscardedPlacement(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.omitNodes(1, 2, 3)
	c.orderRebuild()
	c.requireUnavailable(firstKey)
	if absent := c.listAbsentHolders(); !slices.Equal(absent, ring.List{1, 2, 3}) {
		t.Errorf("absent_holders=%v, expected 1, 2 and 3", absent)
	}
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), 1, func(device *catalog.Device) { device.IsRemoved = true }))
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), 2, func(device *catalog.Device) { device.IsDeclaredLost = true }))
	c.restartNodes(3)
	c.SetDown(3, false)
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 1)

	c.omitNodes(4)
	if absent := c.listAbsentHolders(); len(absent) > 0 {
		t.Errorf("absent_holders=%v after the rebuild, expected none", absent)
	}
}

func TestRebuildWaitsForASilentHolderOfADiscardedPlacement(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.dropRequests("register.scan_discarded", 1, 2, 3)
	c.orderRebuild()
	c.requireUnavailable(firstKey)
	c.dropRequests("")
	c.requireActive()
	c.requireValue(firstKey, 1)
}

func TestRebuildRevivesNoRecordThatADiscardedCheckpointHasVoided(t *testing.T) {
	t.Parallel()
	// The handoffs keep the value 1.
	c := newCheckpointedCluster(t)
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(time.Minute)
	for id := ring.NodeID(1); id <= 3; id++ {
		c.removeRecords(id)
	}
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.completeRebuild()
	c.requireValue(firstKey, 0)
}

func TestRebuildDropsNoChangeWhoseBlobIsOutsideItsList(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 512 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			machine := &blobMachine{}
			c := newScriptedCluster(t, machine)
			c.writeValue(firstKey, 1)
			c.requireNoError(c.takeCheckpoint())
			c.writeValue(firstKey, 3)
			c.omitNodes(1)
			write := c.beginWrite(firstKey)
			upload := c.uploadBlob(write, size)
			machine.ref = upload.Ref
			c.requireNoError(c.commitWrite(write, 2, upload))
			// Device 1 has the checkpoint and an earlier change of the key, and is no primary of this list.
			c.replaceRing(ring.List{6, 7, 8, 1, 9})
			c.restartNodes(1)
			c.SetDown(1, false)
			c.completeRebuild()
			c.requireValue(firstKey, 2)
		})
	}
}

// checkRandomDiscardedMoves writes, deletes, moves and takes checkpoints at random, and then rebuilds the partition on a random list.
func checkRandomDiscardedMoves(t *testing.T, seed uint64) {
	c, random := newScriptedCluster(t, swapMachine{}), rand.New(rand.NewPCG(seed, 0))
	drawList := func() (list ring.List) {
		for _, index := range random.Perm(10)[:5] {
			list = append(list, ring.DeviceID(index+1))
		}
		return list
	}
	var expected [8]uint64
	for value := uint64(1); value <= 40; value++ {
		switch placement, step := catalogtest.GetPlacement(c.Map(), hotPartition), random.IntN(12); {
		case step == 0 && !placement.IsJoint():
			c.requireNoError(c.takeCheckpoint())
			c.World.RunFor(time.Duration(random.IntN(2)) * time.Minute)
		case step <= 2 && !placement.IsJoint():
			c.setPlacement(placement.Current, drawList())
		case step <= 4 && placement.IsJoint():
			c.requireNoError(c.runTask(c.daemon, func() error { return c.daemon.Records.SynchronizeMove(placement) }))
			c.setPlacement(placement.Next, nil)
		default:
			index := random.IntN(len(expected))
			write := c.beginWrite(makeNumberedKey(index))
			var upload *blob.Upload
			expected[index] = value * uint64(min(random.IntN(4), 1))
			if expected[index] != 0 {
				upload = c.uploadBlob(write, 100)
			}
			c.requireNoError(c.commitWrite(write, expected[index], upload))
		}
	}
	c.replaceRing(drawList())
	c.completeRebuild()
	for index, value := range expected {
		c.requireValue(makeNumberedKey(index), value)
	}
}

func TestRebuildAfterRandomDiscardedMovesLosesNoWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkRandomDiscardedMoves(t, seed) })
	}
}

func TestRebuildWaitsForHoldersThatWereDrainedInTheBackup(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.omitNodes(1, 2, 3)
	for id := ring.DeviceID(1); id <= 3; id++ {
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), id, func(device *catalog.Device) {
			device.Weight, device.IsDrained, device.IsRemoved = 0, true, id == 1
		}))
	}
	c.orderRebuild()
	c.requireUnavailable(firstKey)
	if absent := c.listAbsentHolders(); !slices.Equal(absent, ring.List{2, 3}) {
		t.Errorf("absent_holders=%v, expected 2 and 3", absent)
	}
	c.restartNodes(2, 3)
	c.SetDown(2, false)
	c.SetDown(3, false)
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 1)
}
