package controller

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"ringstore/internal/control"
	"ringstore/internal/controller/monitor"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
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

func (e peerEntry) estimateWallClock() int64 {
	return e.reply.WallClock + time.Since(e.receivedAt).Milliseconds()
}

// record notes a probe, whose reply is nil if it failed, and reports whether reachability changed.
func (p *peerTable) record(id uint32, reply *probeReply) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entries == nil {
		p.entries = map[uint32]peerEntry{}
	}
	previous, found := p.entries[id]
	if reply != nil {
		p.entries[id] = peerEntry{*reply, time.Now(), true}
	} else if found {
		p.entries[id] = peerEntry{previous.reply, previous.receivedAt, false}
	}
	return found && previous.isReachable != (reply != nil)
}

// getMedianTime returns the controllers' median wall clock in Unix milliseconds, or 0 if too few are
// known. Each clock is extrapolated from its last probe, so it still counts while its controller is down.
func (c *controller) getMedianTime() int64 {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	wallClocks := make([]int64, 0, len(c.peers.entries))
	for _, entry := range c.peers.entries {
		wallClocks = append(wallClocks, entry.estimateWallClock())
	}
	median, _ := monitor.GetMedianTime(wallClocks, c.controllerCount())
	return median
}

func (c *controller) getReferenceTime() int64 {
	return cmp.Or(c.getMedianTime(), time.Now().UnixMilli())
}

// verifyVoters probes the voters of controllers again, so that a status does not report the vote of a
// process that has ended. One that is merely slow stays a voter.
func (c *controller) verifyVoters(controllers []control.ControllerStatus) {
	deadline := time.Now().Add(probeTimeout / 4)
	sched.ForEach(sched.System{}, len(controllers), len(controllers), func(index int) {
		if status := &controllers[index]; status.ID != c.id && status.IsVoter {
			reply, err := probeMethod.Call(sched.System{}, c.endpoint, control.ControllerPeer(status.ID), &rpc.Empty{}, deadline)
			status.IsVoter = err == nil && reply.IsAdmitted || !time.Now().Before(deadline)
		}
	})
}

func (c *controller) describeControllers() (controllers []control.ControllerStatus) {
	median := c.getMedianTime()
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	for index, address := range c.options.ControllerAddresses {
		id := uint32(index + 1)
		entry := c.peers.entries[id]
		controllers = append(controllers, control.ControllerStatus{
			ID: id, Address: address, IsReachable: entry.isReachable, IsVoter: entry.isReachable && entry.reply.IsAdmitted,
			HasClockSkew: entry.isReachable && median != 0 && !entry.isSynchronized(median),
		})
	}
	return controllers
}

func (c *controller) answerProbe(caller rpc.Peer, _ *rpc.Empty) (*probeReply, error) {
	statistics := c.raft.Stats()
	getStatistic := func(name string) uint64 {
		// Raft formats each of these values as an unsigned integer.
		value, _ := strconv.ParseUint(statistics[name], 10, 64)
		return value
	}
	log := logPosition{getStatistic("last_log_term"), getStatistic("last_log_index")}
	if index := getStatistic("last_snapshot_index"); index > log.Index {
		log = logPosition{getStatistic("last_snapshot_term"), index}
	}
	callerIndex, indexErr := c.store.getCounter(makeAppliedIndexKey(caller.ID))
	dataLoss, lossErr := c.store.getCounter(dataLossKey)
	return &probeReply{
		WallClock: c.readWallClock().UnixMilli(), Term: getStatistic("term"), Log: log, AppliedIndex: getStatistic("applied_index"),
		CallerAppliedIndex: callerIndex, IsLeader: c.leader.Load() != nil, IsAdmitted: c.isAdmitted.Load(), HasLostData: dataLoss != 0,
	}, cmp.Or(indexErr, lossErr)
}

// probePeers returns the replies of the other controllers by ID, and records how far their logs reach.
func (c *controller) probePeers() (map[uint32]*probeReply, error) {
	results, deadline := make([]*probeReply, c.controllerCount()), time.Now().Add(probeTimeout)
	sched.ForEach(sched.System{}, len(results), len(results), func(index int) {
		id := uint32(index + 1)
		if id == c.id {
			return
		}
		reply, err := probeMethod.Call(sched.System{}, c.endpoint, control.ControllerPeer(id), &rpc.Empty{}, deadline)
		// A reply that is read after the deadline, because this process was paused, has a stale clock.
		if err == nil && time.Now().Before(deadline) {
			results[index] = reply
		}
		if c.peers.record(id, results[index]) {
			c.logger.Warn("the reachability of a controller changed", "controller_id", id, "is_reachable", results[index] != nil, "error", err)
		}
	})
	replies := map[uint32]*probeReply{}
	for index, reply := range results {
		if id := uint32(index + 1); reply != nil {
			replies[id] = reply
			if err := c.store.raiseCounter(makeAppliedIndexKey(id), reply.AppliedIndex); err != nil {
				return nil, err
			}
		}
	}
	return replies, nil
}

// watchPeers probes the other controllers until ctx ends or the disk fails.
func (c *controller) watchPeers(ctx context.Context) error {
	admission := admission{controller: c, startedAt: time.Now()}
	for interval := time.Duration(0); sched.SleepContext(ctx, interval); {
		peers, probeErr := c.probePeers()
		own, err := c.answerProbe(c.endpoint.Peer(), nil)
		c.peers.record(c.id, own)
		interval, err = c.options.ElectionTimeout, cmp.Or(probeErr, err)
		if err == nil && !own.IsAdmitted {
			interval, err = c.options.ElectionTimeout/5, admission.advance(own, peers)
		}
		if err != nil {
			return fmt.Errorf("access data_directory=%q: %w", c.options.DataDirectory, err)
		}
	}
	return nil
}
