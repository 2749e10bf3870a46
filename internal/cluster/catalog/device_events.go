package catalog

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// HasDeviceEvent reports whether a device of devices, or its node, has changed between previous and m. It holds for a nil
// previous. Every change replaces the entry, so the pointers also differ after an outage that has ended.
func HasDeviceEvent(previous, m *Map, devices ring.List) bool {
	return previous == nil || slices.ContainsFunc(devices, func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		return device != previous.FindDevice(id) || m.FindNode(device.Node) != previous.FindNode(device.Node)
	})
}

// HasAnyDeviceEvent is HasDeviceEvent for all devices.
func HasAnyDeviceEvent(previous, m *Map) bool {
	return previous == nil || !slices.Equal(previous.Nodes, m.Nodes) || !slices.Equal(previous.Devices, m.Devices)
}
