package listing

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/version"
)

const (
	// commitDelay is how long acknowledged updates wait for more, unless a reader arrives or
	// commitThreshold of them are pending.
	commitDelay     = 200 * time.Millisecond
	commitThreshold = 512
	// maxPendingCount bounds the acknowledged updates that wait for a commit.
	maxPendingCount = 1 << 13
	// congestionThreshold is the number of pending updates at which background work is postponed.
	congestionThreshold = 2 * commitThreshold
	// maxQueuedCount bounds the deferred calls and the barriers of a shard.
	maxQueuedCount = 4096
)

type feedCall struct {
	request *feedRequest
	respond func(*feedReply, error)
}

// shard is one session of a shard: its state in the memory of its coordinator. A failed write or a
// new ballot ends the session, and the next request starts another from the records.
//
// One commit task at a time writes the entries in the range of the shard and changes segments.
type shard struct {
	shardStore
	server *Server
	ballot version.Ballot
	wakeUp sched.Signal

	mutex sync.Mutex
	// failure is set when the session ends.
	failure error
	header  header
	// isAccepting is false until header is loaded and while a split publishes. Calls then wait in deferred.
	isAccepting bool
	deferred    []feedCall
	// sessionID changes whenever an acknowledged update is discarded.
	sessionID uint64
	// pending holds the acknowledged updates of generation.
	pending                         []update
	generation, committedGeneration uint64
	// minObserved is the highest bound of reclaimed tombstones that has refused an update.
	minObserved version.Version
	// barriers run on the commit task, once all earlier updates are chosen and in the local replica.
	barriers     []func(error)
	isCommitting bool
	// segments is empty until the commit task has loaded the shard.
	segments segmentTable
	split    splitState
}

func newShard(server *Server, store shardStore, ballot version.Ballot) *shard {
	return &shard{shardStore: store, server: server, ballot: ballot, wakeUp: store.runtime.NewSignal(), sessionID: store.runtime.Uint64(), generation: 1}
}

func (s *shard) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

func (s *shard) getHeader() header {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.header
}

// closeWithError ends the session. The commit task fails the calls that wait.
func (s *shard) closeWithError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = err
	}
	s.wakeUp.Notify()
}

func validateUpdates(updates []update) error {
	for _, change := range updates {
		if err := validateName(change.Name); err != nil {
			return err
		}
		if _, err := parseEntry(change.Value); err != nil {
			return rpc.Errorf(rpc.CodeInvalid, "name=%q: %v", change.Name, err)
		}
	}
	return nil
}

// acceptUpdates answers call from memory if it can. It never blocks.
func (s *shard) acceptUpdates(call feedCall) {
	observed, reclaimedThrough := s.leader.Observe()
	s.mutex.Lock()
	reply, err := s.acceptUpdatesLocked(call, observed, version.Max(reclaimedThrough, s.minObserved))
	s.scheduleCommitLocked()
	s.mutex.Unlock()
	if reply != nil || err != nil {
		call.respond(reply, err)
	}
}

// acceptUpdatesLocked returns neither a reply nor an error if it has queued call.
func (s *shard) acceptUpdatesLocked(call feedCall, observed, minObserved version.Version) (*feedReply, error) {
	if err := s.checkCapacityLocked(); err != nil {
		return nil, err
	}
	if !s.isAccepting {
		s.deferred = append(s.deferred, call)
		return nil, nil
	}
	if len(s.pending) >= maxPendingCount {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "%v has pending_count=%d", s.key, len(s.pending))
	}
	reply := &feedReply{
		Next: s.header.Next, MinObserved: minObserved, Observed: observed,
		Session: s.sessionID, Generation: s.generation, CommittedGeneration: s.committedGeneration,
		IsCongested: len(s.pending) >= congestionThreshold,
	}
	for _, change := range call.request.Updates {
		if change.Name < s.header.Lower {
			return nil, rpc.Errorf(rpc.CodeInvalid, "name=%q is below lower=%q of %v", change.Name, s.header.Lower, s.key)
		}
		if reply.acknowledges(change.Name, change.Observed) {
			s.pending = append(s.pending, change)
		}
	}
	if !call.request.IsSplitCopy {
		s.split.isPublished = true
		return reply, nil
	}
	s.barriers = append(s.barriers, func(err error) {
		// Only the commit task, which runs this function, changes sessionID.
		if err == nil && s.sessionID != reply.Session {
			err = rpc.Errorf(rpc.CodeUnavailable, "%v discarded acknowledged updates", s.key)
		}
		call.respond(reply, err)
	})
	return nil, nil
}

