// Package monitor is the volatile state of a controller leader: heartbeats, confirmed revisions, lease
// renewals, finished moves and outstanding permits. A new leader starts with an empty Monitor, and
// every gap in its knowledge only delays a decision. The package has no clock, goroutine or I/O, and
// nothing in it is safe for concurrent use.
package monitor

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// Monitor holds what one leader has observed in its term. Every `now` is a monotonic clock reading.
type Monitor struct {
	Permits Permits

	nodes map[ring.NodeID]observation
	// witnessed holds the positions of other nodes that each node has last reported, possibly none.
	witnessed map[ring.NodeID][]controlapi.DevicePosition
	electedAt time.Time
	// lateAt holds the latest time at which each node was up and had missed heartbeats.
	lateAt map[ring.NodeID]time.Time
	// downAt holds the time since which this leader has seen each device down.
	downAt map[ring.DeviceID]time.Time
	// renewals holds the time of the latest renewal of each lease, by token.
	renewals      map[uint64]time.Time
	finishedMoves map[ring.PartitionID]ring.Epoch
	// listeningSince is the start of the period in which the leader could receive requests.
	listeningSince      time.Time
	plannedAt, tickedAt time.Time
	// confirmedAt precedes the proposal of the latest Tick that was committed in this term.
	confirmedAt time.Time
}

type observation struct {
	seenAt   time.Time
	revision catalog.Revision
	// heartbeat is nil until the first one after the node's start.
	heartbeat *controlapi.Heartbeat
	// listsPartitions means that a device of heartbeat has discarded partitions or confirmed moves.
	listsPartitions bool
}

// New returns the Monitor of a leader that has applied all entries of earlier terms before now.
func New(now time.Time) *Monitor {
	return &Monitor{
		Permits:        newPermits(now),
		nodes:          map[ring.NodeID]observation{},
		witnessed:      map[ring.NodeID][]controlapi.DevicePosition{},
		electedAt:      now,
		lateAt:         map[ring.NodeID]time.Time{},
		downAt:         map[ring.DeviceID]time.Time{},
		renewals:       map[uint64]time.Time{},
		finishedMoves:  map[ring.PartitionID]ring.Epoch{},
		listeningSince: now, plannedAt: now, tickedAt: now,
	}
}

// RecordRevision notes that node has persisted revision.
func (m *Monitor) RecordRevision(node ring.NodeID, revision catalog.Revision) {
	observed := m.nodes[node]
	observed.revision = max(observed.revision, revision)
	m.nodes[node] = observed
}

// RecordHeartbeat grants a catalog lease. It refuses the heartbeat of a process whose incarnations are superseded.
func (m *Monitor) RecordHeartbeat(
	s *state.State, node ring.NodeID, heartbeat *controlapi.Heartbeat, now time.Time,
) (*controlapi.HeartbeatReply, error) {
	if err := s.CheckNode(node); err != nil {
		return nil, err
	}
	listsPartitions := false
	for _, entry := range heartbeat.Devices {
		listsPartitions = listsPartitions || len(entry.DiscardedPartitions)+len(entry.ConfirmedMoves) > 0
		device := s.FindOwnedDevice(node, entry.Device)
		if device == nil {
			return nil, rpc.Errorf(rpc.CodeForbidden, "heartbeat of node_id=%d lists foreign device=%d", node, entry.Device)
		}
		if !entry.IsOffline && entry.Position.Incarnation < device.Incarnation {
			return nil, rpc.Errorf(rpc.CodeConflict, "heartbeat of device=%d has incarnation=%d, but current_incarnation=%d",
				device.ID, entry.Position.Incarnation, device.Incarnation)
		}
	}
	m.clampCollectionTime(heartbeat, now)
	m.nodes[node] = observation{now, m.nodes[node].revision, heartbeat, listsPartitions}
	m.RecordWitnessed(node, heartbeat.Witnessed)
	m.RecordRevision(node, min(heartbeat.Revision, s.Map().Revision))
	// The lease runs from a time before the start of any later term, whose leader waits for it to lapse.
	leaseDuration := max(0, m.confirmedAt.Add(controlapi.CatalogLeaseDuration).Sub(now))
	return &controlapi.HeartbeatReply{Revision: s.Map().Revision, CatalogLeaseDuration: leaseDuration, Time: m.readClock(now)}, nil
}

