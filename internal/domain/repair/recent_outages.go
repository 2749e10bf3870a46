package repair

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// hasRecentOutage reports whether a silent device of status has been down for less than repair-after. A removed device
// may only be restarting during its drain.
func hasRecentOutage(m *catalog.Map, status *blob.Status, clusterTime time.Time) bool {
	cutoff := clusterTime.Add(-m.Settings.RepairAfter).UnixMilli()
	return slices.ContainsFunc(status.SilentDevices, func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		if device == nil || device.IsDrained {
			return false
		}
		node := m.FindNode(device.Node)
		return (!node.IsDown || node.DownSince > cutoff) && (!device.IsOffline || device.OfflineSince > cutoff)
	})
}
