package register

import (
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const fullProbeInterval = time.Second

// fullDeviceSet holds the devices whose latest answer was that they are full. A write that would
// depend on them is refused before it is proposed, because its re-proposal would use their reserve.
type fullDeviceSet struct {
	mutex sync.Mutex
	// probeTimes holds the time of the next status request to each device.
	probeTimes map[ring.DeviceID]time.Time
}

func (f *fullDeviceSet) setFull(device ring.DeviceID, isFull bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, found := f.probeTimes[device]; !isFull {
		delete(f.probeTimes, device)
	} else if !found {
		if f.probeTimes == nil {
			f.probeTimes = map[ring.DeviceID]time.Time{}
		}
		f.probeTimes[device] = time.Time{}
	}
}

func (s *Server) recordRefusal(device ring.DeviceID, err error) {
	if rpc.GetCode(err) == rpc.CodeNoSpace {
		s.fullDevices.setFull(device, true)
	}
}

// isDeviceFull also asks a full device, at a bounded rate, whether it has space again.
func (s *Server) isDeviceFull(m *catalog.Map, placement ring.Placement, device ring.DeviceID) bool {
	f := &s.fullDevices
	f.mutex.Lock()
	defer f.mutex.Unlock()
	probeTime, isFull := f.probeTimes[device]
	if !isFull {
		return false
	}
	if now := s.environment.Runtime.Now(); !now.Before(probeTime) {
		f.probeTimes[device] = now.Add(fullProbeInterval)
		request := &header{Route: m.MakeRoute(placement, device)}
		statusMethod.Send(s.environment.Transport, m.DevicePeer(device), request, now.Add(callTimeout), func(reply *statusReply, err error) {
			if err == nil {
				f.setFull(device, reply.IsFull)
			}
		})
	}
	return true
}

// checkQuorum refuses a round that is unlikely to succeed.
func (s *Server) checkQuorum(m *catalog.Map, placement ring.Placement, needsSpace bool) error {
	isUsable := func(device ring.DeviceID) bool {
		return s.environment.IsReachable(m, device) && (!needsSpace || !s.isDeviceFull(m, placement, device))
	}
	if placement.HasQuorum(isUsable) {
		return nil
	}
	if needsSpace && s.checkQuorum(m, placement, false) == nil {
		return rpc.Errorf(rpc.CodeNoSpace, "too many devices of partition=%v are full", placement.Partition)
	}
	return rpc.Errorf(rpc.CodeUnreachable, "no quorum of partition=%v is reachable", placement.Partition)
}
