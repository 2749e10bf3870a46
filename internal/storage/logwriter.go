package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/storage/directio"
)

const (
	firstSegmentID = 1
	// largeFrameBurstBytes is the size of the largest frame that takes the write-ahead log while the filesystem has space.
	largeFrameBurstBytes = 2 << 20
	// Records are padded, a segment may end, and a record skips at most its own size at the end of the ring.
	overheadBytes = 8 * directio.BlockBytes
)

// The shares of the write-ahead log, in sixteenths. The segments normally catch up long before
// ordinaryShare is used, so the rest is still free when the filesystem fills.
const (
	writeBehindShare = 2
	ordinaryShare    = 4
	reserveShare     = 11
	electionShare    = 15
	startupShare     = 16
)

// frameClass describes the batches of a frame, which decides how much of the write-ahead log it may use.
type frameClass struct {
	// ordinaryBytes is the size of the batches that may not use the reserve.
	ordinaryBytes int
	// share applies to the whole frame.
	share int64
}

// logWriter is the end of the log. Only the commit worker that has set committer.isWriting appends to it.
//
// Invariant: a frame is written only after the previous frame is durable. Any valid header of a frame or
// a record therefore proves that all earlier frames were durable.
type logWriter struct {
	*environment
	wal      *writeAheadLog
	files    *segmentFiles
	segments *segmentTable
	space    *spaceAccount

	position logPosition
	sequence uint64
	// lastRequestTime and requestedHead are the time and the head of the ring at the last requestWriteBehind.
	lastRequestTime   time.Time
	requestedHead     int64
	writeBehindSignal chan struct{}
	// largeFrameBudget limits the bytes of the frames above tuning.maxWALFrameBytes that are written twice.
	largeFrameBudget *rate.Limiter
	// moveTime is that of the last attempt of moveWAL.
	moveTime time.Time

	writeBehindMutex sync.Mutex
	// unchargedBytes has the bytes of each priority whose time on the disk of the segments the next writeBehind reports.
	unchargedBytes [priorityCount]atomic.Int64
}

func (w *logWriter) getShareBytes(share int64) int64 { return w.wal.getRingBytes() * share / 16 }

func (w *logWriter) fitsWAL(frameBytes int, class frameClass) bool {
	return w.wal.hasSpaceFor(frameBytes, w.getShareBytes(class.share)) &&
		(class.ordinaryBytes == 0 || w.wal.hasSpaceFor(class.ordinaryBytes, w.getShareBytes(ordinaryShare)))
}

func (w *logWriter) isReserveShareUsed() bool {
	return w.wal.getUsedBytes() > w.getShareBytes(reserveShare)
}

// getWritableBytes returns the size of the batches that the log can take in share without waiting for space.
// uncommittedBytes belongs to batches that were admitted before.
func (w *logWriter) getWritableBytes(estimate spaceEstimate, share, uncommittedBytes int64) int64 {
	walBytes := (w.getShareBytes(share)-w.wal.getUsedBytes()-overheadBytes)/2 - uncommittedBytes
	if w.wal.getUsedBytes() > w.getShareBytes(ordinaryShare) {
		// The segments are not catching up, so another program may be taking what the reserve releases.
		return max(walBytes, estimate.availableBytes)
	}
	return max(walBytes, estimate.availableBytes+estimate.reserveFileBytes)
}

// prefersWAL sends a large frame straight to its segment only under a bulk load, whose bandwidth a second write would
// halve, and only if the filesystem has space for it. That write blocks a thread, and later commits wait for its sync.
// A write-ahead log on another disk takes no bandwidth from the segments.
func (w *logWriter) prefersWAL(frameBytes int) bool {
	tuning := &w.options.tuning
	return frameBytes <= tuning.maxWALFrameBytes || w.wal.isWithIndex.Load() || w.space.measure().getFreeBytes() <= 0 ||
		tuning.largeFrameByteRate > 0 && w.largeFrameBudget.AllowN(time.Now(), frameBytes)
}

