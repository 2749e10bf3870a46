package controlapi

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// MakeIntactTest returns a function that reports whether a device is up, and known to have recovered from every loss of its data.
func (s *Status) MakeIntactTest(m *catalog.Map) func(ring.DeviceID) bool {
	isRecovering := s.findRecoveringNodes()
	return func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		// A restore may have omitted a loss from the catalog.
		hasNoLoss := device.LostIncarnation == 0 && len(m.SkippedEpochs) == 0
		return !m.IsDeviceDown(id) && (hasNoLoss || !isRecovering[device.Node])
	}
}

// MakeAwaitedVoterTest returns a function that reports whether the recovery of a placement may wait for a voter that is down.
// Heartbeats count recoveries by node, so only the voters can confirm that.
func (s *Status) MakeAwaitedVoterTest(m *catalog.Map) func(ring.Placement) bool {
	isRecovering := s.findRecoveringNodes()
	isTrusted := func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		hasNoUncleanStart := device.UncleanIncarnation == 0 && m.GetRestoreEpoch() == 0
		return !m.IsDeviceDown(id) && (hasNoUncleanStart || !isRecovering[device.Node])
	}
	mayReturn := func(id ring.DeviceID) bool { return m.IsDeviceDown(id) && !m.FindDevice(id).IsDeclaredLost }
	mayWait := s.Statistics.RecoveringPartitionCount > 0
	return func(placement ring.Placement) bool {
		return mayWait && slices.ContainsFunc(placement.Voters(), mayReturn) && m.HasQuorum(placement) && !placement.HasQuorum(isTrusted)
	}
}

func (s *Status) findRecoveringNodes() map[ring.NodeID]bool {
	isRecovering := map[ring.NodeID]bool{}
	for _, node := range s.Nodes {
		isRecovering[node.ID] = node.Statistics.RecoveringPartitionCount > 0 || !node.HasHeartbeat
	}
	return isRecovering
}
