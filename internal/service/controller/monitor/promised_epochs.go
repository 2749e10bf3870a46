package monitor

import "ringstore/internal/cluster/ring"

// FindPromisedEpoch returns the highest Heartbeat.PromisedEpoch of any node.
func (m *Monitor) FindPromisedEpoch() (highest ring.Epoch) {
	for _, observed := range m.nodes {
		if observed.heartbeat != nil {
			highest = max(highest, ring.Epoch(observed.heartbeat.PromisedEpoch))
		}
	}
	return highest
}
