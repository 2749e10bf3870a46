package monitor

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
)

// WitnessTimeout is the time after an election or a restore in which every running node sends the leader a heartbeat.
const WitnessTimeout = 3 * controlapi.HeartbeatInterval

// RecordWitnessed notes the positions of other nodes that node has reported.
func (m *Monitor) RecordWitnessed(node ring.NodeID, positions []controlapi.DevicePosition) {
	m.witnessed[node] = positions
}

// MayStart reports whether the leader knows the positions that the running nodes have recorded for the devices of request.
func (m *Monitor) MayStart(current *catalog.Map, request *controlapi.StartRequest, now time.Time) bool {
	if now.Sub(m.listeningSince) >= WitnessTimeout || !slices.ContainsFunc(request.Devices, func(found controlapi.DevicePosition) bool {
		return found.Position.Incarnation > 0 && !slices.Contains(request.Stopped, found.Device)
	}) {
		return true
	}
	for node := range current.AllNodes() {
		if _, hasReported := m.witnessed[node.ID]; !hasReported && !node.IsDown {
			return false
		}
	}
	return true
}

// PlanStart returns the command for a request of node.
func (m *Monitor) PlanStart(s *state.State, node ring.NodeID, request *controlapi.StartRequest) *state.Start {
	own := m.listNewPositions(s, func(device ring.DeviceID) bool { return s.FindOwnedDevice(node, device) != nil })
	// A loss that node reveals must not be in a later revision than its incarnations, with which it votes.
	return &state.Start{
		Found: request.Devices, Observed: append(own, request.Witnessed...), Known: request.Known,
		Stopped: request.Stopped, Damaged: request.Damaged,
	}
}

// listNewPositions returns the highest reported position of each incarnation of the selected devices, if s lacks it.
func (m *Monitor) listNewPositions(s *state.State, isSelected func(ring.DeviceID) bool) (positions []controlapi.DevicePosition) {
	addPosition := func(entry controlapi.DevicePosition) {
		if isSelected(entry.Device) && s.IsNewPosition(entry) {
			positions = append(positions, entry)
		}
	}
	for node := range s.Map().AllNodes() {
		if heartbeat := m.nodes[node.ID].heartbeat; heartbeat != nil {
			for _, entry := range heartbeat.Devices {
				addPosition(controlapi.DevicePosition{Device: entry.Device, Position: entry.Position})
			}
		}
		for _, entry := range m.witnessed[node.ID] {
			addPosition(entry)
		}
	}
	slices.SortFunc(positions, func(a, b controlapi.DevicePosition) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), b.Position.Compare(a.Position))
	})
	return slices.CompactFunc(positions, func(a, b controlapi.DevicePosition) bool {
		return a.Device == b.Device && a.Position.Incarnation == b.Position.Incarnation
	})
}
