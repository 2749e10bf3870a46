package listing

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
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
	sequence := s.memtable.Sequence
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
		if !table.Entry(change.Value).IsTombstone() {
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

// maxTailSize is the size up to which the next commit extends a log record instead of adding one.
const maxTailSize = 1 << 10

// logRecords describes the records of the log that the next compaction erases.
type logRecords struct {
	slots     []int
	byteCount int
	// tail is the payload of the last of slots if a commit may extend it, and otherwise nil.
	tail []byte
}

// encodeLog returns the payloads of the records for updates. The first starts with tail.
func encodeLog(tail []byte, updates []update) (payloads [][]byte) {
	writer := table.BlockWriter{Encoded: slices.Clone(tail)}
	for _, change := range updates {
		if !writer.HasCapacity(len(change.Name)+len(change.Value), maxPayloadSize) {
			payloads, writer = append(payloads, writer.Encoded), table.BlockWriter{}
		}
		writer.AppendEntry([]byte(change.Name), change.Value)
	}
	return append(payloads, writer.Encoded)
}

// appendLog writes updates and returns previous with their records. After an error any of them may be stored.
func (s *shard) appendLog(previous logRecords, updates []update, mayUseReserve bool) (next logRecords, isFull bool, err error) {
	values, keptCount := encodeLog(previous.tail, updates), len(previous.slots)-min(len(previous.tail), 1)
	next = logRecords{slots: previous.slots, byteCount: previous.byteCount - len(previous.tail)}
	if last := values[len(values)-1]; len(last) < maxTailSize {
		next.tail = last
	}
	s.mutex.Lock()
	for slot := 0; len(next.slots) < keptCount+len(values); slot++ {
		slot = s.log.usedSlots.findFreeSlot(slot)
		next.slots = append(next.slots, slot)
	}
	s.mutex.Unlock()
	keys, stamp := s.key.makeSlotKeys(logTag, next.slots[keptCount:]), s.observeVersion()
	for index, payload := range values {
		values[index], next.byteCount = encodeSlotValue(stamp, payload), next.byteCount+len(payload)
	}
	for len(keys) > 0 && err == nil {
		count := countBatch(len(keys), func(index int) int { return len(values[index]) })
		isFull, err = s.putValues(keys[:count], values[:count], mayUseReserve)
		keys, values = keys[count:], values[count:]
	}
	return next, isFull, err
}

// replayLog reads the local log records whose stamps are at least start. records also has the older ones.
func (s shardStore) replayLog(start version.Version) (replayed table.Memtable, records logRecords, err error) {
	var values [][]byte
	var decodeErr error
	prefix := s.key.makeKey(logTag, "")
	err = s.coordinator.Iterate(prefix, prefix.PrefixEnd(), func(key catalog.Key, state *register.State) (catalog.Key, bool) {
		if !state.IsTombstone {
			records.slots, values = append(records.slots, parseSlotKey(key)), append(values, bytes.Clone(state.Value))
		}
		return "", true
	})
	// The order of the values is that of their stamps.
	slices.SortFunc(values, bytes.Compare)
	replayed = table.MakeMemtable(0)
	for _, value := range values {
		var reader table.BlockReader
		var stamp version.Version
		var payload []byte
		if stamp, payload, decodeErr = decodeSlotValue(value); decodeErr == nil && !stamp.Less(start) {
			records.byteCount += len(payload)
			for decodeErr = reader.Reset(payload); reader.Value != nil; decodeErr = reader.Advance() {
				replayed.InsertEntry(string(reader.Name), reader.Value)
			}
		}
		err = cmp.Or(err, decodeErr)
	}
	return replayed, records, err
}
