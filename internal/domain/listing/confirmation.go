package listing

import (
	"time"

	"ringstore/internal/base/sched"
)

// maxConfirmationDelay bounds the wait for the previous confirmation, so that a slow quorum costs a reader only one round trip.
const maxConfirmationDelay = time.Millisecond

// confirmation is one call of confirmBallot that concurrent readers share.
type confirmation struct {
	startedAt time.Time
	ended     sched.Event
	// err is valid once ended is set.
	err error
}

// joinConfirmation returns the result of a confirmBallot that starts after this call. One that has started earlier
// may miss a new coordinator, and so the writes that it has acknowledged.
func (s *shard) joinConfirmation() error {
	s.mutex.Lock()
	if joined := s.nextConfirmation; joined != nil {
		s.mutex.Unlock()
		joined.ended.Wait(s.runtime, time.Time{})
		return joined.err
	}
	previous, current := s.startedConfirmation, &confirmation{}
	s.nextConfirmation = current
	s.mutex.Unlock()
	if previous != nil {
		previous.ended.Wait(s.runtime, previous.startedAt.Add(maxConfirmationDelay))
	}
	s.mutex.Lock()
	current.startedAt = s.runtime.Now()
	s.startedConfirmation, s.nextConfirmation = current, nil
	s.mutex.Unlock()
	current.err = s.confirmBallot()
	current.ended.Set()
	return current.err
}
