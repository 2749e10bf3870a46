package listing

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// maintenanceRetryDelay is the mean delay after a failed compaction or step of a split.
const maintenanceRetryDelay = time.Second

// shard is one session of a shard: its state in the memory of its coordinator. A write with an unknown
// outcome or a new ballot ends the session, and the next request starts another from the records.
// Under one ballot, a session starts only after the last task of the previous one has ended.
type shard struct {
	shardStore
	server *Server
	ballot version.Ballot
	// mayDepart means that the commit or abort of a move would remove the device of ballot from the primaries. The session then
	// acknowledges only what is in its log.
	mayDepart bool
	// wakeUp wakes the commit task.
	wakeUp sched.Signal
	// ready is set when the session can serve scans or has ended, ended when it has ended, and stopped
	// when it has no task either.
	ready, ended, stopped sched.Event
	// usageReady is like ready, but does not wait for the handover of an unreachable primary, because writes under a quota wait for the usage.
	usageReady sched.Event
	// headerLock serializes the changes of header.
	headerLock *sched.Semaphore

	mutex     sync.Mutex
	taskCount int
	// failure is set when the session ends.
	failure error
	header  header
	// directory is nil until the session has loaded, and after it has ended.
	directory *directory
	memtable  table.Memtable
	// memoryBytes is the share of the session in Server.memoryBytes.
	memoryBytes int
	feed        feedState
	hints       hintState
	log         logState
	compaction  compactionState
	split       splitState
	// startedConfirmation is the latest one that has started, and nextConfirmation the one that readers may still join.
	startedConfirmation, nextConfirmation *confirmation
}

// startShard starts a session, which takes over the unapplied updates of its predecessor.
func startShard(server *Server, store shardStore, unapplied []update) *shard {
	s := &shard{
		shardStore: store, server: server, ballot: store.observeVersion().Ballot, wakeUp: store.runtime.NewSignal(),
		headerLock: sched.NewSemaphore(store.runtime, 1), memtable: table.MakeMemtable(0),
		feed: feedState{sessionID: store.runtime.Uint64(), unapplied: unapplied}, log: logState{generation: 1},
	}
	s.mayDepart = !server.keepsPrimary(s.key, s.ballot)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTaskLocked(func() {
		if err := s.loadSession(); err != nil {
			s.closeWithError(err)
			s.resumeAccepting()
		}
	})
	return s
}

func (s *shard) startTaskLocked(task func()) {
	s.taskCount++
	s.runtime.Go(func() {
		task()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.taskCount--
		s.scheduleTasksLocked()
	})
}

// scheduleTasksLocked follows every change of the state of the session.
func (s *shard) scheduleTasksLocked() {
	s.scheduleCommitLocked()
	s.scheduleSplitLocked()
	memoryBytes := s.memtable.ByteCount + 2*table.ItemOverhead*(len(s.feed.unapplied)+len(s.hints.byName))
	for _, dropped := range s.feed.dropped {
		memoryBytes += 2 * table.ItemOverhead * len(dropped.entries)
	}
	if s.directory != nil {
		memoryBytes += s.directory.memoryBytes
	}
	s.server.memoryBytes.Add(int64(memoryBytes - s.memoryBytes))
	s.memoryBytes = memoryBytes
	if s.failure != nil && s.taskCount == 0 {
		s.stopped.Set()
	}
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

// closeWithError ends the session. Its tasks fail the calls that wait.
func (s *shard) closeWithError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked(err)
}

func (s *shard) closeLocked(err error) {
	if s.failure != nil {
		return
	}
	// These updates have been compared with every tombstone that the ballot has dropped so far.
	observed := s.observeVersion()
	for _, change := range slices.Concat(s.log.uncommitted, s.listHintsLocked("", table.EndOfNames)) {
		change.Observed = observed
		s.feed.unapplied = append(s.feed.unapplied, change)
	}
	s.hints.byName = nil
	s.failure, s.directory, s.memtable, s.feed.dropped, s.log.uncommitted = err, nil, table.MakeMemtable(0), nil, nil
	s.feed.unappliedExpiresAt = s.server.makeDeadline(handoverRetention)
	s.usageReady.Set()
	s.ready.Set()
	s.ended.Set()
	s.wakeUp.Notify()
	s.scheduleTasksLocked()
}

