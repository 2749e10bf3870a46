package ring

import (
	"cmp"
	"maps"
	"slices"
)

// Summary is the preview of a plan.
type Summary struct {
	PartitionCount      int
	MovedPartitionCount int
	// CopyCount is the number of copy positions in the ring.
	CopyCount int
	// MovedCopyCount is the number of copy positions whose blobs must be transferred.
	MovedCopyCount int
	// Devices is ordered by ID.
	Devices []DeviceSummary
}

// DeviceSummary is the load of one device before and after a plan.
type DeviceSummary struct {
	Device DeviceID
	Before Load
	After  Load
}

// Load counts the partitions in which a device has each role. A coordinator is also a record
// primary, and a record primary also holds a copy.
type Load struct {
	CoordinatorCount int
	PrimaryCount     int
	CopyCount        int
	HandoffCount     int
}

func (l *Load) addPosition(policy Policy, position, delta int) {
	if position >= policy.CopyCount() {
		l.HandoffCount += delta
		return
	}
	l.CopyCount += delta
	if position < policy.QuorumSize() {
		l.PrimaryCount += delta
	}
	if position == 0 {
		l.CoordinatorCount += delta
	}
}

// Summarize describes the effect of the moves that Plan returned for r. Without moves it reports
// the load that the targets of r put on each device.
func Summarize(r *Ring, moves []Move) Summary {
	copyCount := r.policy.CopyCount()
	summary := Summary{PartitionCount: r.partitionCount, MovedPartitionCount: len(moves), CopyCount: r.partitionCount * copyCount}
	devices := map[DeviceID]*DeviceSummary{}
	getDevice := func(id DeviceID) *DeviceSummary {
		device := devices[id]
		if device == nil {
			device = &DeviceSummary{Device: id}
			devices[id] = device
		}
		return device
	}
	for placement := range r.Placements() {
		for position, id := range placement.Target() {
			device := getDevice(id)
			device.Before.addPosition(r.policy, position, 1)
			device.After.addPosition(r.policy, position, 1)
		}
	}
	for _, move := range moves {
		old := r.Placement(move.Index).Target()
		for position, id := range old {
			getDevice(id).After.addPosition(r.policy, position, -1)
		}
		for position, id := range move.Target {
			getDevice(id).After.addPosition(r.policy, position, 1)
		}
		for position, id := range move.Target[:copyCount] {
			// Replicas are interchangeable, whereas a fragment belongs to its position.
			if isStored := id == old[position] || r.policy == Hot && slices.Contains(old[:copyCount], id); !isStored {
				summary.MovedCopyCount++
			}
		}
	}
	for device := range maps.Values(devices) {
		summary.Devices = append(summary.Devices, *device)
	}
	slices.SortFunc(summary.Devices, func(a, b DeviceSummary) int { return cmp.Compare(a.Device, b.Device) })
	return summary
}
