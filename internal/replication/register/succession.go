package register

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/ring"
)

// successionRetention is long enough for the Feeders to leave a former coordinator.
const successionRetention = time.Minute

// succession names the devices that may have coordinated a partition before or during its recent moves.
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
	s, now := c.replica.succession.Load(), c.replica.device.runtime.Now()
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.expiresAt, func(_ ring.DeviceID, expiresAt time.Time) bool { return now.After(expiresAt) })
	return slices.Sorted(maps.Keys(s.expiresAt))
}
