package quorum

import (
	"sync/atomic"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxSlowRequestCount bounds the unanswered requests to a slow device.
const maxSlowRequestCount = 128

var errSlowDevice = rpc.Errorf(rpc.CodeOverloaded, "a slow device has %d unanswered requests", maxSlowRequestCount)

// SlowRequestCounts counts the unanswered requests to each slow device. Other devices replace a slow one, so clients
// do not slow down for it, and without a bound its queue would grow to the limit of the transport. Devices whose IDs
// are congruent share a bound. The zero value is ready for use.
type SlowRequestCounts struct{ counts [scoreSlotCount]atomic.Int32 }

func (s *SlowRequestCounts) isAtLimit(device ring.DeviceID) bool {
	return s.counts[device%scoreSlotCount].Load() >= maxSlowRequestCount
}

func (s *SlowRequestCounts) add(device ring.DeviceID, delta int32) {
	s.counts[device%scoreSlotCount].Add(delta)
}
