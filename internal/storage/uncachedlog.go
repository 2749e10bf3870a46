package storage

import (
	"bufio"
	"io"
	"math"
	"time"
)

// outOfSpaceIntervalCount maintenance intervals cover the time between two attempts of a write that waits for space.
const outOfSpaceIntervalCount = 10

// isWriteWaiting reports whether a write has recently lacked space.
func (s *spaceAccount) isWriteWaiting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.outOfSpaceTime) < outOfSpaceIntervalCount*s.options.tuning.maintenanceInterval
}

// confirmLog reports whether every frame that a recovery would replay is intact on the disk. The write buffer and the
// pending frames then hold nothing that the disk lacks. One view reads each frame once.
func (v *uncachedView) confirmLog() bool {
	end := v.segmentFiles.getEnd().position
	if start := (logPosition{segmentID: max(v.segments.flushedID.Load(), firstSegmentID)}); v.confirmedEnd.compare(start) < 0 {
		v.confirmedEnd = start
	}
	if !v.isLogUnreadable && v.confirmedEnd.compare(end) < 0 {
		frames, err := v.readWALFrames()
		for err == nil && v.confirmedEnd.compare(end) < 0 {
			err = v.confirmSegment(frames, end)
		}
		v.isLogUnreadable = err != nil
	}
	return !v.isLogUnreadable
}

func (v *uncachedView) readWALFrames() (map[logPosition][]byte, error) {
	file, err := v.openUncached(v.wal.getPath(), v.priority)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored := writeAheadLog{environment: v.environment, image: make([]byte, v.wal.fileBytes.Load())}
	stored.fileBytes.Store(int64(len(stored.image)))
	if _, err := file.ReadAt(stored.image, 0); err != nil {
		return nil, err
	}
	frames := map[logPosition][]byte{}
	for _, record := range stored.decodeRecords() {
		frames[record.position] = record.getFrame()
	}
	return frames, nil
}

// confirmSegment advances v.confirmedEnd to end or to the next segment. It takes pending frames from walFrames.
func (v *uncachedView) confirmSegment(walFrames map[logPosition][]byte, end logPosition) error {
	segmentID := v.confirmedEnd.segmentID
	var segmentReader *bufio.Reader
	// The file does not exist while all its frames are pending.
	if file, err := v.openUncached(v.paths.getFilePath(fileName{id: segmentID}), v.priority); err == nil {
		defer file.Close()
		segmentReader = bufio.NewReaderSize(io.NewSectionReader(file, v.confirmedEnd.offset, math.MaxInt64), scanChunkBytes)
	}
	for v.confirmedEnd.segmentID == segmentID && v.confirmedEnd.compare(end) < 0 {
		var frame []byte
		if _, memory := v.segmentFiles.acquirePending(v.confirmedEnd); memory != nil {
			memory.Release()
			frame = walFrames[v.confirmedEnd]
		} else if segmentReader != nil {
			frame = v.readNextFrame(segmentReader)
		}
		header, err := decodeFrameHeader(frame, v.salt, v.confirmedEnd)
		if err != nil || !isWholeFrame(frame, v.salt, v.confirmedEnd) {
			return errInvalidFrame
		}
		v.confirmedEnd = header.getNextPosition()
	}
	return nil
}

// readNextFrame returns the frame at v.confirmedEnd, or nil if it is unreadable.
func (v *uncachedView) readNextFrame(segmentReader *bufio.Reader) []byte {
	encoded, _ := segmentReader.Peek(frameHeaderBytes) // A short header is invalid.
	header, err := decodeFrameHeader(encoded, v.salt, v.confirmedEnd)
	if err != nil {
		return nil
	}
	frame := make([]byte, header.getSize())
	if _, err := io.ReadFull(segmentReader, frame); err != nil {
		return nil
	}
	return frame
}
