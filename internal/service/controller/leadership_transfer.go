package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/service/controller/raftstore"
)

// transferTimeoutFactor, times the election timeout, is the time after which a transfer of leadership makes no further attempt.
const transferTimeoutFactor = 3

// transferLeadership makes another voter that satisfies isEligible the leader, which spares the cluster an election timeout.
// It waits for the new leader also after a failed attempt, whose election may be in progress and need this controller's vote.
func (c *controller) transferLeadership(ctx context.Context, isEligible func(id uint32) bool) {
	if c.leader.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.options.transferTimeout, transferTimeoutFactor*c.options.ElectionTimeout))
	defer cancel()
	backoff := sched.Backoff{Initial: maxWaitInterval, Max: replicationRetryDelay}
	for retryCount, attemptCount := 0, 0; ; retryCount++ {
		if _, leaderID := c.raft.LeaderWithID(); leaderID != "" && leaderID != raftstore.FormatServerID(c.id) {
			c.logger.Info("transferred leadership", "controller_id", leaderID)
			return
		}
		candidates := c.listCandidates(isEligible)
		if len(candidates) == 0 || ctx.Err() != nil {
			return
		}
		if c.raft.State() == raft.Leader {
			id := candidates[attemptCount%len(candidates)]
			err := c.raft.LeadershipTransferToServer(id, raft.ServerAddress(id)).Error()
			if err != nil && !errors.Is(err, raft.ErrLeadershipTransferInProgress) {
				c.logger.Warn("could not transfer leadership", "controller_id", id, "error", err)
				attemptCount++
			}
		}
		sched.SleepContext(ctx, backoff.Delay(retryCount))
	}
}

// listCandidates probes all other controllers again, because the periodic probe may have timed out or precede an admission.
func (c *controller) listCandidates(isEligible func(id uint32) bool) (ids []raft.ServerID) {
	previous := c.describeControllers()
	probed, voterIDs := slices.Clone(previous), c.listVoterIDs()
	for index := range probed {
		id := probed[index].ID
		probed[index].IsVoter = id != c.id && slices.Contains(voterIDs, id) && !probed[index].IsForeign && isEligible(id)
	}
	c.verifyVoters(probed)
	// A controller that has missed both probes may be down, so it comes last.
	for _, wasVoter := range []bool{true, false} {
		for index, candidate := range probed {
			if candidate.IsVoter && previous[index].IsVoter == wasVoter {
				ids = append(ids, raftstore.FormatServerID(candidate.ID))
			}
		}
	}
	return ids
}

// maxLeaderClockSkew is the largest difference between the leader's wall clock and the median.
const maxLeaderClockSkew = time.Hour

func (c *controller) readWallClock() time.Time {
	if c.options.readWallClock != nil {
		return c.options.readWallClock()
	}
	return time.Now()
}

func (e peerEntry) isSynchronized(median int64, bootTime time.Time) bool {
	skew := e.estimateWallClock(bootTime) - median
	return max(skew, -skew) <= maxLeaderClockSkew.Milliseconds()
}

// listSynchronizedControllers returns the IDs of the controllers within maxLeaderClockSkew of the median.
func (c *controller) listSynchronizedControllers() (ids []uint32) {
	median, voterIDs := c.getMedianTime(), c.listVoterIDs()
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	for id, entry := range c.peers.entries {
		if slices.Contains(voterIDs, id) && entry.isSynchronized(median, c.options.readBootClock()) {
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
		if ids := c.listSynchronizedControllers(); len(ids) > c.countVoters()/2 && !slices.Contains(ids, c.id) {
			c.logger.Warn("transferring leadership because the clock differs from the controllers' median",
				"median_time", time.UnixMilli(c.getMedianTime()), "max_skew", maxLeaderClockSkew)
			c.transferLeadership(ctx, func(id uint32) bool { return slices.Contains(ids, id) })
		}
	}
}
