package listing

import (
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// commitDelay is how long acknowledged updates wait for more, unless commitThreshold of them wait.
	commitDelay     = 200 * time.Millisecond
	commitThreshold = 512
)

// logState is guarded by the mutex of the shard. One commit task at a time writes the log.
type logState struct {
	records logRecords
	// usedSlots has the slots of records and those that a compaction has yet to erase.
	usedSlots slotSet
	// uncommitted holds the updates that are in the memtable and not known to be in the log.
	uncommitted []update
	// generation is that of the next commit. isGenerationUsed means that a Feeder waits for it.
	generation, committedGeneration uint64
	isGenerationUsed, isCommitting  bool
	// committedSequence is at or above the sequences of the committed items, and below those of all others.
	committedSequence uint64
	// waiters run after the next commit. All but passiveWaiterCount of them make it due.
	waiters            []func(error)
	passiveWaiterCount int
	// maxEntryCount is the size above which the log may not use the reserve of full devices, or 0 while they have space.
	maxEntryCount int
	// reserveEntryCount counts the updates other than tombstones that have been committed since the devices became full.
	// reserveByteCount is the size of all updates since then that no compaction has covered.
	reserveEntryCount, reserveByteCount int
	// lackedSpaceAt is the time at which a write last lacked space.
	lackedSpaceAt time.Time
	// needsReserve means that a page or a stop waits for the next commit.
	needsReserve bool
}

// countBatch returns how many of the first of count elements fit into one request or proposal.
func countBatch(count int, getSize func(index int) int) int {
	batchLength := 0
	for size := 0; batchLength < min(count, register.MaxBatchSize) && size < maxBatchBytes; batchLength++ {
		size += getSize(batchLength)
	}
	return batchLength
}

func countUpdateBatch(updates []update) int {
	return countBatch(len(updates), func(index int) int { return len(updates[index].Value) })
}

// checkCommitLocked reports whether the commit task has work, and whether it must not wait for more.
func (s *shard) checkCommitLocked() (hasWork, isDue bool) {
	if s.directory == nil {
		isDue = s.failure != nil && len(s.log.waiters) > 0
		return isDue, isDue
	}
	isDue = len(s.log.waiters) > s.log.passiveWaiterCount || len(s.log.uncommitted) >= commitThreshold || s.isCompactionDueLocked()
	return isDue || s.log.isGenerationUsed || len(s.log.uncommitted) > 0, isDue
}

func (s *shard) scheduleCommitLocked() {
	switch hasWork, isDue := s.checkCommitLocked(); {
	case hasWork && !s.log.isCommitting:
		s.log.isCommitting = true
		s.startTaskLocked(func() {
			for s.waitForBatch() {
				s.commitGeneration()
			}
		})
	case isDue:
		s.wakeUp.Notify()
	}
}

// waitForBatch returns when a commit is due. If it returns false, the commit task must end.
func (s *shard) waitForBatch() bool {
	deadline := s.runtime.Now().Add(commitDelay)
	for {
		s.mutex.Lock()
		hasWork, isDue := s.checkCommitLocked()
		s.log.isCommitting = hasWork
		s.mutex.Unlock()
		if isDue || !hasWork || !s.wakeUp.Wait(deadline) {
			return hasWork
		}
	}
}

// commitGeneration makes the uncommitted updates durable, and then starts a compaction if one is due.
func (s *shard) commitGeneration() {
	s.mutex.Lock()
	updates, waiters, generation, records, err := slices.Clone(s.log.uncommitted), s.log.waiters, s.log.generation, s.log.records, s.failure
	s.log.waiters, s.log.passiveWaiterCount, s.log.isGenerationUsed = nil, 0, false
	s.log.generation++
	sequence := s.memtable.sequence
	var compacted *snapshot
	if err == nil && s.isCompactionDueLocked() {
		compacted = s.takeSnapshotLocked()
	}
	mayUseReserve, needsProbe := s.mayUseReserveLocked(), len(updates) == 0 && s.isFullLocked()
	s.log.needsReserve = false
	s.mutex.Unlock()

	var isFull bool
	if err == nil && len(updates) > 0 {
		// A stable sort keeps the last update of a name, which supersedes the others, last.
		slices.SortStableFunc(updates, func(a, b update) int { return strings.Compare(a.Name, b.Name) })
		records, isFull, err = s.appendLog(records, updates, mayUseReserve)
	}
	s.mutex.Lock()
	s.recordSpaceResultLocked(isFull)
	switch code := rpc.GetCode(err); {
	case s.failure != nil || code == rpc.CodeOverloaded:
	case code == rpc.CodeNoSpace:
		s.setDevicesFullLocked(true)
	case err != nil:
		s.closeLocked(err)
	default:
		// The register lets an extension of the tail use the reserve, so only a new record shows that the devices have space.
		isFull = isFull || s.log.maxEntryCount > 0 && len(records.slots) == len(s.log.records.slots)
		s.log.usedSlots.markSlots(true, records.slots[len(s.log.records.slots):]...)
		s.log.records, s.log.committedGeneration, s.log.committedSequence = records, generation, sequence
		s.finishCommitLocked(updates, isFull)
		if compacted != nil && !s.isCompactionPostponedLocked() {
			s.startCompactionLocked(compacted)
		}
	}
	s.mutex.Unlock()
	for _, waiter := range waiters {
		waiter(err)
	}
	if err != nil {
		s.ended.Wait(s.runtime, s.server.makeDeadline(commitDelay))
	} else if needsProbe {
		s.probeSpace()
	}
}

func (s *shard) finishCommitLocked(sorted []update, isFull bool) {
	if len(sorted) == 0 {
		return
	}
	s.log.uncommitted = append([]update(nil), s.log.uncommitted[len(sorted):]...)
	s.split.recentName = sorted[len(sorted)/2].Name
	for _, change := range sorted {
		s.log.reserveByteCount += len(change.Name) + len(change.Value)
		if !entry(change.Value).isTombstone() {
			s.log.reserveEntryCount++
		}
	}
	s.setDevicesFullLocked(isFull)
}

// waitForCommit returns once the memtable items through sequence are durable. It lets the commit use the reserve,
// because clients need listings in order to free space.
func (s *shard) waitForCommit(sequence uint64) (err error) {
	var finished sched.Event
	s.mutex.Lock()
	switch {
	case sequence <= s.log.committedSequence:
		finished.Set()
	case len(s.log.waiters) >= maxQueuedCount:
		err = rpc.Errorf(rpc.CodeOverloaded, "%v has waiter_count=%d", s.key, len(s.log.waiters))
		finished.Set()
	default:
		s.log.waiters = append(s.log.waiters, func(commitErr error) {
			err = commitErr
			finished.Set()
		})
		s.log.needsReserve = true
		s.scheduleCommitLocked()
	}
	s.mutex.Unlock()
	// Every step of the commit task has a deadline.
	finished.Wait(s.runtime, time.Time{})
	return err
}
