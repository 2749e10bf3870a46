package simulation

import (
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// follower is one run of a process with its catalog.Source. It replaces controlapi.Follower, which uses
// goroutines, and learns revisions and times over the simulated network as that does.
type follower struct {
	*sim.Process
	endpoint    *sim.Endpoint
	controller  *controlapi.Client
	controllers *controllers

	current         *catalog.Map
	clusterTime     int64
	advancedAt      time.Time
	referenceOffset time.Duration
	leaderID        uint32
	isFetching      bool
	isConnected     bool
	isCatalogFrozen bool
	lease           controlapi.CatalogLease
	// load is that of endpoint, or nil.
	load *loadsignal.Monitor
}

// startFollower starts a process, which calls run once it has the current catalog.
func (c *cluster) startFollower(peer rpc.Peer, run func(*follower)) *follower {
	f := &follower{Process: c.world.NewProcess(), controllers: c.controllers, current: c.controllers.revisions[0], leaderID: 1}
	f.ShiftClock(c.world.DrawDuration(2*c.options.maxClockError) - c.options.maxClockError)
	f.endpoint = c.network.NewEndpoint(f.Process, peer, nil)
	f.controller = controlapi.NewClient(f.Process, f.endpoint, controllerCount)
	if c.options.monitorsLoad && !peer.Role.IsOperator() {
		f.load, c.monitoredProcesses = f.endpoint.Load, append(c.monitoredProcesses, f)
		f.Go(f.getEnvironment().RunLoadMonitor)
		if peer.Role == rpc.RoleNode {
			f.Go(func() { f.load.RunProbe(f) })
		}
	}
	f.Go(func() {
		for isStarted := false; ; {
			f.isConnected = f.pollLeader(!f.isConnected)
			if !f.isConnected {
				f.Sleep(200 * time.Millisecond)
			} else if !isStarted {
				isStarted = true
				f.Go(func() { run(f) })
			}
		}
	})
	return f
}

func (f *follower) getEnvironment() catalog.Environment {
	return catalog.Environment{Runtime: f.Process, Transport: f.endpoint, Maps: f, Load: f.load}
}

// pollLeader reports whether a leader answered promptly enough to set the reference time.
func (f *follower) pollLeader(isLinearizable bool) bool {
	sentAt, id := f.Now(), f.leaderID
	request, timeout := &controlapi.PollRequest{Revision: f.current.Revision, IsLinearizable: isLinearizable}, time.Second
	if !isLinearizable {
		timeout += controlapi.MaxPollWait
	}
	reply, err := controlapi.PollMethod.Call(f, f.endpoint, controlapi.ControllerPeer(id), request, sentAt.Add(timeout))
	if err != nil {
		f.leaderID = id%controllerCount + 1
		return false
	}
	isPrompt := f.Now().Sub(sentAt)-reply.WaitDuration <= time.Second
	if reply.ClusterTime > f.clusterTime {
		f.clusterTime, f.advancedAt = reply.ClusterTime, sentAt.Add(reply.WaitDuration)
	}
	if isPrompt {
		f.referenceOffset = time.UnixMilli(reply.ReferenceTime).Sub(f.Now())
	}
	f.advanceRevision(reply.Revision)
	return isPrompt
}

func (f *follower) advanceRevision(revision catalog.Revision) {
	for f.isCatalogFrozen && revision > f.current.Revision {
		f.Sleep(100 * time.Millisecond)
	}
	f.current = f.controllers.listRevisions(max(revision, f.current.Revision))[0]
}

func (f *follower) answerPeer(rpc.Peer, *controlapi.PollRequest) (*controlapi.PollReply, error) {
	return &controlapi.PollReply{Revision: f.current.Revision}, nil
}

func (f *follower) RequestRevision(revision catalog.Revision, holder rpc.Peer) {
	if revision <= f.current.Revision || f.isFetching {
		return
	}
	f.isFetching = true
	f.Go(func() {
		if holder.Role == rpc.RoleNode {
			if reply, err := controlapi.PollMethod.Call(f, f.endpoint, holder, &controlapi.PollRequest{}, f.Now().Add(time.Second)); err == nil {
				f.advanceRevision(reply.Revision)
			}
		}
		if revision > f.current.Revision {
			f.pollLeader(true)
		}
		f.isFetching = false
	})
}

func (f *follower) HoldsCatalogLease() bool {
	if f.controllers.hasStoppedLeaseClocks {
		if f.current.Revision < f.controllers.enforcedRevision {
			f.controllers.Counts["catalog_lease.stale"]++
		}
		return true
	}
	isLive := f.lease.IsLive(f.current.Revision, f.Now())
	if enforced := f.controllers.enforcedRevision; isLive && f.current.Revision < enforced {
		f.controllers.reportViolation("a catalog lease is live at revision=%d, below enforced_revision=%d", f.current.Revision, enforced)
	}
	if isLive {
		f.controllers.Counts["catalog_lease.live"]++
	} else {
		f.controllers.Counts["catalog_lease.lapsed"]++
	}
	return isLive
}

func (f *follower) ProjectedClusterTime() time.Time {
	return f.ClusterTime().Add(f.Now().Sub(f.advancedAt))
}

func (f *follower) IsConnected() bool        { return f.isConnected }
func (f *follower) Current() *catalog.Map    { return f.current }
func (f *follower) ClusterTime() time.Time   { return time.UnixMilli(f.clusterTime) }
func (f *follower) ReferenceTime() time.Time { return f.Now().Add(f.referenceOffset) }
