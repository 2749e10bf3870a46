package daemon

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

const (
	// eventDelay lets every primary note, at its next heartbeat, the writes that the checkpoint must cover.
	eventDelay = 2 * controlapi.HeartbeatInterval
	// eventDuration covers the elections that follow a device event, during which the work list omits their partitions.
	eventDuration = 20 * time.Second
)

// recentMoves gives the moved partitions an early checkpoint, which the health and drains wait for. deviceEvents does not
// select them, because the device of the event has left their lists. That waits for the last move, which is more urgent.
type recentMoves struct {
	epoch ring.Epoch
	endAt time.Time
}

// observeMap reports whether the last move of all rings has ended within eventDuration.
func (r *recentMoves) observeMap(m *catalog.Map, now time.Time) bool {
	if r.epoch != 0 && r.epoch != m.Epoch {
		r.endAt = now.Add(eventDuration)
	}
	r.epoch = m.Epoch
	isMoving := func(policyRing *ring.Ring) bool { return policyRing != nil && policyRing.JointCount() > 0 }
	return now.Before(r.endAt) && !slices.ContainsFunc(m.Rings[:], isMoving)
}

// deviceEvents selects the partitions that take an early checkpoint, because one of their devices has failed, returned or
// restarted. The health is not ok before that checkpoint. A miss only delays it until the regular one.
type deviceEvents struct {
	// before is the Map from before the recent events, or nil after a start. latest is the last one observed.
	before, latest *catalog.Map
	startAt, endAt time.Time

	mutex sync.Mutex
	// checkpointed holds the Map from before the last checkpoint of each partition during the recent events.
	checkpointed map[ring.PartitionID]*catalog.Map
}

// observeMap reports whether an event is recent, and the latest one is at least eventDelay old.
func (e *deviceEvents) observeMap(m *catalog.Map, now time.Time) bool {
	if catalog.HasAnyDeviceEvent(e.latest, m) {
		e.startAt, e.endAt = now.Add(eventDelay), now.Add(eventDuration)
	}
	e.latest = m
	if now.Before(e.endAt) {
		return !now.Before(e.startAt)
	}
	e.before, e.checkpointed = m, nil
	return false
}

// needsCheckpoint keeps the events recent for as long as it holds.
func (e *deviceEvents) needsCheckpoint(m *catalog.Map, partition ring.PartitionID, now time.Time) bool {
	placement, found := m.FindPlacement(partition)
	isNeeded := found && catalog.HasDeviceEvent(cmp.Or(e.checkpointed[partition], e.before), m, placement.Devices())
	if isNeeded {
		e.endAt = now.Add(eventDuration)
	}
	return isNeeded
}

// recordCheckpoint may run concurrently with itself, but with no other method.
func (e *deviceEvents) recordCheckpoint(m *catalog.Map, partition ring.PartitionID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.checkpointed == nil {
		e.checkpointed = map[ring.PartitionID]*catalog.Map{}
	}
	e.checkpointed[partition] = m
}
