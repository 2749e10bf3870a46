package monitor

import "ringstore/internal/cluster/ring"

// ListDiscardedPartitions returns the DiscardedPartitions of the latest heartbeat of each node that has any.
func (m *Monitor) ListDiscardedPartitions() map[ring.NodeID][]ring.PartitionID {
	partitions := map[ring.NodeID][]ring.PartitionID{}
	for node, observed := range m.nodes {
		if observed.heartbeat != nil && len(observed.heartbeat.DiscardedPartitions) > 0 {
			partitions[node] = observed.heartbeat.DiscardedPartitions
		}
	}
	return partitions
}
