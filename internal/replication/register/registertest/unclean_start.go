package registertest

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage/memstore"
)

// RestartUnclean cuts the power of a node and starts it from image, which the controllers take for its intact disk.
func (c *Cluster) RestartUnclean(id ring.NodeID, image *memstore.Snapshot) {
	c.Kill(id)
	c.restart(id, image, nil, markUnclean)
}

// RestartProcess is RestartUnclean on a host that keeps its memory.
func (c *Cluster) RestartProcess(id ring.NodeID, image *memstore.Snapshot) {
	c.Kill(id)
	c.restart(id, image, c.Node(id).memory, markUnclean)
}

func markUnclean(m *catalog.Map, device ring.DeviceID) *catalog.Map {
	return catalogtest.UpdateDevice(m, device, func(entry *catalog.Device) {
		entry.Incarnation++
		entry.UncleanIncarnation, entry.UncleanRevision = entry.Incarnation, m.Revision+1
		if entry.IsDeclaredLost {
			entry.LostIncarnation, entry.IsDeclaredLost = entry.Incarnation, false
		}
	})
}

// DeclareLost is `ringstore device declare-lost` for a node that is marked down.
func (c *Cluster) DeclareLost(id ring.NodeID) {
	c.Publisher.Publish(catalogtest.MarkLost(c.Map(), ring.DeviceID(id)))
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), ring.DeviceID(id), func(entry *catalog.Device) { entry.IsDeclaredLost = true }))
}
