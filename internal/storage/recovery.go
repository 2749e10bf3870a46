package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

const scanChunkBytes = 256 << 10

type recoveredFrame struct {
	header  frameHeader
	encoded []byte
}

// logRecovery applies the frames after the index's applied state and prepares the log for appending. A log that
// ends before a frame that was durable is cut there, which gives an older state of the device, and reports the loss.
type logRecovery struct {
	*environment
	wal      *writeAheadLog
	files    *segmentFiles
	log      *logWriter
	segments *segmentTable
	applier  *applier

	records []walRecord
	// diskBytes has the size of each segment's file, and presentBytes adds the pending frames that adjoin it.
	diskBytes, presentBytes map[uint64]int64
	// damage describes why the log ends early, or is nil.
	damage error
	// isLogShort means that the segment of the applied state ends before that, so later frames may be lost too.
	isLogShort bool
	// hasDamagedFrame means that a damaged frame stays in the log.
	hasDamagedFrame bool
	// unrecordedCount is the number of replayed frames after the last one that the write-ahead log has recorded.
	unrecordedCount int
}

// run also upgrades a device whose stored identity has an earlier format.
func (r *logRecovery) run(stored identity) error {
	if err := r.applier.checkIndexIsUsable(stored); err != nil {
		return err
	}
	if err := r.loadSegmentSizes(); err != nil {
		return err
	}
	hasWAL, err := r.loadWAL()
	if err != nil {
		return err
	}
	// This check precedes every change, because it also finds a wrong salt and the index of another device.
	start, err := r.readLastAppliedFrame()
	if err != nil {
		return err
	}
	if err := r.verifyFlushedFrames(&start); err != nil {
		return err
	}
	if err := r.prepareWAL(stored, hasWAL); err != nil {
		return err
	}
	end, err := r.replayFrames(start.getNextPosition())
	if err != nil {
		return err
	}
	if r.damage == nil && r.isLogShort {
		r.damage = fmt.Errorf("the log ends before the applied frame at %v", start.position)
	}
	if r.damage != nil {
		if err := r.reportDamage(start.position); err != nil {
			return err
		}
	}
	if err := r.checkWALAge(); err != nil {
		return err
	}
	return r.resumeLog(end)
}

func (r *logRecovery) loadSegmentSizes() error {
	segmentIDs, err := r.paths.listIDs(r.paths.getPath(logDirectoryName), segmentSuffix)
	if err != nil {
		return wrapMissing(err)
	}
	r.diskBytes = map[uint64]int64{}
	for _, segmentID := range segmentIDs {
		info, err := r.fs.Stat(r.paths.getFilePath(fileName{id: segmentID}))
		if err != nil {
			return err
		}
		r.options.ObserveProgress()
		r.diskBytes[segmentID] = info.Size()
		r.segments.setFileBytes(segmentID, info.Size())
	}
	r.presentBytes = maps.Clone(r.diskBytes)
	return nil
}

// loadWAL makes the frame of each whole record pending.
func (r *logRecovery) loadWAL() (isIntact bool, err error) {
	r.records, isIntact, err = r.wal.loadRecords()
	for _, record := range r.records {
		frame, segmentID := record.getFrame(), record.position.segmentID
		if !isWholeFrame(frame, r.salt, record.position) {
			continue
		}
		r.files.addPending(record.position, frame, nil, logMark{})
		end := record.position.offset + int64(len(frame))
		r.segments.setFileBytes(segmentID, max(end, r.diskBytes[segmentID]))
		if presentBytes := r.presentBytes[segmentID]; record.position.offset <= presentBytes {
			r.presentBytes[segmentID] = max(presentBytes, end)
		}
	}
	return isIntact, err
}

// prepareWAL creates a write-ahead log if there is none, and makes its last record durable before that is applied.
func (r *logRecovery) prepareWAL(stored identity, hasWAL bool) error {
	hasLostWAL := !hasWAL && stored.FormatVersion > formatVersionWithoutWAL
	if hasLostWAL {
		r.options.Logger.Error("device has lost data: the write-ahead log is missing or damaged", "path", r.wal.getPath())
		r.wal.lossFlags.Store(lostBatchesFlag)
	}
	if r.options.ReadOnly {
		return nil
	}
	var err error
	if !hasWAL {
		err = r.wal.createFile()
	} else {
		err = r.wal.fillHoles()
	}
	if err == nil && len(r.records) > 0 {
		err = r.wal.rewriteRecord(r.records[len(r.records)-1])
	}
	if err == nil {
		err = r.wal.removeFormerFile()
	}
	if err != nil || stored.FormatVersion > formatVersionWithoutWAL {
		return err
	}
	// Nothing so far is lost to the previous release, which refuses the device from here on.
	stored.FormatVersion = formatVersion4
	return r.paths.replaceFile(identityName, stored.encode())
}