// RecordStart notes that node has received new incarnations.
func (m *Monitor) RecordStart(node ring.NodeID, now time.Time) {
	m.nodes[node] = observation{seenAt: now, revision: m.nodes[node].revision}
}

// RenewLease extends lease if it is live.
func (m *Monitor) RenewLease(s *state.State, lease controlapi.Lease, now time.Time) error {
	err := s.CheckLease(lease)
	if err == nil {
		m.renewals[lease.Token] = now
	}
	return err
}

// RecordFinishedMoves keeps the entries that name a current joint placement of which node is a primary.
func (m *Monitor) RecordFinishedMoves(current *catalog.Map, node ring.NodeID, moves []controlapi.PartitionEpoch) {
	for _, move := range moves {
		if placement, isValid := state.FindReportedPlacement(current, node, move); isValid && placement.IsJoint() {
			m.finishedMoves[move.Partition] = move.Epoch
		}
	}
}

// ListFinishedMoves returns the placement epochs of the finished moves that are not yet committed.
func (m *Monitor) ListFinishedMoves(current *catalog.Map) map[ring.PartitionID]ring.Epoch {
	maps.DeleteFunc(m.finishedMoves, func(partition ring.PartitionID, epoch ring.Epoch) bool {
		placement, _ := current.FindPlacement(partition)
		return placement.Epoch != epoch
	})
	return maps.Clone(m.finishedMoves)
}

// CountRecoveringReplicas sums the latest heartbeats of the nodes that are up.
func (m *Monitor) CountRecoveringReplicas(current *catalog.Map) (replicaCount int64) {
	for node := range current.AllNodes() {
		if heartbeat := m.nodes[node.ID].heartbeat; heartbeat != nil && !node.IsDown {
			replicaCount += heartbeat.Statistics.RecoveringPartitionCount
		}
	}
	return replicaCount
}

// findDevice returns an offline entry for a device that the heartbeat omits.
func findDevice(heartbeat *controlapi.Heartbeat, id ring.DeviceID) controlapi.DeviceHeartbeat {
	if index := slices.IndexFunc(heartbeat.Devices, func(entry controlapi.DeviceHeartbeat) bool { return entry.Device == id }); index >= 0 {
		return heartbeat.Devices[index]
	}
	return controlapi.DeviceHeartbeat{Device: id, IsOffline: true}
}

// ListFormerMasterKeys merges the Heartbeat.FormerMasterKeys of all nodes.
func (m *Monitor) ListFormerMasterKeys() []uint64 {
	var ids []uint64
	for _, node := range slices.Sorted(maps.Keys(m.nodes)) {
		if heartbeat := m.nodes[node].heartbeat; heartbeat != nil {
			ids = append(ids, heartbeat.FormerMasterKeys...)
		}
	}
	return catalog.SelectLatestMasterKeys(ids...)
}

// Describe returns the status of s with the contents of the latest heartbeats.
func (m *Monitor) Describe(s *state.State, now time.Time) *controlapi.Status {
	status := s.Describe()
	for nodeIndex := range status.Nodes {
		node := &status.Nodes[nodeIndex]
		observed := m.nodes[node.ID]
		node.Revision = observed.revision
		if observed.heartbeat == nil {
			continue
		}
		node.HasHeartbeat, node.Statistics = true, observed.heartbeat.Statistics
		node.HeartbeatAge, node.Repair = m.computeAge(observed.heartbeat.CollectedAt, now), observed.heartbeat.Repair
		if !node.IsDown {
			status.Statistics.Add(node.Statistics)
			status.Redundancy.MisplacedObjectCount += node.Repair.MisplacedObjectCount
			node.UnreachablePeers = listUnreachablePeers(s.Map(), observed.heartbeat)
			node.Slowness = observed.heartbeat.Slowness
		}
		for index, device := range node.Devices {
			entry := findDevice(observed.heartbeat, device.ID)
			node.Devices[index].UsedBytes, node.Devices[index].CapacityBytes = entry.UsedBytes, entry.CapacityBytes
			node.Devices[index].CorruptCopyCount = entry.CorruptCopyCount
			node.Devices[index].AuditedAt, node.Devices[index].IsAuditOverdue = entry.AuditedAt, entry.IsAuditOverdue
			// The next Tick records the failure.
			node.Devices[index].IsOffline = device.IsOffline || entry.IsOffline && !node.IsDown
		}
	}
	s.AddEvidence(status)
	return status
}
