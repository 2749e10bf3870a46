package controller

import (
	"context"
	"slices"
	"time"

	"ringstore/internal/base/sched"
)

// maxLeaderClockSkew is the largest difference between the leader's wall clock and the median.
const maxLeaderClockSkew = time.Hour

func (c *controller) readWallClock() time.Time {
	if c.options.readWallClock != nil {
		return c.options.readWallClock()
	}
	return time.Now()
}

func (e peerEntry) isSynchronized(median int64) bool {
	skew := e.estimateWallClock() - median
	return max(skew, -skew) <= maxLeaderClockSkew.Milliseconds()
}

// listSynchronizedControllers returns the IDs of the controllers within maxLeaderClockSkew of the median.
func (c *controller) listSynchronizedControllers() (ids []uint32) {
	median := c.getMedianTime()
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	for id, entry := range c.peers.entries {
		if entry.isSynchronized(median) {
			ids = append(ids, id)
		}
	}
	return ids
}

// watchClockSkew transfers leadership while a majority agrees on a time that this controller does not
// have. A leader with a wrong clock refuses valid certificates and issues ones with a wrong expiry.
func (c *controller) watchClockSkew(ctx context.Context) {
	for sched.SleepContext(ctx, c.options.ElectionTimeout) {
		if c.leader.Load() == nil {
			continue
		}
		if ids := c.listSynchronizedControllers(); len(ids) > c.controllerCount()/2 && !slices.Contains(ids, c.id) {
			c.logger.Warn("transferring leadership because the clock differs from the controllers' median",
				"median_time", time.UnixMilli(c.getMedianTime()), "max_skew", maxLeaderClockSkew)
			c.transferLeadership(ctx, func(id uint32) bool { return slices.Contains(ids, id) })
		}
	}
}
