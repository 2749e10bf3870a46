package listing

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// A coordinator also changes without a failure, for example after a false suspicion. Its session may then
// hold acknowledged updates that are not in the log. The next session collects them before it serves a scan.

// handoverRetention is the minimum time for which an ended session with uncommitted updates is exempt from eviction.
const handoverRetention = time.Minute

var handoverBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: 50 * time.Millisecond}

// collectHandovers asks the other primaries.
func (s *shard) collectHandovers() error {
	placement, err := s.server.Maps.Current().Locate(s.key.makeHeaderKey())
	if err != nil {
		return err
	}
	devices := placement.Primaries()
	// unsettledCount counts the devices for which usageReady still waits. s.mutex guards it.
	unsettledCount := len(devices)
	return sched.TryEach(s.runtime, len(devices), len(devices), func(index int) error {
		releaseUsageReads := sync.OnceFunc(func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			unsettledCount--
			if unsettledCount == 0 {
				s.usageReady.Set()
			}
		})
		var reply handoverReply
		for offset := 0; devices[index] != s.ballot.Device; offset += len(reply.Updates) {
			reply = s.fetchHandover(placement, devices[index], offset, releaseUsageReads)
			if len(reply.Updates) == 0 {
				break
			}
			if err := validateUpdates(reply.Updates); err != nil {
				return err
			}
			s.mutex.Lock()
			if s.failure == nil {
				s.applyHandoverLocked(reply.Updates)
			}
			s.mutex.Unlock()
		}
		releaseUsageReads()
		return nil
	})
}

// applyHandoverLocked applies updates that an earlier session has acknowledged. An entry whose observation is below minObserved
// becomes a hint, because only its record shows whether it is still current.
func (s *shard) applyHandoverLocked(updates []update) {
	updates = slices.Clone(updates)
	for index, change := range updates {
		if !change.isHint() && change.Observed.Less(s.feed.minObserved) {
			updates[index] = update{Name: change.Name, Proposed: table.Entry(change.Value).Source()}
		}
	}
	s.applyUpdatesLocked(updates)
}

// fetchHandover returns no updates if the node of device is down, has exited, or has been silent for maxClientDelay. The Feeders then
// send them again. A reset connection counts as silence, and an overloaded device or relay does not.
// onUnreachable follows each request that fails while device is suspected.
func (s *shard) fetchHandover(placement ring.Placement, device ring.DeviceID, offset int, onUnreachable func()) handoverReply {
	deadline := s.server.makeDeadline(maxClientDelay)
	if s.server.hasSilenceTimedOut(silenceKey{placement.Partition, device}) {
		deadline = s.runtime.Now()
	}
	// The last attempt starts after deadline, because device may have returned while an earlier one waited for a lost request.
	for retryCount, isExpired := 0, false; !isExpired; retryCount++ {
		isExpired = !s.runtime.Now().Before(deadline)
		if !s.coordinator.IsCurrent() {
			s.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of %v has ended", s.ballot, s.key))
		}
		m := s.server.Maps.Current()
		if s.server.isNodeAbsent(m, device) || s.getFailure() != nil {
			if retryCount > 0 && s.getFailure() != nil {
				s.startSilenceProbes(placement, device)
			}
			break
		}
		request := &handoverRequest{shardAddress{m.MakeRoute(placement, device), s.key.bucket, s.key.id}, s.ballot, offset}
		relayDeadline := deadline
		if isExpired {
			relayDeadline = s.server.makeDeadline(callTimeout)
		}
		reply, err := s.requestHandover(placement, request, retryCount, relayDeadline, onUnreachable)
		if err == nil {
			return *reply
		}
		if rpc.GetCode(err) == rpc.CodeOverloaded {
			deadline, isExpired = s.server.makeDeadline(maxClientDelay), false
		}
		handoverBackoff.Sleep(s.runtime, retryCount)
	}
	return handoverReply{}
}

