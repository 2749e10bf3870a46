package repair

import (
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// synchronizationTimeouts gives the timeout of an attempt for the number of late ones before it.
var synchronizationTimeouts = sched.Backoff{Initial: time.Minute, Max: 4 * time.Minute}

// moveSynchronization is the state of the attempts to synchronize the records of one move.
type moveSynchronization struct {
	// lateCount is the number of consecutive attempts that have failed after workTimeout or more.
	lateCount int
	// pending is nil unless an attempt has started on its own task, and its result has not been returned.
	pending *synchronizationAttempt
}

type synchronizationAttempt struct {
	finished sched.Event
	err      error
	isLate   bool
}

// synchronizeRecords is register.Client.SynchronizeMove. No handoff can replace a slow record primary, so the timeouts grow.
// After a late attempt, the next runs on its own task and delays no other move. A later call returns its result.
func (s *Server) synchronizeRecords(placement ring.Placement, state *moveSynchronization) error {
	runtime := s.environment.Runtime
	if state.pending == nil {
		attempt, timeout := new(synchronizationAttempt), synchronizationTimeouts.Delay(state.lateCount)
		runAttempt := func() {
			startedAt := runtime.Now()
			attempt.err = s.inspector.records.SynchronizeMoveWithin(placement, timeout)
			attempt.isLate = attempt.err != nil && runtime.Now().Sub(startedAt) >= workTimeout
			attempt.finished.Set()
		}
		state.pending = attempt
		if state.lateCount == 0 {
			runAttempt()
		} else {
			runtime.Go(func() {
				s.lateSynchronizations.Acquire(1, time.Time{})
				defer s.lateSynchronizations.Release(1)
				runAttempt()
			})
		}
	}
	attempt := state.pending
	if !attempt.finished.IsSet() {
		return rpc.Errorf(rpc.CodeUnavailable, "the records of partition=%v are being synchronized with a slow device", placement.Partition)
	}
	lateCount := 0
	if attempt.isLate {
		lateCount = state.lateCount + 1
	}
	*state = moveSynchronization{lateCount: lateCount}
	return attempt.err
}
