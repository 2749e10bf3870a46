package register_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestRebuildWithHoldersThatAreNewerThanTheBackup(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	restored := *catalogtest.Apply(c.Map(), catalog.Delta{})
	restored.Devices = slices.Clone(restored.Devices)
	for id := ring.NodeID(1); id <= 5; id++ {
		// A node that the catalog lacks cannot start with its disk.
		c.Kill(id)
		restored.Devices[id] = nil
	}
	c.Publisher.Publish(&restored)
	c.completeRebuild()
	testutil.ExpectFailure(t, "a rebuild omits the intact disks that the restored catalog lacks", c.readValue(firstKey) == 0)
}

func TestRebuildWithEmptiedVotersAfterADiscardedMove(t *testing.T) {
	t.Parallel()
	for _, areHoldersDown := range []bool{false, true} {
		c := newCheckpointedCluster(t)
		m := catalogtest.SetPlacement(c.Map(), hotPartition, ring.List{6, 7, 8, 9, 10}, nil)
		c.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{SkippedEpochs: []catalog.EpochRange{{Before: m.Epoch}}}))
		c.eraseNodes(6, 7, 8, 9, 10)
		if areHoldersDown {
			c.omitNodes(1, 2, 3, 4, 5)
			c.orderRebuild()
			c.World.RunFor(time.Minute)
			c.requireUnavailable(firstKey)
			c.restartNodes(1, 2, 3, 4, 5)
		}
		c.completeRebuild()
		c.requireValue(firstKey, 1)
	}
}

// The nodes start under such a catalog only after catalog.AcceptedRestoreSetting has accepted it.
func TestRestoreOfAPlacementThatARebuildHasRead(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	backup := c.Map()
	c.replaceRing(ring.List{6, 7, 8, 9, 10})
	c.completeRebuild()
	c.writeValue(firstKey, 2)

	snapshot, latest := backup.Snapshot(), c.Map()
	snapshot.Revision, snapshot.Epoch, snapshot.Hashes = latest.Revision+1, latest.Epoch+1, nil
	snapshot.SkippedEpochs = []catalog.EpochRange{{After: backup.Epoch, Before: snapshot.Epoch}}
	c.Publisher.Publish(testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot)))
	c.World.RunFor(10 * time.Second)
	testutil.ExpectFailure(t, "the voters of an accepted, outdated backup serve the records from before a rebuild", c.readValue(firstKey) == 1)
}
