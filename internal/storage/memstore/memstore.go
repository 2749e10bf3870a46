// Package memstore is an in-memory storage.Store for the seeded simulation and for unit tests.
package memstore

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage"
)

const capacityBytes = 1 << 40

// Options configures a Store. The zero value commits without delay.
type Options struct {
	// MinCommitLatency and MaxCommitLatency bound the uniformly random duration of a group commit.
	MinCommitLatency, MaxCommitLatency time.Duration
	// OnDurable runs after each non-empty batch has become visible and before its callback. It may
	// read the Store and must not block.
	OnDurable func(batch *storage.Batch)
	// HasCostlySeeks is the result of storage.HasCostlySeeks.
	HasCostlySeeks bool
	// HasFormat5 is the result of storage.HasFormat5.
	HasFormat5 bool
}

type queuedBatch struct {
	batch storage.Batch
	done  func(error)
}

// Store implements storage.Store. It runs a task only while batches are queued.
type Store struct {
	runtime sched.Runtime
	options Options

	mutex        sync.Mutex
	state        Snapshot
	queue        []queuedBatch
	isCommitting bool
	isFull       bool
	// isHeadroomLow refuses the batches with storage.Batch.FreesNoSpace and without PrecedesReclamation.
	isHeadroomLow bool
	// isReserveLow refuses the batches with storage.Batch.FreesNoSpace or FreesOnlyIndexSpace.
	isReserveLow bool
	// isReserveExhausted leaves only the share of storage.Batch.RestoresReads.
	isReserveExhausted bool
	// isReadShareExhausted leaves no space at all.
	isReadShareExhausted bool
	isCompacting         bool
	isOffline            bool
	isCrashed            bool
	isClosed             bool
	commitDelay          time.Duration
	lookups              LookupCounts
}

// New returns an empty Store.
func New(runtime sched.Runtime, options Options) *Store {
	return Open(runtime, &Snapshot{values: new(btree.Map[string, []byte]), blobs: new(btree.Map[string, blob])}, options)
}

// Open returns a Store whose durable state is snapshot. The snapshot stays unchanged.
func Open(runtime sched.Runtime, snapshot *Snapshot, options Options) *Store {
	return &Store{runtime: runtime, options: options, state: snapshot.clone()}
}

// HasFormat5 implements storage.HasFormat5.
func (s *Store) HasFormat5() bool { return s.options.HasFormat5 }

// EnableFormat5 sets Options.HasFormat5. It must not be concurrent with any other call.
func (s *Store) EnableFormat5() { s.options.HasFormat5 = true }

// HasCostlySeeks implements storage.HasCostlySeeks.
func (s *Store) HasCostlySeeks() bool { return s.options.HasCostlySeeks }

// Snapshot returns the durable state in constant time. It also works after Crash and while offline.
func (s *Store) Snapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := s.state.clone()
	return &snapshot
}

// Crash makes a random prefix of the queued batches durable, drops the rest, and calls none of
// their callbacks. The Store is offline afterwards; Open its Snapshot to restart.
func (s *Store) Crash() {
	s.mutex.Lock()
	queue := s.queue
	s.queue, s.isCrashed = nil, true
	s.mutex.Unlock()
	for _, queued := range queue[:s.runtime.Uint64()%uint64(len(queue)+1)] {
		s.mutex.Lock()
		s.state.applyBatch(&queued.batch)
		s.mutex.Unlock()
		s.reportDurable(&queued.batch)
	}
}

// ExhaustReserve makes the Store refuse every further batch without RestoresReads.
func (s *Store) ExhaustReserve() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull, s.isReserveExhausted = true, true
}

// LowerReserve makes the Store full, and makes it refuse every further batch with FreesNoSpace or FreesOnlyIndexSpace,
// and without RestoresReads.
func (s *Store) LowerReserve() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull, s.isReserveLow = true, true
}

// LowerHeadroom is LowerReserve, except that the Store still takes batches with PrecedesReclamation or FreesOnlyIndexSpace.
func (s *Store) LowerHeadroom() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull, s.isHeadroomLow = true, true
}

// SetOutOfSpace selects whether every batch that is not empty is refused with storage.ErrNoSpace.
func (s *Store) SetOutOfSpace(isOutOfSpace bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull, s.isReserveExhausted, s.isReadShareExhausted = isOutOfSpace, isOutOfSpace, isOutOfSpace
}

// SetFull selects whether batches that do not use the reserve are refused with storage.ErrNoSpace.
func (s *Store) SetFull(isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull = isFull
}

// SetCompacting selects whether batches that use the reserve, except with RestoresReads, are refused with storage.ErrCompacting.
func (s *Store) SetCompacting(isCompacting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCompacting = isCompacting
}

// SetOffline selects whether every call, and every queued batch, fails with storage.ErrOffline.
func (s *Store) SetOffline(isOffline bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOffline = isOffline
}

