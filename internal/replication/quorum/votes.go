package quorum

import "ringstore/internal/cluster/ring"

// Vote is the successful reply of one device.
type Vote[Reply any] struct {
	Device ring.DeviceID
	Reply  Reply
}

// Votes holds at most one Vote of each device.
type Votes[Reply any] []Vote[Reply]

// Find returns the Vote of device, or nil.
func (v Votes[Reply]) Find(device ring.DeviceID) *Vote[Reply] {
	for index := range v {
		if v[index].Device == device {
			return &v[index]
		}
	}
	return nil
}

// Contains reports whether device has voted.
func (v Votes[Reply]) Contains(device ring.DeviceID) bool { return v.Find(device) != nil }

// ListDevices returns the devices that have voted, or nil if there are none.
func (v Votes[Reply]) ListDevices() (devices ring.List) {
	for _, vote := range v {
		devices = append(devices, vote.Device)
	}
	return devices
}