// release ends the session and returns its uncommitted updates. If requiresIdle is set, it does
// neither while the session has a task.
func (s *shard) release(requiresIdle bool) (unapplied []update, isReleased bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if requiresIdle && s.taskCount > 0 {
		return nil, false
	}
	s.closeLocked(rpc.Errorf(rpc.CodeUnavailable, "%v was closed", s.key))
	unapplied, s.feed.unapplied = s.getUnappliedLocked(), nil
	s.scheduleTasksLocked()
	return unapplied, true
}

// loadSession accepts updates as soon as it has the header, so that no write waits for a coordinator
// that is catching up. It abandons the split of an earlier session, whose list of uncopied changes
// is lost. That write also supersedes an unchosen publication or retirement.
func (s *shard) loadSession() error {
	loaded, err := s.modifyHeader(func(stored header) header {
		stored.IsTargetAbandoned = stored.Target != boundary{}
		stored.IsRetiring = false
		return stored
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.header, s.feed.minObserved = loaded, loaded.Compacted.MinObserved
	s.mutex.Unlock()
	s.resumeAccepting()
	for _, step := range []func() error{
		s.waitForReplica,
		// The catch-up may have completed a header that an earlier ballot proposed.
		func() error { return s.updateHeader(func(*header) {}, nil) },
		s.loadEntries,
		s.collectHandovers,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	s.ready.Set()
	return nil
}

func (s *shard) loadEntries() error {
	loaded := s.getHeader()
	blocks, err := s.readDirectory(loaded.Compacted)
	if err != nil {
		return err
	}
	replayed, records, err := s.replayLog(loaded.Compacted.LogStart)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		unapplied := s.feed.unapplied
		s.directory, s.memtable, s.log.records, s.feed.unapplied = blocks, replayed, records, nil
		s.log.committedSequence = replayed.Sequence
		s.log.usedSlots.markSlots(true, records.slots...)
		s.applyHandoverLocked(unapplied)
	}
	return s.failure
}

// updateHeader applies change unless another session has written the header. A failure has an
// unknown outcome, and so ends the session. applyLocked, unless it is nil, runs atomically with the
// change of s.header.
func (s *shard) updateHeader(change func(next *header), applyLocked func()) error {
	s.headerLock.Acquire(1, time.Time{})
	defer s.headerLock.Release(1)
	if err := s.getFailure(); err != nil {
		return err
	}
	expected := s.getHeader()
	next := expected
	change(&next)
	result, err := s.modifyHeader(func(stored header) header {
		if stored == expected {
			return next
		}
		return stored
	})
	if err == nil && result != next {
		err = rpc.Errorf(rpc.CodeConflict, "another session changed the header of %v", s.key)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.closeLocked(err)
	} else {
		s.header = next
	}
	if err == nil && applyLocked != nil && s.failure == nil {
		applyLocked()
	}
	s.scheduleTasksLocked()
	return s.failure
}

// handleMaintenanceError ends the session, or delays the retry of the step that returned err.
func (s *shard) handleMaintenanceError(step string, err error) {
	switch code := rpc.GetCode(err); {
	case err == nil || s.getFailure() != nil:
	case !s.coordinator.IsCurrent():
		s.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of %v has ended", s.ballot, s.key))
	case code == rpc.CodeNotFound || isFinished(s.server.Maps.Current().FindBucket(s.key.bucket)):
		s.closeWithError(err)
	default:
		slog.Warn("listing shard maintenance failed", "step", step, "bucket_id", s.key.bucket, "shard", s.key.id, "error", err)
		s.ended.Wait(s.runtime, s.server.makeDeadline(sched.Jitter(s.runtime, maintenanceRetryDelay)))
	}
}
