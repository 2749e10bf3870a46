package bench

import (
	"cmp"
	"iter"
	"slices"
	"sync"
)

// write is one value of a key. The zero value is the absence that precedes the first write.
type write struct {
	Sequence uint32
	// ETagHash is 0 until a response has carried the ETag.
	ETagHash uint32
	Seed     uint64
	Size     int64
	// Exists is false for a delete.
	Exists bool
}

// tick is a time on the logical clock of one key. An operation takes one tick before its request is
// sent and one after its response has arrived, so the order of ticks implies the order in real time.
type tick uint64

// initialTick precedes the ticks of all operations.
const initialTick tick = 1

type timedWrite struct {
	write
	// time is the tick at which the write entered its current list.
	time, visibleTime tick
	// expiry, unless it is 0, is the last tick at which a read that returns the write may begin.
	expiry tick
}

// history checks online that one key behaves as a linearizable register.
//
// A write is pending until it is acknowledged or read, and then visible. A visible write W is
// superseded once an operation that began after W became visible has written or read another value V.
// That orders W before V, so no read that began after V became visible may return W. A write with an
// unknown outcome stays pending, because it may take effect at any later time, but only once.
type history struct {
	mutex        sync.Mutex
	lastSequence uint32
	// latest is the write that became visible last. While active is nil it is the only candidate.
	latest write
	active *activeHistory
}

// activeHistory exists only while a key has a read in progress or more than one candidate.
type activeHistory struct {
	clock tick
	// Each list is ordered by time.
	pending, visible, superseded []timedWrite
	// readStarts holds the first tick of each read in progress, in ascending order.
	readStarts []tick
}

var activeHistoryPool = sync.Pool{New: func() any { return new(activeHistory) }}

// lockActive locks h and advances its clock.
func (h *history) lockActive() *activeHistory {
	h.mutex.Lock()
	if h.active == nil {
		h.active = activeHistoryPool.Get().(*activeHistory)
		h.active.visible = append(h.active.visible[:0], timedWrite{write: h.latest})
	}
	h.active.clock = max(initialTick, h.active.clock) + 1
	return h.active
}

// unlockActive drops the writes that no read can return, and unlocks h.
func (h *history) unlockActive() {
	a := h.active
	if len(a.readStarts) == 0 {
		a.superseded = a.superseded[:0]
		if len(a.pending) == 0 && len(a.visible) == 1 {
			h.latest, h.active = a.visible[0].write, nil
			activeHistoryPool.Put(a)
		}
	} else {
		for len(a.superseded) > 0 && a.superseded[0].time < a.readStarts[0] {
			a.superseded = a.superseded[1:]
		}
	}
	h.mutex.Unlock()
}

// getLatest returns the write that became visible last, and the number of writes begun.
func (h *history) getLatest() (latest write, writeCount uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest, h.lastSequence
}

// beginWrite makes value pending and returns it with its sequence number.
func (h *history) beginWrite(value write) write {
	a := h.lockActive()
	defer h.unlockActive()
	h.lastSequence++
	value.Sequence = h.lastSequence
	a.pending = append(a.pending, timedWrite{write: value, time: a.clock})
	return value
}

func (h *history) acknowledgeWrite(sequence, etagHash uint32) error {
	a := h.lockActive()
	defer h.unlockActive()
	h.confirmWriteLocked(sequence, a.clock, 0)
	for index := range slices.Backward(a.visible) {
		if a.visible[index].Sequence == sequence {
			return a.visible[index].mergeETag(etagHash)
		}
	}
	return nil
}

// rejectWrite removes a write that had no effect according to its response.
func (h *history) rejectWrite(sequence uint32) error {
	a := h.lockActive()
	defer h.unlockActive()
	index, isPending := a.findPending(sequence)
	if !isPending {
		return newWrongAnswer(wrongPhantom, "write=%d was rejected after a read had returned it", sequence)
	}
	a.pending = slices.Delete(a.pending, index, index+1)
	return nil
}

// beginRead returns the start of a read, which the caller must pass to endRead.
func (h *history) beginRead() tick {
	a := h.lockActive()
	defer h.unlockActive()
	a.readStarts = append(a.readStarts, a.clock)
	return a.clock
}

func (h *history) endRead(start tick) {
	a := h.lockActive()
	defer h.unlockActive()
	index, _ := slices.BinarySearch(a.readStarts, start)
	a.readStarts = slices.Delete(a.readStarts, index, index+1)
}

