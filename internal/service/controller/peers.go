package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/transport/rpc"
)

const probeTimeout = time.Second

// peerTable holds the latest probe of each controller, this one included.
type peerTable struct {
	mutex   sync.Mutex
	entries map[uint32]peerEntry
}

type peerEntry struct {
	reply       probeReply
	receivedAt  time.Time
	isReachable bool
}

func (e peerEntry) estimateWallClock(bootTime time.Time) int64 {
	return e.reply.WallClock + bootTime.Sub(e.receivedAt).Milliseconds()
}

// record notes a probe, whose reply is nil if it failed, and reports whether reachability changed.
func (p *peerTable) record(id uint32, reply *probeReply, bootTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries == nil {
		p.entries = map[uint32]peerEntry{}
	}
	previous, found := p.entries[id]
	if reply != nil {
		p.entries[id] = peerEntry{*reply, bootTime, true}
	} else if found {
		p.entries[id] = peerEntry{previous.reply, previous.receivedAt, false}
	}
	return found && previous.isReachable != (reply != nil)
}

// getMedianTime returns the controllers' median wall clock in Unix milliseconds, or 0 if too few are
// known. Each clock is extrapolated from its last probe, so it still counts while its controller is down.
func (c *controller) getMedianTime() int64 {
	voterIDs := c.listVoterIDs()
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	wallClocks := make([]int64, 0, len(c.peers.entries))
	for id, entry := range c.peers.entries {
		if slices.Contains(voterIDs, id) {
			wallClocks = append(wallClocks, entry.estimateWallClock(c.options.readBootClock()))
		}
	}
	median, _ := monitor.GetMedianTime(wallClocks, len(voterIDs))
	return median
}

func (c *controller) getReferenceTime() int64 {
	return cmp.Or(c.getMedianTime(), time.Now().UnixMilli())
}

// verifyVoters probes the voters of controllers again, so that a status does not report the vote of a
// process that has ended. One that is merely slow stays a voter.
func (c *controller) verifyVoters(controllers []controlapi.ControllerStatus) {
	deadline := time.Now().Add(probeTimeout / 4)
	sched.ForEach(sched.System{}, len(controllers), len(controllers), func(index int) {
		if status := &controllers[index]; status.ID != c.id && status.IsVoter {
			reply, err := probeMethod.Call(sched.System{}, c.endpoint, controlapi.ControllerPeer(status.ID), &rpc.Empty{}, deadline)
			status.IsVoter = err == nil && reply.IsAdmitted && c.isAtListedAddress(status.ID, deadline) || !time.Now().Before(deadline)
		}
	})
}

func (c *controller) describeControllers() (controllers []controlapi.ControllerStatus) {
	median, set, voterIDs := c.getMedianTime(), c.directory.Current(), c.listVoterIDs()
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	for _, id := range set.ListIDs() {
		entry := c.peers.entries[id]
		isForeign := entry.isReachable && entry.reply.GroupID != 0 && entry.reply.GroupID != c.store.GroupID()
		controllers = append(controllers, controlapi.ControllerStatus{
			ID: id, Address: set.FindAddress(id), IsReachable: entry.isReachable,
			IsVoter:      entry.isReachable && entry.reply.IsAdmitted && !isForeign && slices.Contains(voterIDs, id),
			HasClockSkew: entry.isReachable && median != 0 && !entry.isSynchronized(median, c.options.readBootClock()), IsForeign: isForeign,
		})
	}
	return controllers
}

// parseStatistic returns a value of raft.Raft.Stats that Raft formats as an unsigned integer.
func parseStatistic(statistics map[string]string, name string) uint64 {
	value, _ := strconv.ParseUint(statistics[name], 10, 64)
	return value
}

func parseLogEnd(statistics map[string]string) logPosition {
	if index := parseStatistic(statistics, "last_snapshot_index"); index > parseStatistic(statistics, "last_log_index") {
		return logPosition{parseStatistic(statistics, "last_snapshot_term"), index}
	}
	return logPosition{parseStatistic(statistics, "last_log_term"), parseStatistic(statistics, "last_log_index")}
}

