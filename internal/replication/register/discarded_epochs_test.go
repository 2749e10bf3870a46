package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestActiveVotersOfADiscardedPlacementElectNoCoordinator(t *testing.T) {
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
