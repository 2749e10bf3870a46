package state

import (
	"maps"
	"math"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// minWitnessCount is the number of nodes that must have started before a cluster can store an object.
	minWitnessCount = 3
	// paddedWitnessCount is the least size of a WitnessSet that tolerates two failed nodes.
	paddedWitnessCount = 5
	// maxUnstoredTime exceeds the age of the cluster time that a node finds on its disk after a power loss.
	maxUnstoredTime = time.Minute
)

// WitnessSet holds, in order of ID, the nodes whose persisted catalogs reveal a rollback of the controllers. It is immutable.
type WitnessSet []ring.NodeID

// HeldRevisions holds the highest revision of the controllers' history that each node has shown as persisted.
type HeldRevisions map[ring.NodeID]catalog.Revision

// ListSilent returns the witnesses that have shown no catalog. A node with an empty state directory is one of them.
func (w WitnessSet) ListSilent(held HeldRevisions) []ring.NodeID {
	return slices.DeleteFunc(slices.Clone(w), func(node ring.NodeID) bool { return held[node] > 0 })
}

// MajoritySize returns the number of witnesses that persist a change before it is acknowledged.
func (w WitnessSet) MajoritySize() int { return len(w)/2 + 1 }

// findWitnessedRevision returns the highest revision that a majority holds, or that all hold which are not lost.
func (w WitnessSet) findWitnessedRevision(held HeldRevisions, roles []witnessRole) catalog.Revision {
	revisions, common := make([]catalog.Revision, 0, len(w)), catalog.Revision(math.MaxUint64)
	for _, node := range w {
		revisions = append(revisions, held[node])
		if roles[node] != roleLost {
			common = min(common, held[node])
		}
	}
	if len(w) == 0 {
		return common
	}
	slices.Sort(revisions)
	return max(common, revisions[len(w)-w.MajoritySize()])
}

// Witnesses holds the witness sets of all revisions that may not be witnessed yet. Its slices are immutable, and its
// field names are part of the disk format. It is zero until rpc.GateCatalogWitnesses.
//
// Invariant: if revision r is witnessed, then for each revision q < r, a majority of the set that was current at q holds
// a revision above q. So controllers that are rolled back to q hear of it, although they know only that set.
type Witnesses struct {
	Current WitnessSet
	// Former is ordered by revision.
	Former []formerWitnessSet
	// Absent holds the nodes that took no part in the latest restore, and have not polled since.
	Absent []ring.NodeID
}

type formerWitnessSet struct {
	Nodes WitnessSet
	// EndRevision is the first revision with another set.
	EndRevision catalog.Revision
}

// Witnesses returns the witness sets, which stay valid after later commands.
func (s *State) Witnesses() Witnesses { return s.persistent.Witnesses }

// FindWitnessedRevision returns the highest revision whose loss by the controllers the witnesses would reveal.
func (s *State) FindWitnessedRevision(held HeldRevisions) catalog.Revision {
	witnesses, roles := s.persistent.Witnesses, listWitnessRoles(s.current, nil)
	for _, former := range witnesses.Former {
		if revision := former.Nodes.findWitnessedRevision(held, roles); revision < former.EndRevision {
			return revision
		}
	}
	return min(s.current.Revision, witnesses.Current.findWitnessedRevision(held, roles))
}

// ListBlockingWitnesses returns the names of the witnesses that are down, if the other nodes cannot witness the current revision.
func (s *State) ListBlockingWitnesses() (names []string) {
	w, roles, held := s.persistent.Witnesses, listWitnessRoles(s.current, nil), HeldRevisions{}
	for node := range s.current.AllNodes() {
		hasNode := func(former formerWitnessSet) bool { return slices.Contains(former.Nodes, node.ID) }
		if !node.IsDown {
			held[node.ID] = s.current.Revision
		} else if roles[node.ID] != roleLost && (slices.Contains(w.Current, node.ID) || slices.ContainsFunc(w.Former, hasNode)) {
			names = append(names, node.Name)
		}
	}
	if s.FindWitnessedRevision(held) == s.current.Revision {
		return nil
	}
	return names
}

// witnessRole says how a node takes part in a WitnessSet. A node has the highest role of its devices.
type witnessRole uint8

const (
	// roleLost is that of a node that is revoked or declared lost, so that no change waits for it.
	roleLost witnessRole = iota
	// roleRetired is that of a node that is drained, or is down while its partitions move away.
	roleRetired
	// roleExpected is that of a node that has yet to start, or to return after a restore. It only pads a small set.
	roleExpected
	roleActive
)

// listWitnessRoles returns the roles indexed by node ID.
func listWitnessRoles(m *catalog.Map, absent []ring.NodeID) []witnessRole {
	roles := make([]witnessRole, len(m.Nodes))
	for device := range m.AllDevices() {
		role := roleActive
		switch node := m.Nodes[device.Node]; {
		case node.IsRevoked || device.IsDeclaredLost:
			role = roleLost
		case device.IsDrained || node.IsDown && (device.IsOut || device.IsRemoved):
			role = roleRetired
		case device.Incarnation == 0:
			role = roleExpected
		}
		roles[device.Node] = max(roles[device.Node], role)
	}
	for _, node := range absent {
		roles[node] = min(roles[node], roleExpected)
	}
	return roles
}

