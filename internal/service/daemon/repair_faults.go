package daemon

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// fault is the outage of a device.
type fault struct {
	// isOverdue means that the device has been down for repair-after, since downSince.
	isDown, isOverdue bool
	downSince         int64
}

type faultSet map[ring.DeviceID]fault

func findFaults(m *catalog.Map, clusterTime time.Time) faultSet {
	faults := faultSet{}
	for device := range m.AllDevices() {
		downSince := m.GetDownSince(device)
		// No object is older than the absence of a device that never started.
		isOverdue := clusterTime.Sub(time.UnixMilli(downSince)) >= m.Settings.RepairAfter
		if m.IsDeviceDown(device.ID) && (device.Incarnation > 0 || isOverdue) {
			faults[device.ID] = fault{isDown: true, isOverdue: isOverdue, downSince: downSince}
		}
	}
	return faults
}

// computeDigest returns 0 if no primary of placement has a fault that requires a scan.
func (f faultSet) computeDigest(placement ring.Placement) (digest uint64) {
	usesHandoffs := f.needsHandoffs(placement)
	for _, device := range placement.BlobPrimaries() {
		if found := f[device]; found.isDown && usesHandoffs {
			digest = extendDigest(digest, device, uint64(found.downSince))
		}
	}
	return digest
}

func (f faultSet) countDownPrimaries(placement ring.Placement) (count int) {
	for _, device := range placement.BlobPrimaries() {
		if f[device].isDown {
			count++
		}
	}
	return count
}

// needsHandoffs reports whether repair no longer waits for the primaries of placement to return.
func (f faultSet) needsHandoffs(placement ring.Placement) bool {
	return f.countDownPrimaries(placement) > 1 || slices.ContainsFunc(placement.BlobPrimaries(), func(device ring.DeviceID) bool {
		return f[device].isOverdue
	})
}

// countImpairedPrimaries counts those that are down or have lost data.
func countImpairedPrimaries(m *catalog.Map, placement ring.Placement) (count int) {
	for _, device := range placement.BlobPrimaries() {
		if entry := m.FindDevice(device); m.IsDeviceDown(device) || entry.LostIncarnation == entry.Incarnation {
			count++
		}
	}
	return count
}

// sortByMargin puts first the placements with the most impaired primaries.
func sortByMargin(m *catalog.Map, placements []ring.Placement) {
	slices.SortStableFunc(placements, func(a, b ring.Placement) int {
		return countImpairedPrimaries(m, b) - countImpairedPrimaries(m, a)
	})
}

func extendDigest(digest uint64, device ring.DeviceID, value uint64) uint64 {
	var input [12]byte
	binary.LittleEndian.PutUint32(input[:], uint32(device))
	binary.LittleEndian.PutUint64(input[4:], value)
	return xxh3.HashSeed(input[:], digest)
}
