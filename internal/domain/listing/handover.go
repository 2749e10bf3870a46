package listing

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// A coordinator also changes without a failure, for example after a false suspicion. Its session may then
// hold acknowledged updates that are not in the log. The next session collects them before it serves a scan.

const (
	// A primary counts as failed once it has stayed suspected during maxSilentAttemptCount attempts, each
	// followed by roundsPerAttempt round trips to a quorum. So the wait grows with the latency of the cluster.
	maxSilentAttemptCount = 4
	roundsPerAttempt      = 16
	// handoverRetention is long enough for the Feeders to send the updates of an ended session again.
	handoverRetention = time.Minute
)

// collectHandovers asks the other primaries, and a coordinator that a move has just taken off the list.
func (s *shard) collectHandovers() error {
	placement, err := s.server.Maps.Current().Locate(s.key.makeHeaderKey())
	if err != nil {
		return err
	}
	devices := placement.Primaries()
	if former := s.coordinator.FormerCoordinator(); former != 0 && !slices.Contains(devices, former) {
		devices = append(slices.Clip(devices), former)
	}
	return sched.TryEach(s.runtime, len(devices), len(devices), func(index int) error {
		for offset := 0; devices[index] != s.ballot.Device; {
			updates := s.fetchHandover(placement, devices[index], offset)
			if err := validateUpdates(updates); err != nil || len(updates) == 0 {
				return err
			}
			offset += len(updates)
			s.mutex.Lock()
			if s.failure == nil {
				s.applyUpdatesLocked(updates)
			}
			s.mutex.Unlock()
		}
		return nil
	})
}

// fetchHandover returns no updates if device has failed. The Feeders then send them again.
func (s *shard) fetchHandover(placement ring.Placement, device ring.DeviceID, offset int) []update {
	silentCount := 0
	for deadline := s.server.makeDeadline(callTimeout); silentCount <= maxSilentAttemptCount &&
		s.runtime.Now().Before(deadline); s.runtime.Sleep(retryBackoff.Initial) {
		for range min(silentCount, 1) * roundsPerAttempt {
			if err := s.confirmBallot(); err != nil {
				s.closeWithError(err)
				return nil
			}
		}
		m := s.server.Maps.Current()
		if s.server.IsKnownDown(m, device) || s.getFailure() != nil {
			break
		}
		request := &handoverRequest{shardAddress{m.MakeRoute(placement, device), s.key.bucket, s.key.id}, s.ballot, offset}
		reply, err := quorum.CallDevice(s.server.Environment, handoverMethod, request.Address.Route, request,
			s.server.makeDeadline(attemptTimeout))
		switch {
		case err == nil:
			return reply.Updates
		case rpc.GetCode(err) == rpc.CodeUnreachable:
			return nil
		case s.server.IsReachable(m, device):
			silentCount = 0
		default:
			silentCount++
		}
	}
	return nil
}

// handleHandover ends a session of a lower ballot, so that it acknowledges nothing that the reply lacks.
// No further session of that ballot accepts an update, because its read of the header fails.
func (s *Server) handleHandover(peer rpc.Peer, request *handoverRequest) (*handoverReply, error) {
	key := request.Address.shardKey()
	if request.Offset < 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "offset=%d is negative", request.Offset)
	}
	s.LearnFromRoute(peer, request.Address.Route)
	previous := s.findSession(key)
	if previous == nil || !previous.ballot.Less(request.Ballot) {
		return &handoverReply{}, nil
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	previous.closeLocked(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v has taken over %v", request.Ballot, key))
	updates := previous.getUnappliedLocked()
	updates = updates[min(request.Offset, len(updates)):]
	return &handoverReply{updates[:countUpdateBatch(updates)]}, nil
}

// getUnappliedLocked returns the uncommitted updates of an ended session.
func (s *shard) getUnappliedLocked() []update {
	if s.runtime.Now().After(s.feed.unappliedExpiresAt) {
		return nil
	}
	return s.feed.unapplied[:len(s.feed.unapplied):len(s.feed.unapplied)]
}
