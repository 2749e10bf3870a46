package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
	probed := slices.Clone(previous)
	for index := range probed {
		probed[index].IsVoter = probed[index].ID != c.id && !probed[index].IsForeign && isEligible(probed[index].ID)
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
