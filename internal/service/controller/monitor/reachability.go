package monitor

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

const (
	// maxHeartbeatAge is how long a heartbeat counts as current.
	maxHeartbeatAge = 2 * controlapi.HeartbeatInterval
	// minFailedProberCount keeps one node with a broken network from marking others down.
	minFailedProberCount = 2
)

// probeSummary combines the current reports of the nodes that probe one node.
type probeSummary struct {
	proberCount int
	// minFailingFor is 0 if any of them has had an answer.
	minFailingFor time.Duration
}

func (s probeSummary) hasAnswer() bool { return s.proberCount > 0 && s.minFailingFor == 0 }

func (s probeSummary) haveAllFailed(duration time.Duration) bool {
	return s.proberCount >= minFailedProberCount && s.minFailingFor >= duration
}

func (m *Monitor) summarizeProbes(now time.Time) map[ring.NodeID]probeSummary {
	summaries := map[ring.NodeID]probeSummary{}
	for _, observed := range m.nodes {
		if observed.heartbeat == nil || now.Sub(observed.seenAt) >= maxHeartbeatAge {
			continue
		}
		for _, probe := range observed.heartbeat.Probes {
			summary := summaries[probe.Node]
			if summary.proberCount == 0 || probe.FailingFor < summary.minFailingFor {
				summary.minFailingFor = probe.FailingFor
			}
			summary.proberCount++
			summaries[probe.Node] = summary
		}
	}
	return summaries
}

// listUnreachablePeers returns the nodes that are up, although the sender of heartbeat has not reached them for node-down-after.
func listUnreachablePeers(current *catalog.Map, heartbeat *controlapi.Heartbeat) (names []string) {
	for _, probe := range heartbeat.Probes {
		if node := current.FindNode(probe.Node); node != nil && !node.IsDown && probe.FailingFor >= current.Settings.NodeDownAfter {
			names = append(names, node.Name)
		}
	}
	return names
}
