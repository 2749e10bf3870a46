package controller

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// These are the times between the checks of runBackgroundBarriers, and of runFirstBarrier.
const (
	backgroundBarrierInterval = 10 * time.Second
	firstBarrierInterval      = 250 * time.Millisecond
)

func (c *controller) resolveAddress(peer rpc.Peer) (string, bool) {
	if peer.Role == rpc.RoleNode {
		if node := c.machine.getMap().FindNode(ring.NodeID(peer.ID)); node != nil {
			return node.Address, true
		}
	}
	return c.directory.ResolveAddress(peer)
}

func (c *controller) newBarrier() *register.Barrier {
	barrier := &register.Barrier{Runtime: sched.System{}, Transport: c.endpoint, GetMap: c.machine.getMap}
	if c.options.nodeTransport != nil {
		barrier.Transport = c.options.nodeTransport
	}
	return barrier
}

// waitForChange is waitForNodes that, after a restricting change, also waits until no earlier proposal for bucket can
// become chosen. The bucket 0 selects all, because a tenant may have written to the shared buckets of others.
func (l *leader) waitForChange(result state.Result, bucket catalog.BucketID) (*controlapi.ChangeReply, error) {
	if !result.IsRestricting || l.machine.getMap().ClusterVersion < rpc.MinClusterVersion {
		return l.waitForNodes(result)
	}
	isSettled := make(chan bool, 1)
	go func() {
		isSettled <- l.waitUntil(propagationTimeout+monitor.EnforcementTimeout, func() bool { return l.barrier.PollSettled(result.Revision, bucket) })
	}()
	reply, err := l.waitForNodes(result)
	if err != nil || <-isSettled {
		return reply, err
	}
	if l.lifetime.Err() != nil {
		return nil, l.makeRedirect()
	}
	reply.IsPending = true
	return reply, nil
}

// runBackgroundBarriers settles the partitions of restarted devices and finished moves once the catalog and the recoveries
// have stopped changing, so that the next restricting change need not.
func (l *leader) runBackgroundBarriers() {
	var earlierRecoveringCount int64
	for earlier := l.machine.getMap(); sched.SleepContext(l.lifetime, backgroundBarrierInterval); {
		m, recoveringCount := l.machine.getMap(), accessState(l, func(s *state.State) int64 { return l.monitor.CountRecoveringReplicas(s.Map()) })
		switch {
		case !m.IsMigrated():
		case recoveringCount > 0 && recoveringCount != earlierRecoveringCount:
			// The elections of the settlements would fail, and would preempt those of the recoveries.
		case m.Revision == earlier.Revision:
			l.barrier.PollSettled(m.Revision, 0)
		}
		earlier, earlierRecoveringCount = m, recoveringCount
	}
}

// runFirstBarrier sets catalog.Map.BarrierRevision once every partition of an earlier release is settled.
func (l *leader) runFirstBarrier() {
	for m := l.machine.getMap(); m.BarrierRevision == 0 && sched.SleepContext(l.lifetime, firstBarrierInterval); {
		m = l.machine.getMap()
		if m.BarrierRevision != 0 || m.ClusterVersion < rpc.MinClusterVersion {
			continue
		}
		if l.waitUntil(time.Minute, func() bool { return l.barrier.PollSettled(m.Revision, 0) }) {
			_, err := l.propose(state.Command{BarrierRevision: uint64(m.Revision)})
			l.logger.Info("settled all partitions after the activation", "revision", m.Revision, "error", err)
		}
	}
}