// requestHandover sends request directly and, if that fails while its device is suspected, through a relay until relayDeadline.
// The reply is empty if no voter finds a listener: the process has exited, and its sessions with it.
func (s *shard) requestHandover(
	placement ring.Placement, request *handoverRequest, retryCount int, relayDeadline time.Time, onUnreachable func(),
) (*handoverReply, error) {
	route := request.Address.Route
	reply, err := callPrimary(s.server, handoverMethod, route, request, s.server.makeDeadline(attemptTimeout))
	if m := s.server.Maps.Current(); err != nil && !s.server.IsReachable(m, route.Device) && !s.server.isOnlyDeviceDown(m, route.Device) {
		onUnreachable()
		isRefused := rpc.IsConnectionRefused(err)
		reply, err = s.relayHandover(placement, request, retryCount, sched.Earliest(s.server.makeDeadline(attemptTimeout), relayDeadline))
		if isRefused && rpc.GetCode(err) == rpc.CodeNotFound {
			return &handoverReply{}, nil
		}
	}
	return reply, err
}

// isOnlyDeviceDown reports whether device has stopped or failed while its node runs. That node still holds its sessions.
func (s *Server) isOnlyDeviceDown(m *catalog.Map, device ring.DeviceID) bool {
	entry := m.FindDevice(device)
	return entry != nil && entry.IsOffline && !m.FindNode(entry.Node).IsDown && !s.Transport.IsSuspected(m.DevicePeer(device))
}

// isNodeAbsent reports whether the sessions of device are known to be out of reach.
func (s *Server) isNodeAbsent(m *catalog.Map, device ring.DeviceID) bool {
	return s.IsKnownDown(m, device) && !s.isOnlyDeviceDown(m, device)
}

// callPrimary is quorum.CallDevice for a request that a node answers from memory, also while route.Device is offline.
func callPrimary[Request, Reply rpc.Message](
	s *Server, method *rpc.Method[Request, Reply], route catalog.Route, request Request, deadline time.Time,
) (Reply, error) {
	if m := s.Maps.Current(); s.isOnlyDeviceDown(m, route.Device) {
		return method.Call(s.Runtime, s.Transport, m.DevicePeer(route.Device), request, deadline)
	}
	return quorum.CallDevice(s.Environment, method, route, request, deadline)
}

// handleHandover ends a session of a lower ballot, so that it acknowledges nothing that the reply lacks.
// No further session of that ballot accepts an update, because its read of the header fails.
func (s *Server) handleHandover(peer rpc.Peer, request *handoverRequest) (*handoverReply, error) {
	key := request.Address.shardKey()
	if request.Offset < 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "offset=%d is negative", request.Offset)
	}
	s.LearnFromRoute(peer, request.Address.Route)
	reply := &handoverReply{}
	previous := s.findSession(key)
	if previous == nil || !previous.ballot.Less(request.Ballot) {
		return reply, nil
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	previous.closeLocked(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v has taken over %v", request.Ballot, key))
	updates := previous.getUnappliedLocked()
	updates = updates[min(request.Offset, len(updates)):]
	// A session requests the final, empty page only after it has applied the others. A move may remove its device before
	// it has committed them.
	previous.feed.isHandedOver = previous.feed.isHandedOver || len(updates) == 0 && s.keepsPrimary(key, request.Ballot)
	reply.Updates = updates[:countUpdateBatch(updates)]
	return reply, nil
}

// closeForEviction ends a session that has no task, and reports whether it may be forgotten. A handover may still need its updates.
func (s *shard) closeForEviction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.taskCount > 0 {
		return false
	}
	s.closeLocked(rpc.Errorf(rpc.CodeUnavailable, "%v was evicted", s.key))
	isExpired := s.runtime.Now().After(s.feed.unappliedExpiresAt)
	if len(s.feed.unapplied) > 0 && isExpired && !s.feed.isHandedOver {
		s.feed.unappliedExpiresAt = s.server.makeDeadline(handoverRetention)
		// This is no task of the session, because the next session of its ballot would wait for it.
		// After a failure, a later eviction repeats it.
		s.runtime.Go(func() { _ = s.flushUpdates(s.server.makeDeadline(callTimeout)) })
	}
	return len(s.getUnappliedLocked()) == 0 || isExpired && s.feed.isHandedOver
}

// getUnappliedLocked returns the uncommitted updates of an ended session.
func (s *shard) getUnappliedLocked() []update {
	return s.feed.unapplied[:len(s.feed.unapplied):len(s.feed.unapplied)]
}