// selectWitnesses returns nil if too few nodes are active.
func selectWitnesses(m *catalog.Map, absent []ring.NodeID) WitnessSet {
	var active, expected WitnessSet
	for index, role := range listWitnessRoles(m, absent) {
		switch role {
		case roleActive:
			active = append(active, m.Nodes[index].ID)
		case roleExpected:
			expected = append(expected, m.Nodes[index].ID)
		}
	}
	if len(active) < minWitnessCount {
		return nil
	}
	// With three sites, no zone is a majority if no site is.
	zones := groupWitnesses(active, func(node ring.NodeID) string { return ring.GetSite(m.Nodes[node].Zone) })
	if len(zones) < 3 {
		zones = groupWitnesses(active, func(node ring.NodeID) string { return m.Nodes[node].Zone })
	}
	var selected WitnessSet
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		nodes := zones[zone]
		if m.ClusterVersion.Permits(rpc.GateWitnessSpread) {
			nodes = interleaveRacks(m, nodes)
		}
		// The other zones keep a majority if this one loses power.
		if otherCount := len(active) - len(nodes); len(zones) > 2 {
			nodes = nodes[:min(len(nodes), max(otherCount-1, paddedWitnessCount-otherCount))]
		}
		selected = append(selected, nodes...)
	}
	selected = append(selected, expected[:min(len(expected), max(0, paddedWitnessCount-len(selected)))]...)
	slices.Sort(selected)
	return selected
}

// interleaveRacks orders nodes so that each prefix is spread evenly over their racks.
func interleaveRacks(m *catalog.Map, nodes WitnessSet) WitnessSet {
	rackSizes, indexesInRack := map[string]int{}, map[ring.NodeID]int{}
	for _, node := range nodes {
		indexesInRack[node] = rackSizes[m.Nodes[node].Zone]
		rackSizes[m.Nodes[node].Zone]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b ring.NodeID) int { return indexesInRack[a] - indexesInRack[b] })
}

func groupWitnesses(nodes WitnessSet, getDomain func(ring.NodeID) string) map[string]WitnessSet {
	groups := map[string]WitnessSet{}
	for _, node := range nodes {
		groups[getDomain(node)] = append(groups[getDomain(node)], node)
	}
	return groups
}

// IsWitnessMajority reports whether the nodes for which isMember holds can have witnessed a revision after that of m.
func IsWitnessMajority(m *catalog.Map, isMember func(*catalog.Node) bool) bool {
	witnesses, memberCount := selectWitnesses(m, nil), 0
	for _, node := range witnesses {
		if isMember(m.Nodes[node]) {
			memberCount++
		}
	}
	return memberCount >= witnesses.MajoritySize()
}

// updateWitnesses follows each revision. So the set changes only with a revision, which the former set then witnesses.
func (s *State) updateWitnesses() {
	if !s.current.ClusterVersion.Permits(rpc.GateCatalogWitnesses) {
		return
	}
	w := &s.persistent.Witnesses
	selected := selectWitnesses(s.current, w.Absent)
	if selected == nil {
		// The other nodes stay witnesses. A lost one would keep a restarted leader unconfirmed.
		roles := listWitnessRoles(s.current, nil)
		selected = slices.DeleteFunc(slices.Clone(w.Current), func(node ring.NodeID) bool { return roles[node] == roleLost })
	}
	if slices.Equal(selected, w.Current) {
		return
	}
	if len(w.Current) > 0 {
		w.Former = append(slices.Clip(w.Former), formerWitnessSet{Nodes: w.Current, EndRevision: s.current.Revision})
	}
	w.Current = selected
}

// AddWitnessProgress adds to tick what held changes in the witness sets.
func (s *State) AddWitnessProgress(tick *Tick, held HeldRevisions) {
	if len(s.persistent.Witnesses.Former) > 0 {
		tick.WitnessedRevision = s.FindWitnessedRevision(held)
	}
	for _, node := range s.persistent.Witnesses.Absent {
		if held[node] > 0 {
			tick.ReturnedNodes = append(tick.ReturnedNodes, node)
		}
	}
}

func (t *transaction) recordWitnessProgress(tick *Tick) {
	w := &t.persistent.Witnesses
	for len(w.Former) > 0 && w.Former[0].EndRevision <= tick.WitnessedRevision {
		w.Former = w.Former[1:]
	}
	if len(tick.ReturnedNodes) > 0 {
		w.Absent = slices.DeleteFunc(slices.Clone(w.Absent), func(node ring.NodeID) bool { return slices.Contains(tick.ReturnedNodes, node) })
		t.editCatalog()
	}
}

// resetWitnesses makes the nodes that took part in a restore its only witnesses, because the others may be lost.
func (t *transaction) resetWitnesses(participants []ring.NodeID) {
	t.persistent.Witnesses = Witnesses{}
	if !max(t.current.ClusterVersion, rpc.ClusterVersion(t.delta.ClusterVersion)).Permits(rpc.GateCatalogWitnesses) {
		return
	}
	for index, role := range listWitnessRoles(t.current, nil) {
		if node := ring.NodeID(index); role == roleActive && !slices.Contains(participants, node) {
			t.persistent.Witnesses.Absent = append(t.persistent.Witnesses.Absent, node)
		}
	}
}

// resumeHistory follows the witnesses' confirmation that no revision is lost. Commands that took no revision may still
// be, so it assumes the most that they can have done to cluster time, the leases and the breakers.
func (t *transaction) resumeHistory() error {
	err := t.stepClusterTime(maxUnstoredTime)
	t.persistent.endLeases(t.delta.Revision)
	t.chargeLostRemovals()
	return err
}
