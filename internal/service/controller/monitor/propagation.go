package monitor

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

const (
	// catalogLeaseLapseDuration exceeds the life of a catalog lease even if the leader's monotonic clock
	// runs 10% faster than the node's.
	catalogLeaseLapseDuration = controlapi.CatalogLeaseDuration + controlapi.CatalogLeaseDuration/10
	// EnforcementTimeout bounds the wait of a restricting change for quorums and catalog leases.
	EnforcementTimeout = catalogLeaseLapseDuration + 100*time.Millisecond
)

// HasReachedUpNodes reports whether every node that is not marked down has persisted revision.
func (m *Monitor) HasReachedUpNodes(current *catalog.Map, revision catalog.Revision) bool {
	for node := range current.AllNodes() {
		if !node.IsDown && m.nodes[node.ID].revision < revision {
			return false
		}
	}
	return true
}

// ListStaleDevices returns the devices that may vote without revision. A node that is marked down may
// be merely cut off from the controllers, so it counts. A device that never started does not: its
// first incarnation will be in a later revision.
func (m *Monitor) ListStaleDevices(current *catalog.Map, revision catalog.Revision) (devices []ring.DeviceID) {
	for device := range current.AllDevices() {
		if device.Incarnation > 0 && m.nodes[device.Node].revision < revision {
			devices = append(devices, device.ID)
		}
	}
	return devices
}

// ConfirmTick notes that the latest Tick of PlanTick has been committed, which extends later catalog leases.
func (m *Monitor) ConfirmTick() { m.confirmedAt = m.tickedAt }

// HaveCatalogLeasesLapsed reports whether no node of staleDevices, which lack a change that was committed
// before committedAt, can use a catalog lease without that change.
func (m *Monitor) HaveCatalogLeasesLapsed(current *catalog.Map, staleDevices []ring.DeviceID, committedAt, now time.Time) bool {
	return now.Sub(committedAt) >= catalogLeaseLapseDuration || !slices.ContainsFunc(staleDevices, func(device ring.DeviceID) bool {
		return !m.isSilent(m.nodes[current.FindDevice(device).Node].seenAt, now, catalogLeaseLapseDuration)
	})
}

// QuorumFinder searches the rings for a quorum within a set of devices. It keeps its last answer,
// because the same nodes stay behind for many changes. The zero value is ready for use.
type QuorumFinder struct {
	epoch     ring.Epoch
	devices   []ring.DeviceID
	hasQuorum bool
}

// ContainsQuorum reports whether devices, which is ordered by ID, holds a quorum of any partition.
func (q *QuorumFinder) ContainsQuorum(current *catalog.Map, devices []ring.DeviceID) bool {
	if len(devices) < ring.Hot.QuorumSize() {
		return false
	}
	if q.epoch == current.Epoch && slices.Equal(q.devices, devices) {
		return q.hasQuorum
	}
	isMember := make([]bool, len(current.Devices))
	for _, device := range devices {
		isMember[device] = true
	}
	*q = QuorumFinder{epoch: current.Epoch, devices: devices}
	contains := func(device ring.DeviceID) bool { return isMember[device] }
	for placement := range current.AllPlacements() {
		// Devices that are behind may not know that a partition is joint, so its current list suffices.
		q.hasQuorum = placement.Current.HasQuorum(placement.Partition.Policy(), contains)
		if q.hasQuorum {
			break
		}
	}
	return q.hasQuorum
}