// Close is a SetOffline that cannot be undone.
func (s *Store) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

// SetCommitDelay adds delay to the latency of each group commit that starts from now on.
func (s *Store) SetCommitDelay(delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitDelay = delay
}

// CorruptBlob flips a bit of the byte at offset, modulo the size, in the blob under key. It returns
// false if there is no such blob or the blob is empty.
func (s *Store) CorruptBlob(key []byte, offset int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, _ := s.state.blobs.Get(string(key))
	if len(stored.data) == 0 {
		return false
	}
	stored.data = bytes.Clone(stored.data)
	stored.data[offset%len(stored.data)] ^= 1
	s.state.blobs.Set(string(key), stored)
	return true
}

func (s *Store) checkOnlineLocked() error {
	if s.isOffline || s.isCrashed || s.isClosed {
		return storage.ErrOffline
	}
	return nil
}

func (s *Store) checkWritableLocked(usesReserve bool) error {
	err := s.checkOnlineLocked()
	if err == nil && s.isFull && !usesReserve {
		return storage.ErrNoSpace
	}
	return err
}

// PrepareBlobs implements storage.Store.
func (s *Store) PrepareBlobs(batch *storage.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkWritableLocked(batch.UsesReserve)
}

// Commit implements storage.Store.
func (s *Store) Commit(batch *storage.Batch, done func(error)) error {
	if err := batch.Validate(); err != nil {
		return err
	}
	s.mutex.Lock()
	usesReserve := batch.UsesReserve && (batch.RestoresReads && !s.isReadShareExhausted || !s.isReserveExhausted)
	usesReserve = usesReserve && (batch.RestoresReads || !batch.FreesNoSpace || !s.isReserveLow)
	usesReserve = usesReserve && (batch.RestoresReads || !batch.FreesNoSpace || batch.PrecedesReclamation || !s.isHeadroomLow)
	err := s.checkWritableLocked(usesReserve || len(batch.Operations) == 0)
	mustYield := s.isCompacting || s.isReserveLow && batch.FreesOnlyIndexSpace
	if err == nil && mustYield && batch.UsesReserve && !batch.RestoresReads && len(batch.Operations) > 0 {
		err = storage.ErrCompacting
	}
	if err != nil {
		s.mutex.Unlock()
		return err
	}
	s.queue = append(s.queue, queuedBatch{batch: *batch, done: done})
	wasCommitting := s.isCommitting
	s.isCommitting = true
	s.mutex.Unlock()
	if !wasCommitting {
		s.runtime.Go(s.commitQueue)
	}
	return nil
}

// commitQueue commits groups until the queue is empty. A batch stays queued during the latency of
// its group, so that Crash can keep or drop it.
func (s *Store) commitQueue() {
	for {
		s.mutex.Lock()
		groupSize, latency := len(s.queue), s.options.MinCommitLatency+s.commitDelay
		s.isCommitting = groupSize > 0
		s.mutex.Unlock()
		if groupSize == 0 {
			return
		}
		if spread := s.options.MaxCommitLatency - s.options.MinCommitLatency; spread > 0 {
			latency += time.Duration(s.runtime.Uint64() % uint64(spread+1))
		}
		if latency > 0 {
			s.runtime.Sleep(latency)
		}
		for range groupSize {
			s.commitOldestBatch()
		}
	}
}

func (s *Store) commitOldestBatch() {
	s.mutex.Lock()
	if s.isCrashed {
		s.mutex.Unlock()
		return
	}
	queued := s.queue[0]
	s.queue[0], s.queue = queuedBatch{}, s.queue[1:]
	err := s.checkOnlineLocked()
	if err == nil {
		s.state.applyBatch(&queued.batch)
	}
	s.mutex.Unlock()
	if err == nil {
		s.reportDurable(&queued.batch)
	}
	queued.done(err)
}

func (s *Store) reportDurable(batch *storage.Batch) {
	if s.options.OnDurable == nil || len(batch.Operations) == 0 {
		return
	}
	// The observer may keep the values, whereas the owner of batch reuses their memory.
	observed := &storage.Batch{Operations: slices.Clone(batch.Operations), UsesReserve: batch.UsesReserve}
	for index := range observed.Operations {
		observed.Operations[index].Value = bytes.Clone(observed.Operations[index].Value)
	}
	s.options.OnDurable(observed)
}

// Status implements storage.Store.
func (s *Store) Status() storage.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := storage.Status{
		Sequence:            s.state.sequence,
		UsedBytes:           s.state.blobBytes,
		IsFull:              s.isFull,
		IsOffline:           s.checkOnlineLocked() != nil,
		IsUnderDiskPressure: s.isFull,
	}
	if !s.isFull {
		status.FreeBytes = capacityBytes - status.UsedBytes
	}
	return status
}
