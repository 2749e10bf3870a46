package register

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Until rpc.GateDurableShardMove, a move may remove a primary whose listing sessions hold acknowledged updates. A move that
// was verified before the activation can commit after it, so a device tracks former primaries until its next start.

// successionRetention is the time after which a former primary is forgotten if it is marked down. One that runs is never forgotten,
// because overload can delay the handover of its listing sessions for any time.
const successionRetention = time.Minute

// succession names the devices that may have coordinated a partition before or during its moves.
type succession struct {
	mutex     sync.Mutex
	expiresAt map[ring.DeviceID]time.Time
}

// recordJointPrimaries follows every request to r. A move commits only after one has reached each of its new primaries.
func (r *replica) recordJointPrimaries(placement ring.Placement) {
	if placement.IsJoint() {
		r.recordFormerPrimaries(placement.Primaries()...)
	}
}

func (r *replica) recordFormerPrimaries(devices ...ring.DeviceID) {
	if !r.device.tracksFormerPrimaries {
		return
	}
	if r.succession.Load() == nil {
		r.succession.CompareAndSwap(nil, &succession{expiresAt: map[ring.DeviceID]time.Time{}})
	}
	s, expiresAt := r.succession.Load(), r.device.runtime.Now().Add(successionRetention)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, device := range devices {
		s.expiresAt[device] = expiresAt
	}
}

// FormerPrimaries implements Coordinator.
func (c *coordinator) FormerPrimaries() ring.List {
	return c.replica.listFormerPrimaries(c.server.environment.Maps.Current())
}

// ListFormerPrimaries implements LocalCoordinators.
func (s *Server) ListFormerPrimaries(id ring.DeviceID, partition ring.PartitionID) ring.List {
	d, err := s.findDevice(id)
	if err != nil {
		return nil
	}
	d.mutex.RLock()
	r := d.replicas[partition]
	d.mutex.RUnlock()
	if r == nil {
		return nil
	}
	return r.listFormerPrimaries(s.environment.Maps.Current())
}

func (r *replica) listFormerPrimaries(m *catalog.Map) ring.List {
	s, now := r.succession.Load(), r.device.runtime.Now()
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.expiresAt, func(id ring.DeviceID, expiresAt time.Time) bool { return now.After(expiresAt) && m.IsDeviceDown(id) })
	return slices.Sorted(maps.Keys(s.expiresAt))
}
