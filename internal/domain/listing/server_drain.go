package listing

import (
	"ringstore/internal/base/sched"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/transport/rpc"
)

// drainTimeout is below maxClientDelay, so that the writes that wait meanwhile still reach the next coordinator.
const drainTimeout = feedTimeout

// Drain permanently refuses updates, and commits those that the sessions have acknowledged. A node that stops calls it
// before it gives up its ballots, because it may exit before the next sessions ask for a handover.
func (s *Server) Drain() {
	s.isDraining.Store(true)
	var sessions []*shard
	s.mutex.Lock()
	for element := s.recentShards.Front(); element != nil; element = element.Next() {
		sessions = append(sessions, element.Value.(*shard))
	}
	s.mutex.Unlock()
	var isDrained sched.Event
	s.Runtime.Go(func() {
		// After a failure the Feeders send the updates again.
		sched.ForEach(s.Runtime, len(sessions), maxFanOut, func(index int) { _ = sessions[index].drainUpdates() })
		isDrained.Set()
	})
	isDrained.Wait(s.Runtime, s.makeDeadline(drainTimeout))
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
	s.mutex.Unlock()
	if len(hints) > 0 {
		// Until then, a hint may answer the client of a record that is not chosen yet.
		s.runtime.Sleep(maxHintAge)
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
