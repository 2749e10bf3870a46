package controlapi

import (
	"sync"
	"time"
)

// LeaderClock keeps a lower bound of the leader's monotonic clock. With it, a heartbeat that has waited in a network
// or for a paused leader shows its age. It is safe for concurrent use.
type LeaderClock struct {
	mutex      sync.Mutex
	reading    LeaderTime
	receivedAt time.Time
}

// RecordReply notes the reading in reply, which has arrived at now.
func (c *LeaderClock) RecordReply(reply *HeartbeatReply, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reading, c.receivedAt = reply.Time, now
}

// ComputeTime returns a time that the leader of the last reply has reached at now.
func (c *LeaderClock) ComputeTime(now time.Time) LeaderTime {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receivedAt.IsZero() {
		return LeaderTime{}
	}
	return LeaderTime{ElectedAt: c.reading.ElectedAt, Elapsed: c.reading.Elapsed + now.Sub(c.receivedAt)}
}
