package listing

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A handover reaches only the primaries of the current placement. So a device that leaves them must not hold the only copy of
// an acknowledged update or hint. Two rules ensure that:
//
//   - A session on a device that the commit or abort of a move would remove acknowledges only durable updates.
//   - Before a move commits, each departing primary makes the coordinator commit what it has acknowledged earlier, or else transfers that.

// isStayingPrimary reports whether device is a primary of every list of placement.
func isStayingPrimary(placement ring.Placement, device ring.DeviceID) bool {
	primaryCount := placement.Partition.Policy().QuorumSize()
	return slices.Contains(placement.Current[:primaryCount], device) && slices.Contains(placement.Target()[:primaryCount], device)
}

// keepsPrimary reports whether the device of ballot remains a primary of the shard of key, however the placement epoch of ballot
// ends. It is false if the Map has another epoch.
func (s *Server) keepsPrimary(key shardKey, ballot version.Ballot) bool {
	placement, err := s.Maps.Current().Locate(key.makeHeaderKey())
	return err == nil && placement.Epoch == ballot.Epoch && isStayingPrimary(placement, ballot.Device)
}

// respondWhenDurableLocked answers call once the log holds its updates, and the records of its hints.
func (s *shard) respondWhenDurableLocked(call feedCall, reply *feedReply, hasHint bool) {
	respond := func(err error) {
		if rpc.GetCode(err) == rpc.CodeNoSpace {
			// A Feeder counts any other error as silence, after which it answers its clients.
			err = rpc.Errorf(rpc.CodeOverloaded, "%v cannot commit: %v", s.key, err)
		}
		s.mutex.Lock()
		reply.CommittedGeneration, reply.IsFull = reply.Generation, s.isFullLocked()
		s.mutex.Unlock()
		call.respond(reply, err)
	}
	if hasHint {
		s.startTaskLocked(func() { respond(s.commitAcknowledged()) })
		return
	}
	// Deletes must continue on full devices.
	s.log.waiters, s.log.needsReserve = append(s.log.waiters, respond), s.log.needsReserve || !call.request.IsSplitCopy
}

// FlushDepartingPrimaries succeeds once the primaries that the move of the joint placement removes hold the only copy of no
// acknowledged update. It skips a device that is down, or silent for maxClientDelay. The caller has completed
// register.Client.SynchronizeMove, so no session of an earlier epoch starts any more. It repeats the call after an error.
func (s *Server) FlushDepartingPrimaries(placement ring.Placement) error {
	if placement.Partition.Policy() != ring.Hot {
		return nil
	}
	departing := slices.DeleteFunc(slices.Clone(placement.Current[:ring.Hot.QuorumSize()]), func(device ring.DeviceID) bool {
		return isStayingPrimary(placement, device)
	})
	return sched.TryEach(s.Runtime, len(departing), len(departing), func(index int) error {
		return s.requestFlush(placement, departing[index])
	})
}

func (s *Server) requestFlush(placement ring.Placement, device ring.DeviceID) error {
	deadline := s.makeDeadline(maxClientDelay)
	// As in fetchHandover, the last attempt starts after deadline.
	for retryCount, isExpired := 0, false; !isExpired && !s.isNodeAbsent(s.Maps.Current(), device); retryCount++ {
		isExpired = !s.Runtime.Now().Before(deadline)
		route := s.Maps.Current().MakeRoute(placement, device)
		_, err := callPrimary(s, flushMethod, route, &shardRequest{shardAddress{Route: route}}, s.makeDeadline(maxClientDelay))
		if err == nil || rpc.GetCode(err) == rpc.CodeOverloaded {
			return err
		}
		handoverBackoff.Sleep(s.Runtime, retryCount)
	}
	return nil
}

// handleFlush fails only with rpc.CodeOverloaded, because its caller counts any other error as silence.
func (s *Server) handleFlush(peer rpc.Peer, request *shardRequest) (*rpc.Empty, error) {
	route := request.Address.Route
	// With an earlier Map, a session may still acknowledge updates that are not durable.
	if m := s.LearnFromRoute(peer, route); m.Epoch < route.Epoch {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "catalog revision=%d is below %d", m.Revision, route.Revision)
	}
	sessions, deadline := s.listUnflushedSessions(route), s.makeDeadline(attemptTimeout)
	err := sched.TryEach(s.Runtime, len(sessions), maxFanOut, func(index int) error {
		// The caller waits for maxClientDelay.
		return s.flushOrTransfer(sessions[index], route, deadline, deadline.Add((maxClientDelay-attemptTimeout)/2))
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "flush session_count=%d of partition=%v: %v", len(sessions), route.Partition, err)
	}
	return &rpc.Empty{}, nil
}

// listUnflushedSessions ends the sessions of route.Partition below route.Epoch, and returns all of its sessions that need
// flushUpdates. It holds s.mutex throughout, because openShard moves updates from one session to the next.
func (s *Server) listUnflushedSessions(route catalog.Route) (unflushed []*shard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.recentShards.Front(); element != nil; element = element.Next() {
		session := element.Value.(*shard)
		if session.partition != route.Partition {
			continue
		}
		if session.ballot.Epoch < route.Epoch {
			session.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of %v has ended", session.ballot, session.key))
		}
		if session.needsFlush() && !session.isTransferred(route.Epoch) {
			unflushed = append(unflushed, session)
		}
	}
	return unflushed
}

// needsFlush reports whether the session may hold the only copy of an acknowledged update or hint.
func (s *shard) needsFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.feed.isHandedOver && len(s.feed.unapplied)+len(s.log.uncommitted)+len(s.hints.byName) > 0
}

// flushUpdates makes the current session of the shard, which may be s, collect its handovers and commit them.
func (s *shard) flushUpdates(deadline time.Time) error {
	hasEnded := s.getFailure() != nil
	_, err := callShard(s.server.caller, commitMethod, s.key, deadline, makeShardRequest)
	// These codes mean that the shard or its bucket is gone, or that the index needs a rebuild.
	code := rpc.GetCode(err)
	if err == nil || code == rpc.CodeNotFound || code == rpc.CodeCorrupt || s.server.Maps.Current().FindBucket(s.key.bucket) == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if hasEnded {
			s.feed.isHandedOver, s.feed.unappliedExpiresAt = true, time.Time{}
		}
		return nil
	}
	return err
}

func (s *Server) handleCommit(peer rpc.Peer, request *shardRequest) (*rpc.Empty, error) {
	target, err := s.openShard(peer, request.Address, catalog.Access{})
	if err == nil {
		err = target.commitAcknowledged()
	}
	if err != nil {
		return nil, err
	}
	// A session of a replaced ballot has not collected the updates of the caller.
	return &rpc.Empty{}, target.joinConfirmation()
}
