package catalog

import "ringstore/internal/cluster/ring"

// HasQuorum reports whether a quorum of the voters of placement is up. They may still be recovering.
func (m *Map) HasQuorum(placement ring.Placement) bool {
	return placement.HasQuorum(func(device ring.DeviceID) bool { return !m.IsDeviceDown(device) })
}
