package monitor

import "ringstore/internal/cluster/ring"

// ListEmptiedMoves returns the EmptiedMoves of each device that has any in the latest heartbeat of its node.
func (m *Monitor) ListEmptiedMoves() map[ring.DeviceID][]ring.PartitionID {
	partitions := map[ring.DeviceID][]ring.PartitionID{}
	for _, observed := range m.nodes {
		if observed.heartbeat == nil {
			continue
		}
		for _, entry := range observed.heartbeat.Devices {
			if len(entry.EmptiedMoves) > 0 {
				partitions[entry.Device] = entry.EmptiedMoves
			}
		}
	}
	return partitions
}
