package node

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

type stopReservation struct {
	names     []string
	expiresAt time.Time
	// isInUse means that the devices are closing, during which the reservation does not expire.
	isInUse bool
}

// stopReservations holds the devices of this node that commands are about to stop. The zero value is ready for use.
type stopReservations struct {
	mutex sync.Mutex
	byID  map[uint64]*stopReservation
	// runtime defaults to sched.System.
	runtime sched.Runtime
}

func (s *stopReservations) readBootClock() time.Time {
	return cmp.Or[sched.Runtime](s.runtime, sched.System{}).BootNow()
}

func (s *stopReservations) dropExpiredLocked() {
	maps.DeleteFunc(s.byID, func(_ uint64, r *stopReservation) bool { return !r.isInUse && s.readBootClock().After(r.expiresAt) })
}

func (s *stopReservations) handleReserve(_ rpc.Peer, request *controlapi.StopReservation) (*controlapi.ReservedDevices, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredLocked()
	delete(s.byID, request.ID)
	if len(request.Names) > 0 {
		if s.byID == nil {
			s.byID = map[uint64]*stopReservation{}
		}
		s.byID[request.ID] = &stopReservation{names: request.Names, expiresAt: s.readBootClock().Add(controlapi.StopReservationDuration)}
	}
	reply := &controlapi.ReservedDevices{}
	for _, reservation := range s.byID {
		reply.Names = append(reply.Names, reservation.names...)
	}
	return reply, nil
}

// useReservation keeps the reservation id until release is called. The ID 0 needs none.
func (s *stopReservations) useReservation(id uint64) (release func(), _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredLocked()
	if reservation := s.byID[id]; reservation != nil {
		reservation.isInUse = true
	} else if id != 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "the check of this stop is older than %v, or the node has restarted; repeat the command",
			controlapi.StopReservationDuration)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.byID, id)
	}, nil
}
