package monitor

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// lateHeartbeatAge is the silence from which a node has missed a heartbeat.
const lateHeartbeatAge = controlapi.HeartbeatInterval * 3 / 2

// ListLateNodes returns the nodes that have missed a heartbeat, and are not marked down.
func (m *Monitor) ListLateNodes(current *catalog.Map, now time.Time) (late []ring.NodeID) {
	for node := range current.AllNodes() {
		if !node.IsDown && m.isSilent(m.nodes[node.ID].seenAt, now, lateHeartbeatAge) {
			late = append(late, node.ID)
		}
	}
	return late
}
