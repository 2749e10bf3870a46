package register

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
)

// readIdentity is equal for reads that every replica answers alike.
type readIdentity struct {
	key                   catalog.Key
	access                catalog.Access
	withBlob, withHistory bool
}

// readGroup holds the reads that arrived while another of the same identity was in progress. Its first
// member reads for all.
//
// Invariant: a group is closed to new members before its read starts. That read thus lies within the
// interval of every member, which keeps each of them linearizable.
type readGroup struct {
	// mayStart wakes the first member.
	mayStart sched.Signal
	finished sched.Event
	result   ReadResult
	isValid  bool
	// followerCount counts the members but the first. It is written under readSharer.mutex, until the group is closed.
	followerCount int
}

// readSharer bounds the probes of a popular key by the round trips, not by the readers.
type readSharer struct {
	mutex sync.Mutex
	// reads holds those in progress. A Client has many sharers, so they usually fit in inlineReads.
	reads       []activeRead
	inlineReads [2]activeRead
}

type activeRead struct {
	identity readIdentity
	// nextGroup is nil until a second read arrives.
	nextGroup *readGroup
}

// findReadLocked returns nil unless a read of identity is in progress.
func (s *readSharer) findReadLocked(identity *readIdentity) *activeRead {
	for index := range s.reads {
		if s.reads[index].identity == *identity {
			return &s.reads[index]
		}
	}
	return nil
}

// shareRead returns the result of a call of read that started after its own call. read also reports
// whether its result holds for all callers with identity. No call is delayed by an earlier read for more
// than maxDelay.
func (s *readSharer) shareRead(
	runtime sched.Runtime, identity readIdentity, maxDelay time.Duration, read func() (ReadResult, bool),
) ReadResult {
	s.mutex.Lock()
	active := s.findReadLocked(&identity)
	if active == nil {
		if s.reads == nil {
			s.reads = s.inlineReads[:0]
		}
		s.reads = append(s.reads, activeRead{identity: identity})
		s.mutex.Unlock()
		defer s.startNextGroup(identity)
		result, _ := read()
		return result
	}
	group := active.nextGroup
	if group != nil {
		group.followerCount++
		s.mutex.Unlock()
		group.finished.Wait(runtime, time.Time{})
		if group.isValid {
			return group.result
		}
		result, _ := read()
		return result
	}
	group = &readGroup{mayStart: runtime.NewSignal()}
	active.nextGroup = group
	s.mutex.Unlock()

	defer group.finished.Set()
	if group.mayStart.Wait(runtime.Now().Add(maxDelay)) || !s.withdrawGroup(identity, group) {
		defer s.startNextGroup(identity)
	}
	group.result, group.isValid = read()
	for index := 0; group.isValid && index < group.followerCount; index++ {
		group.result.Buffers.Retain()
	}
	return group.result
}

// startNextGroup ends the read in progress. The next group, if there is one, is closed and succeeds it.
func (s *readSharer) startNextGroup(identity readIdentity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active, last := s.findReadLocked(&identity), len(s.reads)-1
	if group := active.nextGroup; group != nil {
		active.nextGroup = nil
		group.mayStart.Notify()
		return
	}
	*active = s.reads[last]
	s.reads[last], s.reads = activeRead{}, s.reads[:last]
	if last == 0 {
		s.reads = nil
	}
}

// withdrawGroup closes group, so that it can overlap a slow read. It returns false if group has succeeded that read.
func (s *readSharer) withdrawGroup(identity readIdentity, group *readGroup) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := s.findReadLocked(&identity)
	isWaiting := active != nil && active.nextGroup == group
	if isWaiting {
		active.nextGroup = nil
	}
	return isWaiting
}
