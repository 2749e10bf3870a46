package listing

import (
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/transport/rpc"
)

// drainTimeout is below maxClientDelay, so that the writes that wait for a stalled Drain still reach the next coordinator.
const drainTimeout = feedTimeout

// Drain permanently refuses updates, and commits those that the sessions have acknowledged. A node that stops calls it
// before it gives up its ballots, because it may exit before the next sessions ask for a handover, and all other primaries may
// be stopping too. It returns early only if no session has finished for drainTimeout.
func (s *Server) Drain() {
	s.isDraining.Store(true)
	s.drainSessions(s.listSessions(), drainTimeout, (*shard).drainUpdates)
}

// FinishDrain follows Drain and the end of the node's ballots. It makes the next coordinators commit what Drain could not.
// It returns early only if no session has finished for maxClientDelay, which is a failure of their partitions.
func (s *Server) FinishDrain() {
	unflushed := slices.DeleteFunc(s.listSessions(), func(session *shard) bool { return !session.needsFlush() })
	s.drainSessions(unflushed, maxClientDelay, func(session *shard) error { return session.flushUpdates(s.makeDeadline(callTimeout)) })
}

func (s *Server) listSessions() (sessions []*shard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.recentShards.Front(); element != nil; element = element.Next() {
		sessions = append(sessions, element.Value.(*shard))
	}
	return sessions
}

// drainSessions calls drain for each of sessions, and waits until all calls have ended or none has succeeded for idleTimeout.
func (s *Server) drainSessions(sessions []*shard, idleTimeout time.Duration, drain func(*shard) error) {
	var isDrained sched.Event
	var deadline atomic.Pointer[time.Time]
	deadline.Store(new(s.makeDeadline(idleTimeout)))
	s.Runtime.Go(func() {
		sched.ForEach(s.Runtime, len(sessions), maxFanOut, func(index int) {
			// After a failure the Feeders send the updates again.
			if drain(sessions[index]) == nil {
				deadline.Store(new(s.makeDeadline(idleTimeout)))
			}
		})
		isDrained.Set()
	})
	for isFinished := false; !isFinished && s.Runtime.Now().Before(*deadline.Load()); {
		isFinished = isDrained.Wait(s.Runtime, *deadline.Load())
	}
}

// drainUpdates commits the acknowledged updates. If the session or its ballot has ended, the next session takes them.
func (s *shard) drainUpdates() error {
	err := s.commitAcknowledged()
	if err != nil && s.needsFlush() {
		return s.flushUpdates(s.server.makeDeadline(drainTimeout))
	}
	return err
}

func (s *Server) checkDraining() error {
	if s.isDraining.Load() {
		return rpc.Errorf(rpc.CodeOverloaded, "the listing server is stopping")
	}
	return nil
}

// commitAcknowledged returns once the log holds the updates of the session, and the records of its hints.
func (s *shard) commitAcknowledged() error {
	if err := s.waitUntilReady(); err != nil {
		return err
	}
	s.mutex.Lock()
	hints := s.listHintsLocked("", table.EndOfNames)
	var delay time.Duration
	for _, listed := range hints {
		// Until then, a hint may answer the client of a record that is not chosen yet.
		delay = max(delay, s.hints.byName[listed.Name].receivedAt.Add(maxHintAge).Sub(s.runtime.Now()))
	}
	s.mutex.Unlock()
	if delay > 0 {
		s.runtime.Sleep(delay)
	}
	if err := s.readHinted(hints); err != nil {
		return err
	}
	contents, err := s.takeSnapshot()
	if err != nil {
		return err
	}
	return s.waitForCommit(contents.sequence)
}