// appendFrame completes header and makes frame durable at the end of the log.
func (w *logWriter) appendFrame(frame frameBuffer, header *frameHeader, class frameClass) error {
	if class.share == ordinaryShare {
		if err := w.moveWAL(); err != nil {
			return err
		}
	}
	header.position, header.sequence = w.position, w.sequence
	finishFrame(frame.data, header, w.salt)
	next := header.getNextPosition()
	needsWriteBehind := header.kind == frameKindSegmentEnd
	if w.fitsWAL(len(frame.data), class) && w.prefersWAL(len(frame.data)) {
		if err := w.wal.appendRecord(frame, w.position); err != nil {
			return err
		}
		w.files.addPending(w.position, frame.data, frame.memory, logMark{position: next, walHead: w.wal.head.Load()})
	} else {
		if _, err := w.files.writePending(pendingChunk{position: w.position, data: frame.data}); err != nil {
			return err
		}
		w.files.setEnd(logMark{position: next, walHead: w.wal.head.Load()})
		// Only a header can show later that the segment has lost this frame.
		needsWriteBehind = needsWriteBehind || time.Since(w.lastRequestTime) > w.options.tuning.sealDelay
		if w.wal.isWithIndex.Load() {
			// logRecovery.checkWALAge relies on this header.
			if err := w.recordEnd(); err != nil {
				return err
			}
			needsWriteBehind = true
		}
	}
	w.segments.setFileBytes(w.position.segmentID, w.position.offset+int64(len(frame.data)))
	w.position = next
	if needsWriteBehind || w.wal.head.Load()-w.requestedHead >= w.getShareBytes(writeBehindShare) {
		w.requestWriteBehind()
	}
	return nil
}

// finishSeal follows the frame of an idle device. It leaves the pending frames in a write-ahead log on another disk, because
// a small write would cost the disk of the segments two seeks.
func (w *logWriter) finishSeal() {
	if !w.wal.isWithIndex.Load() {
		w.requestWriteBehind()
		return
	}
	_ = w.recordEnd() // An error has taken the device offline.
}

func (w *logWriter) requestWriteBehind() {
	w.lastRequestTime, w.requestedHead = time.Now(), w.wal.head.Load()
	notify(w.writeBehindSignal)
}

func (w *logWriter) runWriteBehind() {
	for w.life.waitForSignal(w.writeBehindSignal) && w.writeBehind() == nil {
	}
}

// writeBehind syncs the pending frames to their segments and frees their records. If it fails, the device has stopped.
func (w *logWriter) writeBehind() error {
	w.writeBehindMutex.Lock()
	defer w.writeBehindMutex.Unlock()
	startTime := time.Now()
	synced, err := w.files.writePending(pendingChunk{})
	if err != nil {
		return err
	}
	w.chargeWriteBehind(time.Since(startTime))
	if err := w.wal.updateHeader(func(header *walHeader) {
		w.describeLog(header)
		header.synced = synced.position
	}); err != nil {
		return err
	}
	w.wal.tail.Store(synced.walHead)
	w.segments.setSyncedID(synced.position.segmentID)
	return nil
}

// chargeWriteBehind reports duration to the ioScheduler for each background priority in proportion to its bytes.
func (w *logWriter) chargeWriteBehind(duration time.Duration) {
	var byteCounts [priorityCount]int64
	var totalBytes int64
	for priority := range priorityCount {
		byteCounts[priority] = w.unchargedBytes[priority].Swap(0)
		totalBytes += byteCounts[priority]
	}
	for priority := PriorityUrgent; priority < priorityCount; priority++ {
		if byteCounts[priority] > maxDeferredBytes {
			w.disk.chargeDuration(priority, time.Duration(float64(duration)*float64(byteCounts[priority])/float64(totalBytes)))
		}
	}
}

func (w *logWriter) describeLog(header *walHeader) {
	header.durableEnd, header.flushedID = w.files.getEnd().position, max(header.flushedID, w.segments.flushedID.Load())
}

// recordEnd states in a header that all frames so far were durable. It needs no space.
func (w *logWriter) recordEnd() error { return w.wal.updateHeader(w.describeLog) }

// close leaves the pending frames in the write-ahead log if the filesystem is full.
func (w *logWriter) close(isOpen bool) error {
	var err error
	if isOpen && w.life.getFailure() == nil {
		if err = w.writeBehind(); isResourceExhausted(err) {
			err = w.recordEnd()
		}
	}
	return errors.Join(err, w.files.close(), w.wal.close())
}
