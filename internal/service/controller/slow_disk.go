package controller

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// slowWriteDuration makes a leader fail queries, which wait for at least two writes and time out after 2 s.
	slowWriteDuration = 1200 * time.Millisecond
	// fastWriteDuration lets the three writes of a vote fit into an average election timeout.
	fastWriteDuration = defaultElectionTimeout / 2
	// fastPeriod excludes disks that are slow in bursts.
	fastPeriod = 20 * time.Second
)

func (w *writeTimer) recordDuration(duration time.Duration) {
	if duration >= fastWriteDuration {
		w.delayedAt.Store(new(time.Now()))
	}
	if duration >= slowWriteDuration {
		w.slowWriteCount.Add(1)
	} else {
		w.slowWriteCount.Store(0)
	}
}

// isSlow reports whether each of the last three writes took slowWriteDuration.
func (w *writeTimer) isSlow() bool { return w.slowWriteCount.Load() >= 3 }

// isFast reports whether no write within fastPeriod, the current one included, took fastWriteDuration.
func (w *writeTimer) isFast() bool {
	startedAt, delayedAt := w.startedAt.Load(), w.delayedAt.Load()
	return (startedAt == nil || time.Since(*startedAt) < fastWriteDuration) && (delayedAt == nil || time.Since(*delayedAt) >= fastPeriod)
}

// watchSlowDisk transfers the leadership while the disk is slow, and a majority with fast disks can elect another leader.
func (c *controller) watchSlowDisk(ctx context.Context) {
	for attemptCount := 0; sched.SleepContext(ctx, transferTimeoutFactor*c.options.ElectionTimeout); {
		if c.raft.State() != raft.Leader || !c.store.writes.isSlow() {
			continue
		}
		if ids := c.listFastVoters(); len(ids) > c.controllerCount()/2 {
			id := ids[attemptCount%len(ids)]
			attemptCount++
			c.logger.Error("transferring the leadership, because writes to the Raft log are slow",
				"data_directory", c.options.DataDirectory, "controller_id", id)
			// Raft handles this after its current write, so the result is not awaited. The heartbeats continue meanwhile.
			c.raft.LeadershipTransferToServer(id, raft.ServerAddress(id))
		}
	}
}

// listFastVoters probes the other controllers itself, because the periodic probes wait for this controller's disk.
func (c *controller) listFastVoters() (ids []raft.ServerID) {
	for id := uint32(1); int(id) <= c.controllerCount(); id++ {
		if id == c.id {
			continue
		}
		reply, err := probeMethod.Call(sched.System{}, c.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(probeTimeout))
		if err == nil && reply.HasFastDisk && reply.IsAdmitted && reply.GroupID == c.store.getGroupID() {
			ids = append(ids, formatServerID(id))
		}
	}
	return ids
}
