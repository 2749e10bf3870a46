package monitor

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// ListDiscardedPartitions returns the DiscardedPartitions of each device that has any in the latest heartbeat of its node.
func (m *Monitor) ListDiscardedPartitions() map[ring.DeviceID][]ring.PartitionID {
	partitions := map[ring.DeviceID][]ring.PartitionID{}
	for _, observed := range m.nodes {
		if !observed.listsPartitions {
			continue
		}
		for _, entry := range observed.heartbeat.Devices {
			if len(entry.DiscardedPartitions) > 0 {
				partitions[entry.Device] = entry.DiscardedPartitions
			}
		}
	}
	return partitions
}

// HasRinglessReplicas reports whether the latest heartbeat of any node counts replicas of a ring that a restore has lost.
func (m *Monitor) HasRinglessReplicas() bool {
	for _, observed := range m.nodes {
		if observed.heartbeat != nil && observed.heartbeat.Statistics.RinglessReplicaCount > 0 {
			return true
		}
	}
	return false
}

// ListUnreportedDevices returns, in order, the devices for which ListDiscardedPartitions may be incomplete after the latest restore.
func (m *Monitor) ListUnreportedDevices(current *catalog.Map) (unreported []ring.DeviceID) {
	if current.GetRestoreEpoch() == 0 {
		return nil
	}
	isReported := map[ring.DeviceID]bool{}
	for _, observed := range m.nodes {
		if observed.heartbeat == nil || observed.heartbeat.RestoreEpoch != current.GetRestoreEpoch() {
			continue
		}
		for _, entry := range observed.heartbeat.Devices {
			isReported[entry.Device] = len(entry.DiscardedPartitions) < controlapi.MaxDiscardedPartitionCount
		}
	}
	for device := range current.AllDevices() {
		if !isReported[device.ID] || current.IsDeviceDown(device.ID) {
			unreported = append(unreported, device.ID)
		}
	}
	return unreported
}
