package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// Describe returns the replicated part of the status. Devices is ordered by ID within each node.
func (s *State) Describe() *controlapi.Status {
	m := s.current
	status := &controlapi.Status{
		ClusterID: m.ClusterID, Revision: m.Revision, Epoch: m.Epoch, ClusterTime: s.persistent.ClusterTime,
		ClusterVersion: uint8(m.ClusterVersion), ForkEvidence: s.persistent.ForkEvidence,
		HasHeldMoves:            s.persistent.Holds.IsAll || len(s.persistent.Holds.Partitions) > 0,
		AreRemovalsPaused:       m.AreRemovalsPaused,
		RefusedRemovalCount:     s.persistent.RefusedRemovalCount,
		IsClusterBreakerTripped: m.IsBreakerTripped(allTenants),
	}
	status.TrippedTenants = slices.DeleteFunc(m.ListTrippedBreakers(), func(tenant catalog.TenantID) bool { return tenant == allTenants })
	for _, policyRing := range m.Rings {
		if policyRing != nil {
			status.JointPartitionCount += policyRing.JointCount()
		}
	}
	devicesByNode := make([][]controlapi.DeviceStatus, len(m.Nodes))
	isAwaitingApproval := make([]bool, len(m.Nodes))
	for device := range m.AllDevices() {
		isAwaitingApproval[device.Node] = isAwaitingApproval[device.Node] || awaitsApproval(device)
		devicesByNode[device.Node] = append(devicesByNode[device.Node], s.describeDevice(device))
	}
	for node := range m.AllNodes() {
		devices := devicesByNode[node.ID]
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{
			ID: node.ID, Name: node.Name, Zone: node.Zone, Address: node.Address, IsDown: node.IsDown, IsRevoked: node.IsRevoked, Devices: devices,
			IsUnreachable: node.IsUnreachable, AwaitsApproval: isAwaitingApproval[node.ID],
		})
		if !node.IsDown {
			status.UpNodeCount++
		} else if slices.ContainsFunc(devices, func(device controlapi.DeviceStatus) bool {
			return !device.IsRemoved || device.PartitionCount > 0
		}) {
			status.DownNodeCount++
		}
	}
	for _, spec := range s.persistent.PendingNodes {
		node := controlapi.NodeStatus{ID: spec.ID, Name: spec.Name, Zone: spec.Zone, Address: spec.Address}
		for _, device := range spec.Devices {
			node.Devices = append(node.Devices, controlapi.DeviceStatus{Name: device.Name, Weight: device.Weight, Class: device.Class})
		}
		status.PendingNodes = append(status.PendingNodes, node)
	}
	return status
}

func (s *State) describeDevice(device *catalog.Device) controlapi.DeviceStatus {
	return controlapi.DeviceStatus{
		ID: device.ID, Name: device.Name, Weight: device.Weight, Incarnation: device.Incarnation, IsOffline: device.IsOffline,
		IsOut: device.IsOut, IsRemoved: device.IsRemoved, IsDrained: device.IsDrained, PartitionCount: s.placementCounts[device.ID],
		IsDeclaredLost: device.IsDeclaredLost, Class: device.Class,
	}
}
