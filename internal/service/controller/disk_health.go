package controller

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/transport/rpc"
)

const (
	// slowWriteDuration makes a leader fail queries, which wait for at least two writes and time out after 2 s.
	slowWriteDuration = 1200 * time.Millisecond
	// fastWriteDuration lets the three writes of a vote fit into an average election timeout. Above it, a leader
	// already fails the queries that wait for four writes.
	fastWriteDuration = defaultElectionTimeout / 2
	// veryFastWriteDuration is the limit for the successors of a leader below slowWriteDuration. Its distance from
	// fastWriteDuration keeps the leadership from circulating among disks of similar speed.
	veryFastWriteDuration = fastWriteDuration / 2
	// fastPeriod excludes disks that are slow in bursts.
	fastPeriod = 20 * time.Second
)

// writeLimit tracks the writes that reach one duration.
type writeLimit struct {
	// reachedAt is nil, or the end of the last such write.
	reachedAt        atomic.Pointer[time.Time]
	consecutiveCount atomic.Int64
}

func (l *writeLimit) recordWrite(isReached bool) {
	if isReached {
		l.reachedAt.Store(new(time.Now()))
		l.consecutiveCount.Add(1)
	} else {
		l.consecutiveCount.Store(0)
	}
}

func (l *writeLimit) isReachedRepeatedly() bool { return l.consecutiveCount.Load() >= 3 }

func (w *writeTimer) recordDuration(duration time.Duration) {
	w.slow.recordWrite(duration >= slowWriteDuration)
	w.fast.recordWrite(duration >= fastWriteDuration)
	w.veryFast.recordWrite(duration >= veryFastWriteDuration)
}

// isSlow reports whether each of the last three writes took slowWriteDuration.
func (w *writeTimer) isSlow() bool { return w.slow.isReachedRepeatedly() }

func (w *writeTimer) isFast() bool { return w.staysBelow(&w.fast, fastWriteDuration) }

func (w *writeTimer) isVeryFast() bool { return w.staysBelow(&w.veryFast, veryFastWriteDuration) }

// staysBelow reports whether no write within fastPeriod, the current one included, took the duration of limit.
func (w *writeTimer) staysBelow(limit *writeLimit, duration time.Duration) bool {
	startedAt, reachedAt := w.startedAt.Load(), limit.reachedAt.Load()
	return (startedAt == nil || time.Since(*startedAt) < duration) && (reachedAt == nil || time.Since(*reachedAt) >= fastPeriod)
}

// isSlowerThan reports whether the last three writes make queries fail, and took at least twice as long as any recent one of peer.
func (w *writeTimer) isSlowerThan(peer *probeReply) bool {
	return w.isSlow() && peer.HasFastDisk || w.fast.isReachedRepeatedly() && peer.HasVeryFastDisk
}

// watchSlowDisk transfers the leadership while the disk is slow, and a majority with fast disks can elect another leader.
func (c *controller) watchSlowDisk(ctx context.Context) {
	for attemptCount := 0; sched.SleepContext(ctx, transferTimeoutFactor*c.options.ElectionTimeout); {
		if c.raft.State() != raft.Leader || !c.writes.fast.isReachedRepeatedly() {
			continue
		}
		if ids := c.listFastVoters(); len(ids) > c.countVoters()/2 {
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
	for _, id := range c.listVoterIDs() {
		if id == c.id {
			continue
		}
		reply, err := probeMethod.Call(sched.System{}, c.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(probeTimeout))
		if err == nil && c.writes.isSlowerThan(reply) && reply.IsAdmitted && reply.GroupID == c.store.GroupID() {
			ids = append(ids, raftstore.FormatServerID(id))
		}
	}
	return ids
}

const (
	defaultStallTimeout = 10 * time.Second
	stallPollInterval   = 100 * time.Millisecond
)

var errDiskStalled = errors.New("a write to the Raft log does not complete: the disk hangs or is full")

// writeTimer measures one write at a time.
type writeTimer struct {
	// startedAt is nil between writes.
	startedAt            atomic.Pointer[time.Time]
	slow, fast, veryFast writeLimit
}

func (w *writeTimer) startWrite() (finishWrite func()) {
	startedAt := time.Now()
	w.startedAt.Store(&startedAt)
	return func() {
		w.recordDuration(time.Since(startedAt))
		w.startedAt.Store(nil)
	}
}

// isDiskStalled reports whether the controller must give up its role until a write completes. It takes no lock.
func (c *controller) isDiskStalled() bool {
	startedAt := c.writes.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) >= c.options.stallTimeout
}

// serveUnlessStalled is serve, but returns errDiskStalled if the disk is stalled after ctx has ended. Raft then
// still uses the store.
func (c *controller) serveUnlessStalled(ctx context.Context, listener net.Listener) error {
	serving, finish := context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	go func() {
		defer finish()
		result <- c.serve(ctx, listener)
	}()
	for sched.SleepContext(serving, stallPollInterval) {
		if ctx.Err() != nil && c.isDiskStalled() {
			return errDiskStalled
		}
	}
	return <-result
}
