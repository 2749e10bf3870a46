package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

// appliedHeaderKey leads to a copy of the header of the last applied frame, so that Open does not depend on its sector.
// Earlier releases ignore the key, and leave an outdated copy, which then fails its checksum.
const appliedHeaderKey = "\x00y"

// readLastAppliedFrame returns ErrCorrupt if the index belongs to another log.
func (r *logRecovery) readLastAppliedFrame() (frameHeader, error) {
	start := r.applier.appliedState
	header, err := r.files.readFrameHeader(start.position)
	if errors.Is(err, errInvalidFrame) {
		header, err = r.readCopiedHeader(start.position)
	}
	if errors.Is(err, errInvalidFrame) || errors.Is(err, fs.ErrNotExist) || err == nil && header.checksum != start.checksum {
		return header, fmt.Errorf("%w: the log lacks the frame at %v that the index applied last", ErrCorrupt, start.position)
	}
	if err == nil {
		_, pending := r.files.acquirePending(start.position)
		pending.Release()
		r.isLogShort = pending == nil && r.diskBytes[start.position.segmentID] < start.position.offset+header.getSize()
		r.applier.index.sequence.Store(header.sequence)
		r.segments.recordFrame(&header, nil, nil)
	}
	return header, err
}

// readCopiedHeader returns the index's copy of the header at position, if the segment is damaged or ends there or earlier.
// It returns errInvalidFrame if an intact frame spans position, because the log then has another history than the index.
func (r *logRecovery) readCopiedHeader(position logPosition) (frameHeader, error) {
	copied, err := decodeFrameHeader(r.applier.appliedHeader[:], r.salt, position)
	for next := (logPosition{segmentID: position.segmentID}); err == nil; {
		r.options.ObserveProgress()
		var header frameHeader
		if header, err = r.files.readFrameHeader(next); errors.Is(err, errInvalidFrame) {
			r.options.Logger.Warn("the frame that the index applied last is damaged", "position", position)
			return copied, nil
		}
		next = header.getNextPosition()
		if err == nil && next.compare(position) > 0 {
			err = errInvalidFrame
		}
	}
	return frameHeader{}, err
}

// verifyFlushedFrames reads the segment of the applied frame up to that frame, as a replay would, and makes the blobs of a damaged frame
// suspects. After a damaged header or damaged operations, those are all later blobs of the segment.
func (r *logRecovery) verifyFlushedFrames(applied *frameHeader) error {
	for position := (logPosition{segmentID: applied.position.segmentID}); position.compare(applied.position) <= 0; {
		frame, isWhole, err := r.readIntactFrame(position)
		if errors.Is(err, errInvalidFrame) {
			return r.addIndexedSuspects(position)
		}
		if err == nil && !isWhole {
			err = r.addFrameSuspects(frame)
		}
		if err != nil {
			return ignoreMissing(err) // blobCheck reports a missing segment.
		}
		position = frame.header.getNextPosition()
	}
	return nil
}

func (r *logRecovery) addIndexedSuspects(start logPosition) error {
	r.options.Logger.Warn("segment is damaged", "position", start)
	r.hasDamagedFrame = true
	return r.applier.index.scan([]byte(blobKeyPrefix), []byte(blobKeyLimit), func(key, entry []byte) bool {
		r.options.ObserveProgress()
		if address := decodeLocation(entry); address.isInSegment() && address.id == start.segmentID && address.getEnd() > start.offset {
			r.suspects.addKey(key[len(blobKeyPrefix):])
		}
		return true
	})
}

// extendShortLog makes new frames adjoin the file of a segment that ends before the applied state, or the next Open would take their
// blobs for lost. It follows a blobCheck that has committed nothing.
func (r *logRecovery) extendShortLog() error {
	if !r.isLogShort || r.options.ReadOnly || r.log.position.offset == 0 {
		return nil
	}
	return r.files.writeChunks([]pendingChunk{{position: r.log.position.add(-1), data: []byte{0}}}, false)
}
