package catalog

import "ringstore/internal/cluster/ring"

// Substitution describes the choice of Count devices of List, of which the first Count are the usual ones.
type Substitution struct {
	Partition ring.PartitionID
	List      ring.List
	Count     int
	// AvoidedRank is the lowest Rank that a later device replaces.
	AvoidedRank Rank
	// Required is never replaced, and MinUsualCount of the usual devices stay unless they are unreachable.
	Required      ring.DeviceID
	MinUsualCount int
	// StoresCopies keeps each zone and site from getting more copies than the policy can lose.
	StoresCopies bool
}

// SelectPositions returns s.Count positions of s.List, as a bit set. Later devices replace the unreachable usual ones, and then
// those that are avoided. A device for which no replacement is left stays selected.
func (e Environment) SelectPositions(m *Map, s Substitution) (selected uint32) {
	ranks := make([]Rank, 0, 32)
	for _, device := range s.List {
		ranks = append(ranks, e.RankDevice(m, s.Partition, device))
	}
	selected = 1<<s.Count - 1
	usualCount := s.Count
	replace := func(position int, maxRank Rank, checksLimits bool) bool {
		for candidate := s.Count; candidate < len(s.List); candidate++ {
			if selected>>candidate&1 == 0 && ranks[candidate] <= maxRank && (!checksLimits || s.fitsLimits(m, selected, position, candidate)) {
				selected, usualCount = selected&^(1<<position)|1<<candidate, usualCount-1
				return true
			}
		}
		return false
	}
	for position, rank := range ranks[:s.Count] {
		if rank == RankUnreachable && !replace(position, s.AvoidedRank-1, false) {
			replace(position, RankShedding, false)
		}
	}
	for rank := RankShedding; rank >= s.AvoidedRank && rank > RankPrompt; rank-- {
		for position, device := range s.List[:s.Count] {
			if ranks[position] == rank && device != s.Required && usualCount > s.MinUsualCount {
				replace(position, s.AvoidedRank-1, s.StoresCopies)
			}
		}
	}
	return selected
}

// fitsLimits reports whether the copy at position may move to the zone and the site of candidate.
func (s *Substitution) fitsLimits(m *Map, selected uint32, position, candidate int) bool {
	getZone := func(position int) string { return m.FindNode(m.FindDevice(s.List[position]).Node).Zone }
	getSite := func(position int) string { return ring.GetSite(getZone(position)) }
	for _, getDomain := range [...]func(int) string{getZone, getSite} {
		domain, copyCount := getDomain(candidate), 1
		for other := range s.List {
			if selected>>other&1 != 0 && getDomain(other) == domain {
				copyCount++
			}
		}
		if domain != getDomain(position) && copyCount > s.Partition.Policy().FaultTolerance() {
			return false
		}
	}
	return true
}
