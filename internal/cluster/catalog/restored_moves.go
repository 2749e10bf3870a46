package catalog

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// GetRestoreEpoch returns the ring epoch of the latest restore in SkippedEpochs, or 0.
func (m *Map) GetRestoreEpoch() ring.Epoch {
	if len(m.SkippedEpochs) == 0 {
		return 0
	}
	return m.SkippedEpochs[len(m.SkippedEpochs)-1].Before
}

// MayHoldNeededCopies reports whether device is not drained, or may have received copies since its drain. A restore keeps
// Device.IsDrained although it can discard later placements on the device, so the flag then counts only if the device is removed and down.
func (m *Map) MayHoldNeededCopies(device *Device) bool {
	return !device.IsDrained || m.GetRestoreEpoch() > 0 && (!device.IsRemoved || !m.IsDeviceDown(device.ID))
}

// IsEpochSkipped reports whether a restore has skipped epoch. A placement has such an epoch only if its ring replaces one that the
// restore has lost, and no rebuild order has followed. Its voters may then never have held the partition.
func (m *Map) IsEpochSkipped(epoch ring.Epoch) bool {
	return slices.ContainsFunc(m.SkippedEpochs, func(r EpochRange) bool { return r.After < epoch && epoch < r.Before })
}

// HasSkippedPlacement reports whether IsEpochSkipped holds for the epoch of any placement.
func (m *Map) HasSkippedPlacement() bool {
	if len(m.SkippedEpochs) == 0 {
		return false
	}
	for placement := range m.AllPlacements() {
		if m.IsEpochSkipped(placement.Epoch) {
			return true
		}
	}
	return false
}

// IsRestoredMove reports whether placement is joint and predates a restore. The lost controllers may have committed or
// aborted it, after which the voters of one list alone may know of the latest records.
func (m *Map) IsRestoredMove(placement ring.Placement) bool {
	return placement.IsJoint() && placement.Epoch < m.GetRestoreEpoch()
}

// IsCommitAnnounced reports whether the next ring epoch may commit the move of partition.
func (m *Map) IsCommitAnnounced(partition ring.PartitionID) bool {
	if m.Announcement == nil || m.Announcement.Epoch != m.Epoch+1 {
		return false
	}
	_, found := slices.BinarySearch(m.Announcement.Partitions, partition)
	return found
}
