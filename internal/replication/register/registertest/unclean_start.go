package registertest

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage/memstore"
)

// RestartUnclean kills a node and starts it from image, which the controllers take for the intact disk of a crashed node.
func (c *Cluster) RestartUnclean(id ring.NodeID, image *memstore.Snapshot) {
	c.Kill(id)
	c.restart(id, image, func(m *catalog.Map, device ring.DeviceID) *catalog.Map {
		return catalogtest.UpdateDevice(m, device, func(entry *catalog.Device) {
			entry.Incarnation++
			entry.UncleanIncarnation, entry.UncleanRevision = entry.Incarnation, m.Revision+1
		})
	})
}