// observeWrite checks and records that the read that began at start returned write sequence.
func (h *history) observeWrite(start tick, sequence, etagHash uint32) (write, error) {
	a := h.lockActive()
	defer h.unlockActive()
	kind := wrongRevived
	for candidate := range a.iterateCandidates(start) {
		if candidate.Exists && candidate.Sequence == sequence {
			err := candidate.mergeETag(etagHash)
			observed := candidate.write
			h.confirmWriteLocked(sequence, candidate.visibleTime, start)
			return observed, err
		} else if candidate.Exists {
			kind = wrongStale
		}
	}
	if sequence == 0 || sequence > h.lastSequence {
		kind = wrongPhantom
	}
	return write{}, newWrongAnswer(kind, "returned write=%d, expected one of %v", sequence, a.listCandidates(start))
}

// observeAbsence checks and records that the read that began at start found no value.
func (h *history) observeAbsence(start tick) error {
	a := h.lockActive()
	defer h.unlockActive()
	deleteCount, observed := 0, timedWrite{}
	for candidate := range a.iterateCandidates(start) {
		if !candidate.Exists {
			deleteCount, observed = deleteCount+1, *candidate
			if deleteCount > 1 {
				break
			}
		}
	}
	switch deleteCount {
	case 0:
		return newWrongAnswer(wrongLost, "returned no value, expected one of the writes %v", a.listCandidates(start))
	case 1:
		h.confirmWriteLocked(observed.Sequence, observed.visibleTime, start)
	default:
		// Deletes are indistinguishable, so the read proves nothing about any one of them.
		a.supersedeWrites(start, a.clock, func(value *write) bool { return value.Exists })
	}
	return nil
}

// hasCandidate reports whether the read that began at start may return a write that satisfies
// isMatch. It does not constrain later reads.
func (h *history) hasCandidate(start tick, isMatch func(write) bool) bool {
	a := h.lockActive()
	defer h.unlockActive()
	for candidate := range a.iterateCandidates(start) {
		if isMatch(candidate.write) {
			return true
		}
	}
	return false
}

// confirmWriteLocked records that write sequence, which is pending or became visible at visibleTime,
// was the value of the key at some time after start.
func (h *history) confirmWriteLocked(sequence uint32, visibleTime, start tick) {
	a := h.active
	if index, isPending := a.findPending(sequence); isPending {
		h.latest, visibleTime, start = a.pending[index].write, a.clock, max(start, a.pending[index].time)
		a.visible = append(a.visible, timedWrite{write: h.latest, time: a.clock, visibleTime: a.clock})
		a.pending = slices.Delete(a.pending, index, index+1)
	}
	a.supersedeWrites(start, max(initialTick, visibleTime), func(value *write) bool { return value.Sequence != sequence })
}

// supersedeWrites limits the expiry of the affected writes that were visible before start.
func (a *activeHistory) supersedeWrites(start, expiry tick, isAffected func(*write) bool) {
	for index := len(a.superseded) - 1; index >= 0 && a.superseded[index].time > expiry; index-- {
		if value := &a.superseded[index]; value.visibleTime < start && isAffected(&value.write) {
			value.expiry = min(value.expiry, expiry)
		}
	}
	retained := a.visible[:0]
	for index := range a.visible {
		if value := &a.visible[index]; value.visibleTime < start && isAffected(&value.write) {
			a.superseded = append(a.superseded, timedWrite{value.write, a.clock, value.visibleTime, expiry})
		} else {
			retained = append(retained, *value)
		}
	}
	a.visible = retained
}

func (a *activeHistory) findPending(sequence uint32) (index int, isPending bool) {
	return slices.BinarySearchFunc(a.pending, sequence, func(value timedWrite, sequence uint32) int {
		return cmp.Compare(value.Sequence, sequence)
	})
}

// iterateCandidates yields the writes that a read that began at start may return, likely ones first.
func (a *activeHistory) iterateCandidates(start tick) iter.Seq[*timedWrite] {
	return func(yield func(*timedWrite) bool) {
		minTimes := [...]tick{0, start, 0}
		for listIndex, list := range [...][]timedWrite{a.visible, a.superseded, a.pending} {
			for index := len(list) - 1; index >= 0 && list[index].time >= minTimes[listIndex]; index-- {
				if value := &list[index]; (value.expiry == 0 || start <= value.expiry) && !yield(value) {
					return
				}
			}
		}
	}
}

// listCandidates returns the sequence numbers of the first few candidates, for error messages.
func (a *activeHistory) listCandidates(start tick) (sequences []uint32) {
	const maxListedCount = 8
	for candidate := range a.iterateCandidates(start) {
		sequences = append(sequences, candidate.Sequence)
		if len(sequences) == maxListedCount {
			break
		}
	}
	return sequences
}

func (w *write) acceptsETag(etagHash uint32) bool { return w.ETagHash == 0 || w.ETagHash == etagHash }

// mergeETag checks that all responses give w the same ETag.
func (w *write) mergeETag(etagHash uint32) error {
	if !w.acceptsETag(etagHash) {
		return newWrongAnswer(wrongETag, "two responses have different ETags for write=%d", w.Sequence)
	}
	w.ETagHash = etagHash
	return nil
}
