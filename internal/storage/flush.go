package storage

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

const (
	// maxUnflushedBytes, plus the active segment, bounds the log that recovery replays.
	maxUnflushedBytes = 256 << 20
	// Commits wait while the active buffer has maxBufferFactor times the size at which it is flushed.
	maxBufferFactor = 2
	// On a full device the flush may be waiting for the space that commits free, so they wait only from maxFullBufferBytes.
	maxFullBufferBytes = 512 << 20
)

// flusher moves the write buffer into Pebble's tables. It has its own goroutine: on a full filesystem Pebble waits
// for the space that the compactor frees, and a slow relocation must not lengthen the log that recovery replays.
type flusher struct {
	*environment
	index    *index
	applier  *applier
	segments *segmentTable
	space    *spaceAccount
	// mutex serializes flushes, and guards flushedPosition.
	mutex sync.Mutex
	// flushedPosition is that of the applied state of this process's latest flush.
	flushedPosition logPosition
	// logFlushSignal wakes runLogFlushes.
	logFlushSignal chan struct{}
	// isRequested means that a read waits for an entry to reach the tables.
	isRequested atomic.Bool
}

func (f *flusher) runStep() (hasWorked bool, err error) {
	f.index.measure()
	space, survey := f.space.measure(), f.segments.surveySegments()
	minUnflushedBytes := min(f.options.tuning.minUnflushedBytes, space.totalBytes/16)
	hasLongLog := survey.unflushedBytes >= min(max(4*f.segments.getTargetBytes(), minUnflushedBytes), maxUnflushedBytes) ||
		survey.unflushedBytes > 0 && (survey.isIdle || space.isUnderPressure())
	isRequested := f.isRequested.Swap(false) && f.index.buffers.Load().active.byteCount.Load() > 0
	// A device that is opening needs no space that it can do without.
	if isRequested || hasLongLog && f.life.isOpen.Load() || f.index.isBufferAbove(1) {
		return true, f.flushBuffer()
	}
	return false, nil
}

// isBufferAbove reports whether the active buffer has factor times the size at which it is flushed.
func (i *index) isBufferAbove(factor int64) bool {
	return i.buffers.Load().active.byteCount.Load() >= factor*i.limits.writeBufferBytes
}

// waitForBufferSpace is called by the one commit worker that writes. It also returns if the device stops.
func (i *index) waitForBufferSpace() {
	for i.isBufferAbove(maxBufferFactor) {
		isExempt := i.space.measure().getFreeBytes() <= 0 && i.buffers.Load().active.byteCount.Load() < maxFullBufferBytes
		if isExempt || !i.life.sleep(time.Millisecond) {
			return
		}
	}
}

func (f *flusher) flushBuffer() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.flushBufferLocked()
}

// flushAppliedFrames is flushBuffer, unless no frame was applied since the latest flush.
func (f *flusher) flushAppliedFrames() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.index.applyMutex.Lock()
	isFlushed := f.applier.appliedState.position == f.flushedPosition
	f.index.applyMutex.Unlock()
	if isFlushed {
		return nil
	}
	return f.flushBufferLocked()
}

func (f *flusher) flushBufferLocked() error {
	buffer, applied, err := f.replaceActiveBuffer()
	if err != nil {
		return err
	}
	// This error is never retried, because the next flush would drop buffer.
	if err := f.writeTables(buffer); err != nil {
		return f.life.fail(err)
	}
	f.space.flushBytes.Store(buffer.byteCount.Load())
	defer f.space.flushBytes.Store(0)
	f.index.buffers.Store(&bufferSet{active: f.index.buffers.Load().active})
	if err := f.index.database.Flush(); err != nil {
		return err
	}
	f.index.measure()
	f.index.completeDeferredWrites()
	// indexFS hides write errors from Pebble, so Flush succeeds even if nothing was written.
	if f.life.getFailure() != nil {
		return ErrOffline
	}
	f.flushedPosition = applied
	f.segments.flushedID.Store(applied.segmentID)
	f.segments.notifyChange()
	return nil
}

// replaceActiveBuffer returns the previous buffer, which ends with the applied state of the frame at applied.
func (f *flusher) replaceActiveBuffer() (buffer *writeBuffer, applied logPosition, err error) {
	f.index.applyMutex.Lock()
	defer f.index.applyMutex.Unlock()
	// A failed frame has left a part of its entries in the buffer.
	if f.life.getFailure() != nil {
		return nil, applied, ErrOffline
	}
	buffer = f.index.buffers.Load().active
	f.applier.writeAppliedState(buffer)
	buffer.publishEntries()
	f.index.buffers.Store(&bufferSet{active: newWriteBuffer(), flushing: buffer})
	return buffer, f.applier.appliedState.position, nil
}

// writeTables gives buffer to Pebble as one sorted batch, which it flushes without copying it to a memtable.
func (f *flusher) writeTables(buffer *writeBuffer) (err error) {
	batch := f.index.database.NewBatchWithSize(int(buffer.byteCount.Load()))
	defer batch.Close()
	var slicer timeSlicer
	cursor := bufferCursor{view: buffer.getView()}
	for cursor.loadKeys(nil, nil, false, cursorKeyCount); cursor.getKey() != nil && err == nil; cursor.advance(nil) {
		entry, _ := cursor.view.findEntry(cursor.getKey(), hashKey(cursor.getKey()))
		if entry.isDeleted {
			err = batch.Delete(entry.key, nil)
		} else {
			err = batch.Set(entry.key, entry.value, nil)
		}
		if cursor.position == 0 {
			slicer.yieldIfDue()
		}
	}
	if err != nil {
		return err
	}
	// Pebble takes the bytes of a large batch, and does not change them.
	changes := batch.Reader()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return f.updateCache(changes, &buffer.evicted)
}

func (f *flusher) updateCache(changes batchrepr.Reader, evicted *hashSet) error {
	var slicer timeSlicer
	f.index.cache.flushCount.Add(1)
	for count := 0; ; count++ {
		_, key, value, hasChange, err := changes.Next()
		if !hasChange {
			return err
		}
		isLookedUp := key[0] == PrefixRecord || bytes.HasPrefix(key, []byte(blobKeyPrefix)) && !evicted.mayContain(hashKey(key))
		f.index.cache.updateValue(key, value, isLookedUp && len(value) > 0)
		if count%cursorKeyCount == 0 {
			slicer.yieldIfDue()
		}
	}
}