// replayFrames returns the end of the log. It applies each frame only after it has read the next,
// because the last one may not be durable yet.
func (r *logRecovery) replayFrames(position logPosition) (logPosition, error) {
	frame, err := r.recoverFrame(position)
	for err == nil && frame != nil {
		if position.compare(r.wal.header.durableEnd) >= 0 && (len(r.records) == 0 || position.compare(r.records[len(r.records)-1].position) > 0) {
			r.unrecordedCount++
		}
		position = frame.header.getNextPosition()
		var next *recoveredFrame
		if next, err = r.recoverFrame(position); err == nil && next == nil {
			err = r.rewriteFrame(frame)
		}
		if err == nil {
			err = r.applier.applyFrame(&frame.header, frame.encoded)
		}
		frame = next
	}
	return position, err
}

// readIntactFrame returns errInvalidFrame unless the header and the operations are intact. isWhole means that the blob bytes are too.
func (r *logRecovery) readIntactFrame(position logPosition) (_ *recoveredFrame, isWhole bool, _ error) {
	r.options.ObserveProgress()
	header, err := r.files.readFrameHeader(position)
	if err != nil {
		return nil, false, err
	}
	encoded := make([]byte, header.getSize())
	if err := r.files.readDamagedLog(position, encoded); err != nil {
		return nil, false, err
	}
	data, operations := splitFrame(encoded, &header)
	if xxh3.Hash(operations) != header.operationChecksum {
		return nil, false, errInvalidFrame
	}
	return &recoveredFrame{header: header, encoded: encoded}, xxh3.Hash(data) == header.dataChecksum, nil
}

// recoverFrame returns the frame at position, or nil if the log ends there.
func (r *logRecovery) recoverFrame(position logPosition) (*recoveredFrame, error) {
	frame, isWhole, err := r.readIntactFrame(position)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if isWhole || err != nil && !isMissing && !errors.Is(err, errInvalidFrame) {
		return frame, err
	}
	wasDurable, err := r.wasFrameDurable(position, isMissing)
	if err != nil || !wasDurable {
		return nil, err
	}
	if frame == nil {
		r.damage = fmt.Errorf("the durable frame at %v is missing or damaged", position)
		return nil, nil
	}
	// Blobs carry block checksums of their own, so only the damaged blob is lost.
	return frame, r.addFrameSuspects(frame)
}

func (r *logRecovery) addFrameSuspects(frame *recoveredFrame) error {
	r.options.Logger.Warn("log frame holds a corrupt blob", "position", frame.header.position)
	r.hasDamagedFrame = true
	_, operations := splitFrame(frame.encoded, &frame.header)
	return r.suspects.addFrame(operations)
}

// wasFrameDurable reports whether anything shows that the invalid frame at position is not a torn write.
func (r *logRecovery) wasFrameDurable(position logPosition, isSegmentMissing bool) (bool, error) {
	durableEnd := r.wal.header.durableEnd
	// Format 3 created each segment before the log reached it.
	if durableEnd.compare(position) > 0 || isSegmentMissing && durableEnd == (logPosition{}) {
		return true, nil
	}
	if slices.ContainsFunc(r.records, func(record walRecord) bool { return record.position.compare(position) > 0 }) {
		return true, nil
	}
	for segmentID, diskBytes := range r.diskBytes {
		if segmentID > position.segmentID && diskBytes > 0 {
			return true, nil
		}
	}
	return r.hasFrameAfter(position)
}

// hasFrameAfter searches the rest of a segment's file for the header of a frame.
func (r *logRecovery) hasFrameAfter(position logPosition) (bool, error) {
	diskBytes := r.diskBytes[position.segmentID]
	for start := position.add(1); start.offset < diskBytes; start = start.add(scanChunkBytes) {
		chunk := make([]byte, min(scanChunkBytes+frameHeaderBytes, diskBytes-start.offset))
		if err := r.files.repeatFailedRead(start, chunk, r.files.readFile(start, chunk, PriorityUrgent)); err != nil {
			return false, err
		}
		for offset := 0; ; offset++ {
			distance := bytes.Index(chunk[offset:], []byte(frameMagic))
			if distance < 0 {
				break
			}
			offset += distance
			if _, err := decodeFrameHeader(chunk[offset:], r.salt, start.add(int64(offset))); err == nil {
				return true, nil
			}
		}
	}
	return false, nil
}

