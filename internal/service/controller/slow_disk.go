package controller

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

const (
	slowWriteDuration  = time.Second
	fastAppendDuration = slowWriteDuration / 4
)

var errDiskSlow = errors.New("writes to the Raft log are slow, and those of a majority of the controllers are fast")

// appendTimer holds the completion time of each follower's last append, if that took less than fastAppendDuration.
type appendTimer struct{ finishedAt sync.Map }

func (a *appendTimer) recordAppend(id raft.ServerID, startedAt time.Time, hasSucceeded bool) {
	if hasSucceeded && time.Since(startedAt) < fastAppendDuration {
		a.finishedAt.Store(id, time.Now())
	} else {
		a.finishedAt.Delete(id)
	}
}

func (a *appendTimer) countFastFollowers(maxAge time.Duration) (followerCount int) {
	for _, finishedAt := range a.finishedAt.Range {
		if time.Since(finishedAt.(time.Time)) < maxAge {
			followerCount++
		}
	}
	return followerCount
}

// isSlowerThanFollowers reports whether the leader must stop its heartbeats, so that a majority with fast disks elects another.
// The samples then expire, so the controller can lead again if that election fails.
func (c *controller) isSlowerThanFollowers() bool {
	isSlower := time.Duration(c.store.writes.slowDuration.Load()) >= c.options.stallTimeout &&
		c.transport.appends.countFastFollowers(c.options.stallTimeout) > c.controllerCount()/2
	if wasSlower := c.transport.isResigning.Swap(isSlower); isSlower && !wasSlower {
		c.logger.Error("giving up the leadership", "data_directory", c.options.DataDirectory, "error", errDiskSlow)
	}
	return isSlower
}
