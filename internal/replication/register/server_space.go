package register

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	fullProbeInterval = time.Second
	// fullProbeTimeout is the time after the sending of a probe for which writes wait for its answer.
	fullProbeTimeout = 500 * time.Millisecond
	// resolutionsPerBallot covers the rounds in which an election or a recovery resolves its uncertain keys.
	resolutionsPerBallot = 4
)

// fullDeviceSet holds the devices whose latest answer was that they are full. A write that would
// depend on them is refused before it is proposed, because its re-proposal would use their reserve.
type fullDeviceSet struct {
	mutex sync.Mutex
	// probes holds the latest status request to each device. It is nil before the first.
	probes map[ring.DeviceID]*spaceProbe
	// abandonments has its own mutex.
	abandonments abandonmentBudget
}

type spaceProbe struct {
	sentAt   time.Time
	answered sched.Event
}

func (f *fullDeviceSet) setFull(device ring.DeviceID, isFull bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, found := f.probes[device]; !isFull {
		delete(f.probes, device)
	} else if !found {
		if f.probes == nil {
			f.probes = map[ring.DeviceID]*spaceProbe{}
		}
		f.probes[device] = nil
	}
}

func (f *fullDeviceSet) findProbe(device ring.DeviceID) *spaceProbe {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.probes[device]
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
	previous, isFull := f.probes[device]
	if !isFull {
		return false
	}
	if now := s.environment.Runtime.Now(); previous == nil || now.Sub(previous.sentAt) >= fullProbeInterval {
		probe := &spaceProbe{sentAt: now}
		f.probes[device] = probe
		request := &header{Route: m.MakeRoute(placement, device)}
		statusMethod.Send(s.environment.Transport, m.DevicePeer(device), request, now.Add(callTimeout), func(reply *statusReply, err error) {
			if err == nil {
				f.setFull(device, reply.IsFull)
			}
			probe.answered.Set()
		})
	}
	return true
}

func (s *Server) waitForSpaceProbes(m *catalog.Map, placement ring.Placement) {
	var probes []*spaceProbe
	for _, device := range placement.Voters() {
		if s.environment.IsReachable(m, device) && s.isDeviceFull(m, placement, device) {
			probes = append(probes, s.fullDevices.findProbe(device))
		}
	}
	for _, probe := range probes {
		if probe != nil {
			probe.answered.Wait(s.environment.Runtime, probe.sentAt.Add(fullProbeTimeout))
		}
	}
}

// checkQuorum refuses a round that is unlikely to succeed. With needsSpace it may block for fullProbeTimeout.
func (s *Server) checkQuorum(m *catalog.Map, placement ring.Placement, needsSpace bool) error {
	isUsable := func(device ring.DeviceID) bool {
		return s.environment.IsReachable(m, device) && (!needsSpace || !s.isDeviceFull(m, placement, device))
	}
	if placement.HasQuorum(isUsable) {
		return nil
	}
	if needsSpace && s.checkQuorum(m, placement, false) == nil {
		// Only writes send probes, so the previous answers can be of any age.
		s.waitForSpaceProbes(m, placement)
		if placement.HasQuorum(isUsable) {
			return nil
		}
		return rpc.Errorf(rpc.CodeNoSpace, "too many devices of partition=%v are full", placement.Partition)
	}
	return rpc.Errorf(rpc.CodeUnreachable, "no quorum of partition=%v is reachable", placement.Partition)
}

// chargeResolutionLocked decides whether an accept may use the space that is kept for reads. A re-proposal
// looks like the internal proposals of listings and daemons, which must not use that space up. An intent gets none of it,
// because a read of its key would need another proposal.
func (r *replica) chargeResolutionLocked(batch *replicaBatch, request *acceptRequest) {
	batch.RestoresReads = request.UsesReserve && len(request.Accesses) == 0 && r.resolutionBudget > 0 &&
		!slices.ContainsFunc(request.Proposals, func(p proposal) bool { return p.Record.IsIntent() })
	if batch.RestoresReads {
		r.resolutionBudget--
	}
}
