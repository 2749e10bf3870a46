package monitor

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// ListConfirmedMoves returns the ConfirmedMoves of the latest heartbeat of each node that has any for the latest restore of current.
func (m *Monitor) ListConfirmedMoves(current *catalog.Map) map[ring.NodeID][]ring.PartitionID {
	partitions := map[ring.NodeID][]ring.PartitionID{}
	for node, observed := range m.nodes {
		heartbeat := observed.heartbeat
		if heartbeat != nil && len(heartbeat.ConfirmedMoves) > 0 && heartbeat.RestoreEpoch == current.GetRestoreEpoch() {
			partitions[node] = heartbeat.ConfirmedMoves
		}
	}
	return partitions
}
