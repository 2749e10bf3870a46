package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage/memstore"
)

// detachPrimaries kills the primaries, and returns a function that starts them on their present disks as returned ones.
func (c *scriptedCluster) detachPrimaries() (returnDisks func()) {
	before, images := c.Map(), map[ring.NodeID]*memstore.Snapshot{}
	for id := ring.NodeID(1); id <= 3; id++ {
		c.Kill(id)
		images[id] = c.Node(id).Store.Snapshot()
	}
	return func() {
		c.omitNodes(1, 2, 3)
		for id := ring.NodeID(1); id <= 3; id++ {
			c.RestartWithLoss(id, images[id])
			c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), ring.DeviceID(id), func(device *catalog.Device) {
				original := before.FindDevice(device.ID)
				device.ReturnedDisk = &catalog.ReturnedDisk{
					StartIncarnation: device.Incarnation, LastIncarnation: original.Incarnation, LostIncarnation: original.LostIncarnation,
					Epoch: before.Epoch,
				}
			}))
		}
		c.World.RunFor(10 * time.Second)
	}
}

func TestReturnedDisksRestoreTheQuorum(t *testing.T) {
	c := newCheckpointedCluster(t)
	c.writeValue(secondKey, 2)
	returnDisks := c.detachPrimaries()
	c.eraseNodes(1, 2, 3)
	c.requireUnavailable(firstKey)
	returnDisks()
	c.requireActive()
	c.requireValueOnEveryPrimary(firstKey, 1)
	c.requireValueOnEveryPrimary(secondKey, 2)
}

func TestReturnedDisksDoNotCountAfterTheirReplacementsHaveVoted(t *testing.T) {
	c := newCheckpointedCluster(t)
	returnDisks := c.detachPrimaries()
	c.restartNodes(1, 2, 3)
	c.requireActive()
	c.writeValue(firstKey, 2)
	returnDisks()
	c.requireUnavailable(firstKey)
}

func TestReturnedDisksDoNotCountInALaterPlacement(t *testing.T) {
	c := newCheckpointedCluster(t)
	returnDisks := c.detachPrimaries()
	c.setPlacement(ring.List{2, 1, 3, 4, 5}, nil)
	returnDisks()
	c.requireUnavailable(firstKey)
}

func TestReturnedDisksThatWereNeverRefilledDoNotCount(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.eraseNodes(1, 2, 3)
	c.World.RunFor(time.Second)
	c.detachPrimaries()()
	c.requireUnavailable(firstKey)
}
