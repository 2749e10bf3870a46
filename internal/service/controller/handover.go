package controller

import (
	"context"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
)

// transferLeadership makes another voter that satisfies isEligible the leader, which spares the cluster
// an election timeout. It times out after about two election timeouts.
func (c *controller) transferLeadership(ctx context.Context, isEligible func(id uint32) bool) {
	l := c.leader.Load()
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*c.options.ElectionTimeout)
	defer cancel()
	for _, candidate := range l.describeControllers() {
		if candidate.ID == c.id || !candidate.IsReachable || !candidate.IsVoter || !isEligible(candidate.ID) || ctx.Err() != nil {
			continue
		}
		id := formatServerID(candidate.ID)
		if err := c.raft.LeadershipTransferToServer(id, raft.ServerAddress(id)).Error(); err != nil {
			c.logger.Warn("could not transfer leadership", "controller_id", candidate.ID, "error", err)
			continue
		}
		// The candidate may need this controller's vote.
		for sched.SleepContext(ctx, maxWaitInterval) {
			if _, leaderID := c.raft.LeaderWithID(); leaderID != "" && leaderID != formatServerID(c.id) {
				c.logger.Info("transferred leadership", "controller_id", leaderID)
				return
			}
		}
	}
}
