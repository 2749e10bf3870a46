package monitor

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// ListConfirmedMoves returns the ConfirmedMoves of each device whose latest incarnation reports any for the latest restore of current.
func (m *Monitor) ListConfirmedMoves(current *catalog.Map) map[ring.DeviceID][]ring.PartitionID {
	partitions := map[ring.DeviceID][]ring.PartitionID{}
	for _, observed := range m.nodes {
		if !observed.listsPartitions || observed.heartbeat.RestoreEpoch != current.GetRestoreEpoch() {
			continue
		}
		for _, entry := range observed.heartbeat.Devices {
			device := current.FindDevice(entry.Device)
			if len(entry.ConfirmedMoves) > 0 && device != nil && device.Incarnation == entry.Position.Incarnation {
				partitions[entry.Device] = entry.ConfirmedMoves
			}
		}
	}
	return partitions
}
