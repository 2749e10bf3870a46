package controlapi

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// MakeIntactTest returns a function that reports whether a device is up, and known to have recovered from every loss of its data.
func (s *Status) MakeIntactTest(m *catalog.Map) func(ring.DeviceID) bool {
	isRecovering := map[ring.NodeID]bool{}
	for _, node := range s.Nodes {
		isRecovering[node.ID] = node.Statistics.RecoveringPartitionCount > 0 || !node.HasHeartbeat
	}
	return func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		// A restore may have omitted a loss from the catalog.
		hasNoLoss := device.LostIncarnation == 0 && len(m.SkippedEpochs) == 0
		return !m.IsDeviceDown(id) && (hasNoLoss || !isRecovering[device.Node])
	}
}