// acknowledges reports whether the shard accepted an update of the request.
func (r *feedReply) acknowledges(name string, observed version.Version) bool {
	return name < r.Next.Name && !observed.IsZero() && !observed.Less(r.MinObserved)
}

func (s *shard) checkCapacityLocked() error {
	if count := len(s.deferred) + len(s.barriers); s.failure == nil && count >= maxQueuedCount {
		return rpc.Errorf(rpc.CodeOverloaded, "%v has queued_count=%d", s.key, count)
	}
	return s.failure
}

// resumeAccepting answers the deferred calls. Its caller has loaded header or ended the session.
func (s *shard) resumeAccepting() {
	s.mutex.Lock()
	deferred := s.deferred
	s.isAccepting, s.deferred = true, nil
	s.mutex.Unlock()
	for _, call := range deferred {
		s.acceptUpdates(call)
	}
}

// runAfterCommit waits until the ballot is confirmed and the local replica holds every update that
// was acknowledged before the call. It then runs action, unless it is nil, on the commit task.
func (s *shard) runAfterCommit(action func() error) error {
	var finished sched.Event
	var result error
	s.mutex.Lock()
	if err := s.checkCapacityLocked(); err != nil {
		s.mutex.Unlock()
		return err
	}
	s.barriers = append(s.barriers, func(err error) {
		if result = err; err == nil && action != nil {
			result = action()
		}
		finished.Set()
	})
	s.scheduleCommitLocked()
	s.mutex.Unlock()
	// Every step of the commit task has a deadline.
	finished.Wait(s.runtime, time.Time{})
	return result
}

func (s *shard) isCommitDueLocked() bool {
	return len(s.barriers) > 0 || len(s.pending) >= commitThreshold || (len(s.deferred) > 0 && s.segments.isEmpty())
}

func (s *shard) scheduleCommitLocked() {
	switch isDue := s.isCommitDueLocked(); {
	case !s.isCommitting && (isDue || len(s.pending) > 0):
		s.isCommitting = true
		s.runtime.Go(s.runCommits)
	case isDue:
		s.wakeUp.Notify()
	}
}

// runCommits is the commit task. It ends when the shard is idle.
func (s *shard) runCommits() {
	if s.segments.isEmpty() {
		if err := s.loadState(); err != nil {
			s.closeWithError(err)
			s.resumeAccepting()
		}
	}
	for s.waitForBatch() {
		s.mutex.Lock()
		updates, barriers, generation, err := s.pending, s.barriers, s.generation, s.failure
		s.pending, s.barriers = nil, nil
		s.generation++
		s.mutex.Unlock()
		if err == nil {
			err = s.commitUpdates(updates, generation)
		}
		if err != nil {
			s.closeWithError(err)
		} else if len(barriers) > 0 || len(s.segments.stale) > 0 {
			err = s.refreshSegments()
		}
		for _, barrier := range barriers {
			barrier(cmp.Or(s.getFailure(), err))
		}
		s.scheduleSplit()
	}
}

// waitForBatch returns when a commit is due. If it returns false, the commit task must end.
func (s *shard) waitForBatch() bool {
	deadline := s.runtime.Now().Add(commitDelay)
	for {
		s.mutex.Lock()
		isDue := s.isCommitDueLocked()
		hasWork := isDue || len(s.pending) > 0
		s.isCommitting = hasWork
		s.mutex.Unlock()
		if isDue || !hasWork || !s.wakeUp.Wait(deadline) {
			return hasWork
		}
	}
}

// loadState reads the header. It abandons the split of an earlier session,
// whose list of uncopied changes is lost. That write also supersedes an unchosen publication.
func (s *shard) loadState() error {
	loaded, err := s.modifyHeader(func(stored header) header {
		stored.IsTargetAbandoned = stored.Target != boundary{}
		return stored
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.header, s.segments = loaded, makeSegmentTable(loaded.Lower)
	s.mutex.Unlock()
	s.resumeAccepting()
	return nil
}