// rewriteFrame makes a frame durable that only a segment holds, possibly only in the page cache. A sync
// alone would not do: after a failed sync, Linux keeps the pages readable but marks them clean.
func (r *logRecovery) rewriteFrame(frame *recoveredFrame) error {
	_, memory := r.files.acquirePending(frame.header.position)
	memory.Release()
	if memory != nil || r.options.ReadOnly {
		return nil
	}
	return r.files.writeChunks([]pendingChunk{{position: frame.header.position, data: frame.encoded}}, false)
}

// reportDamage refuses an index that is older than the log: the right index may still exist, and
// cutting the log would remove the blobs that it names.
func (r *logRecovery) reportDamage(appliedState logPosition) error {
	if flushedID := r.wal.header.flushedID; appliedState.segmentID < flushedID {
		return fmt.Errorf("%w: the index is at %v but had reached segment=%d, and %w", ErrCorrupt, appliedState, flushedID, r.damage)
	}
	if r.hasUnknownSegment() {
		return fmt.Errorf("%w: the index_directory is at %v and older than the segments, and %w", ErrCorrupt, appliedState, r.damage)
	}
	r.options.Logger.Error("device has lost data: the log is cut", "error", r.damage)
	return r.wal.addLossFlag(lostBatchesFlag)
}

// hasUnknownSegment reports whether the write-ahead log has returned to an earlier state together with the index, so that its flushedID
// is outdated too. A crash leaves at most the frame after the recorded ones unrecorded.
func (r *logRecovery) hasUnknownSegment() bool {
	recordedEnd := r.wal.header.durableEnd
	if !r.wal.isWithIndex.Load() || recordedEnd == (logPosition{}) {
		return false
	}
	maxSegmentID := recordedEnd.segmentID
	for _, record := range r.records {
		segmentID := record.position.segmentID + 1
		if header, err := decodeFrameHeader(record.getFrame(), r.salt, record.position); err == nil {
			segmentID = header.getNextPosition().segmentID
		}
		maxSegmentID = max(maxSegmentID, segmentID)
	}
	return slices.ContainsFunc(r.segments.listSegmentsAfter(maxSegmentID), func(segmentID uint64) bool { return r.diskBytes[segmentID] > 0 })
}

// checkWALAge reports a loss if the disk of the write-ahead log has returned to an earlier state than that of the segments, because
// it then lacks the frames that were pending. A crash leaves at most one frame unrecorded.
func (r *logRecovery) checkWALAge() error {
	if !r.wal.isWithIndex.Load() || r.unrecordedCount <= 1 {
		return nil
	}
	r.options.Logger.Error("device has lost data: the write-ahead log is older than the segments", "path", r.wal.getPath())
	return r.wal.addLossFlag(lostBatchesFlag)
}

// resumeLog erases everything from end on, so that the remains of a torn frame cannot combine with a later
// torn write into a batch that this recovery has dropped.
func (r *logRecovery) resumeLog(end logPosition) error {
	if r.options.ReadOnly {
		return nil
	}
	r.files.dropPendingFrom(end)
	for _, segmentID := range r.segments.listSegmentsAfter(end.segmentID) {
		if err := r.files.handles.removeFile(fileName{id: segmentID}); err != nil {
			return err
		}
		r.segments.removeSegment(segmentID)
	}
	if err := r.paths.syncDirectory(r.paths.getPath(logDirectoryName)); err != nil {
		return err
	}
	if err := errors.Join(r.files.overwriteBadBlock(r.wal.header.synced), r.files.overwriteBadBlock(end)); err != nil {
		return err
	}
	if diskBytes, exists := r.diskBytes[end.segmentID]; exists {
		if err := r.files.truncateSegment(logPosition{segmentID: end.segmentID, offset: min(diskBytes, end.offset)}); err != nil {
			return err
		}
	}
	if err := r.wal.resumeAt(r.records, end); err != nil {
		return err
	}
	r.segments.setFileBytes(end.segmentID, end.offset)
	r.segments.setSyncedID(r.wal.header.synced.segmentID)
	r.files.setEnd(logMark{position: end, walHead: r.wal.head.Load()})
	r.log.position, r.log.sequence = end, r.applier.index.sequence.Load()
	return nil
}
