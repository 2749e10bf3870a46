package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
)

// isEpochDiscarded reports whether promise belongs to a placement that a restore of the controllers has omitted from m.
// No ballot of placement can exceed it, which keeps the voters of an outdated list from serving.
func isEpochDiscarded(m *catalog.Map, placement ring.Placement, promise version.Ballot) bool {
	return placement.Epoch < promise.Epoch && promise.Epoch <= m.Epoch
}

// CountDiscardedEpochs returns the number of recovering replicas that have promised a ballot of a discarded placement.
func (s *Server) CountDiscardedEpochs() (count int) {
	m := s.environment.Maps.Current()
	for _, r := range s.listRecovering() {
		if placement, found := m.FindPlacement(r.partition); found && isEpochDiscarded(m, placement, r.visible.Load().promise) {
			count++
		}
	}
	return count
}