func (c *controller) answerProbe(caller rpc.Peer, _ *rpc.Empty) (*probeReply, error) {
	c.recordCaller(caller)
	statistics := c.raft.Stats()
	l := c.leader.Load()
	var confirmedLeaderTerm uint64
	if l != nil && c.transport.terms.isConfirmed(l.term) {
		confirmedLeaderTerm = l.term
	}
	voterIDs := c.listVoterIDs()
	reply := &probeReply{
		WallClock: c.readWallClock().UnixMilli(), Term: parseStatistic(statistics, "term"), Log: parseLogEnd(statistics),
		AppliedIndex: parseStatistic(statistics, "applied_index"), ConfirmedLeaderTerm: confirmedLeaderTerm,
		CallerAppliedIndex: c.store.PeerAppliedIndex(caller.ID), IsLeader: l != nil,
		IsAdmitted:  c.isAdmitted.Load() && !c.isDiskStalled(),
		HasLostData: c.store.HasLostData(), GroupID: c.store.GroupID(),
		IsFollowed:  l != nil && l.followers.isMajority(c.machine.getMap()) && l.checkTrusted() == nil,
		HasFastDisk: c.writes.isFast(), HasVeryFastDisk: c.writes.isVeryFast(),
		IsNonvoter: !slices.Contains(voterIDs, c.id), Controllers: c.getChangedSet(),
	}
	if reply.Controllers != nil {
		reply.VoterIDs = voterIDs
	}
	return reply, nil
}

// probePeers returns the replies of the other controllers by ID, and records how far the logs of the group reach.
func (c *controller) probePeers() (map[uint32]*probeReply, error) {
	set := c.directory.Current()
	ids := set.ListIDs()
	results, failures := make([]*probeReply, len(ids)), make([]error, len(ids))
	deadline := time.Now().Add(probeTimeout)
	sched.ForEach(sched.System{}, len(results), len(results), func(index int) {
		id := ids[index]
		if id == c.id {
			return
		}
		reply, err := probeMethod.Call(sched.System{}, c.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, deadline)
		// A reply that is read after the deadline, because this process was paused, has a stale clock.
		if err == nil && time.Now().Before(deadline) {
			results[index] = reply
		}
		failures[index] = err
		if c.peers.record(id, results[index], c.options.readBootClock()) {
			c.logger.Warn("the reachability of a controller changed",
				"address", set.FindAddress(id), "is_reachable", results[index] != nil, "error", err)
		}
	})
	replies, groupID := map[uint32]*probeReply{}, c.store.GroupID()
	for index, reply := range results {
		// Only a cluster version that this release lacks makes a controller refuse another.
		if rpc.GetCode(failures[index]) == rpc.CodeForbidden {
			return nil, failures[index]
		}
		if reply == nil {
			continue
		}
		id := ids[index]
		replies[id] = reply
		if reply.GroupID == groupID {
			c.store.RaisePeerAppliedIndex(id, reply.AppliedIndex)
		}
	}
	// On a slow disk, the indexes wait for the next entry, which the leader appends once a second.
	if c.writes.isVeryFast() {
		if err := c.store.SyncPeerAppliedIndexes(); err != nil {
			return nil, fmt.Errorf("access data_directory=%q: %w", c.options.DataDirectory, err)
		}
	}
	return replies, nil
}

// watchPeers probes the other controllers until ctx ends or this one cannot continue.
func (c *controller) watchPeers(ctx context.Context) error {
	admission := admission{controller: c, startedAt: time.Now()}
	for interval := time.Duration(0); sched.SleepContext(ctx, interval); {
		if err := c.store.CheckDirectory(); err != nil {
			return err
		}
		c.requestDigests()
		peers, probeErr := c.probePeers()
		own, err := c.answerProbe(c.endpoint.Peer(), nil)
		if err := cmp.Or(probeErr, err, c.store.CheckIntact(), c.machine.checkVersion(), c.checkPeerReleases(), c.checkNotOutvoted()); err != nil {
			return err
		}
		if err := c.updateDirectory(peers); err != nil {
			return err
		}
		c.peers.record(c.id, own, c.options.readBootClock())
		c.isBlank.Store(!hasState(own) && !slices.ContainsFunc(slices.Collect(maps.Values(peers)), hasState))
		members, err := selectGroupMembers(own, peers)
		if err != nil {
			return err
		}
		interval = c.options.ElectionTimeout
		if !c.isAdmitted.Load() {
			interval /= 5
			if err := admission.advance(own, members); err != nil {
				return fmt.Errorf("access data_directory=%q: %w", c.options.DataDirectory, err)
			}
		}
		if c.isAdmitted.Load() {
			c.transport.terms.followLeader(own, members)
		}
	}
	return nil
}

// hasState reports whether a controller holds, or has held, more than the first entry.
func hasState(probe *probeReply) bool {
	return probe.Log.Index > raftstore.BootstrapIndex || probe.HasLostData
}
