package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// eraseFormerPrimaries writes firstKey, and empties the disks of its primaries after the partition has left them.
func (c *scriptedCluster) eraseFormerPrimaries() {
	c.writeValue(firstKey, 1)
	c.setPlacement(ring.List{6, 7, 8, 9, 10}, nil)
	c.eraseNodes(1, 2, 3)
	c.omitNodes(4, 5)
	c.requireActive()
}

func TestFirstRequestAfterARestoreFindsTheLossOfAFormerVoter(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.eraseFormerPrimaries()
	m := catalogtest.SetPlacement(c.Map(), hotPartition, ring.List{1, 2, 3, 4, 5}, nil)
	c.publishMapTo(m)
	c.publishMapTo(catalogtest.Apply(m, catalog.Delta{SkippedEpochs: []catalog.EpochRange{{After: m.Epoch, Before: m.Epoch + 1}}}), c.gateway)
	c.requireUnavailable(firstKey)
}

func TestFormerVotersWhoseLossTheCatalogLacksServeNoRead(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.eraseFormerPrimaries()
	// A restore below cluster version 3 records no skipped epochs.
	for id := ring.DeviceID(1); id <= 3; id++ {
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), id, func(device *catalog.Device) { device.LostIncarnation = 0 }))
	}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
	c.World.RunFor(10 * time.Second)
	c.requireUnavailable(firstKey)
}

func TestEmptiedVotersOfTheNextListConfirmNoRestoredMove(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.eraseFormerPrimaries()
	m := catalogtest.SetPlacement(c.Map(), hotPartition, ring.List{6, 7, 8, 9, 10}, ring.List{1, 2, 3, 4, 5})
	c.publishMapTo(m)
	c.Publisher.MaxDelay = time.Millisecond
	c.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{SkippedEpochs: []catalog.EpochRange{{After: m.Epoch, Before: m.Epoch + 1}}}))
	for range 500 {
		c.World.RunFor(10 * time.Millisecond)
		if confirmed, _ := c.Node(1).Server.ListConfirmedMoves(); len(confirmed) > 0 {
			t.Fatalf("confirmed_moves=%v, expected none", confirmed)
		}
	}
	if confirmed, _ := c.Node(6).Server.ListConfirmedMoves(); len(confirmed) == 0 {
		t.Error("an intact voter has not confirmed the move")
	}
}

func TestActiveVotersOfADiscardedPlacementElectNoCoordinator(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	skipped := catalog.EpochRange{After: c.Map().Epoch - 1, Before: c.Map().Epoch + 1}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{SkippedEpochs: []catalog.EpochRange{skipped}}))
	write := c.beginWrite(firstKey)
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, ring.List{1, 2, 6, 4, 5})
	if c.commitWrite(write, 2, nil) == nil {
		t.Fatal("a write succeeded without a rebuild order")
	}
	if count := len(c.Node(1).Server.ListDiscardedPartitions()[1]); count != 1 {
		t.Errorf("discarded_epoch_count=%d, expected 1", count)
	}
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), hotPartition))
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 1)
	c.writeValue(firstKey, 2)
}

func TestActiveVotersOfADiscardedPlacementServeNoRead(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	skipped := catalog.EpochRange{After: c.Map().Epoch - 1, Before: c.Map().Epoch + 1}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{SkippedEpochs: []catalog.EpochRange{skipped}}))
	c.World.RunFor(10 * time.Second)
	c.requireUnavailable(firstKey)
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), hotPartition))
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 1)
}

func TestPlacementOfASkippedEpochServesOnlyAfterARebuildOrder(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	// The voters of a replacement ring have no promise.
	m := catalogtest.SetPlacement(c.Map(), hotPartition, ring.List{6, 7, 8, 9, 10}, nil)
	// The restore also skips the epoch of the lost ring.
	skipped := catalog.EpochRange{After: m.Epoch - 2, Before: m.Epoch + 1}
	c.publishMapTo(m)
	c.Publisher.MaxDelay = time.Millisecond
	c.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{Epoch: skipped.Before, SkippedEpochs: []catalog.EpochRange{skipped}}))
	c.World.RunFor(10 * time.Second)
	if lost := c.findLostQuorums(); len(lost) != 1 || lost[0].PossibleLoss != register.LossAfterMove {
		t.Errorf("lost_partitions=%+v, expected one with possible_loss=%s", lost, register.LossAfterMove)
	}
	c.requireUnavailable(firstKey)
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), hotPartition))
	c.World.RunFor(10 * time.Second)
	c.requireNoLostQuorum()
	c.requireValue(firstKey, 1)
	c.writeValue(firstKey, 2)
	c.requireValue(firstKey, 2)
}
