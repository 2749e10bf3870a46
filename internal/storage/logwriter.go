package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"ringstore/internal/cpuload"
)

const (
	firstSegmentID = 1
	// A sync that only overwrites blocks needs no inode update and takes about 60% of the time of
	// one that appends (journal/storage-log.md). A small frame that extends its segment therefore
	// also writes zeros behind itself. For large frames the doubled bytes would cost more.
	maxPaddedFrameBytes = 64 << 10
	maxPaddedMeanBytes  = 32 << 10
	minPaddingBytes     = 16 << 10
	maxPaddingBytes     = 512 << 10
)

var zeros [maxPaddingBytes]byte

// logWriter is the end of the log. Only the commit worker that has set commitQueue.isWriting uses it.
//
// Invariant: a frame is written only after the previous frame is synced. Any valid frame header
// therefore proves that all earlier frames were durable.
type logWriter struct {
	file      vfs.File
	position  logPosition
	fileBytes int64
	// allocatedBytes is the end of the headroom.
	allocatedBytes int64
	sequence       uint64
	// paddingBytes doubles with each use, so that a device with few writes stays small.
	paddingBytes int64
	// meanFrameBytes predicts the size of the frames that would overwrite the padding.
	meanFrameBytes int
}

func (w *logWriter) startSegment(file vfs.File, position logPosition, fileBytes int64) {
	w.file, w.position, w.fileBytes = file, position, fileBytes
}

func (w *logWriter) closeSegment() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

// createSegment durably creates an empty segment.
func (d *Device) createSegment(segmentID uint64) (file vfs.File, err error) {
	err = d.retryWhileExhausted(func() (err error) {
		file, err = d.fs.Create(d.getFilePath(fileName{id: segmentID}), vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := d.retryWhileExhausted(func() error { return d.syncDirectory(d.getPath(logDirectoryName)) }); err != nil {
		_ = file.Close() // The file is empty.
		return nil, err
	}
	return file, nil
}

// rotateSegmentIfFull creates the next segment before it ends the current one, so that recovery can
// tell a lost segment from one that was never created.
func (d *Device) rotateSegmentIfFull() error {
	if d.log.position.offset < d.getSegmentTargetBytes() {
		return nil
	}
	// On a full filesystem the log stays in the segment that owns the headroom.
	if d.space.headroomBytes.Load() > 0 && d.measureSpace().availableBytes <= 0 {
		return nil
	}
	file, err := d.createSegment(d.log.position.segmentID + 1)
	if err != nil {
		return err
	}
	if err = d.appendEmptyFrame(frameKindSegmentEnd); err == nil {
		d.log.allocatedBytes = d.moveHeadroom(file)
		err = d.log.closeSegment()
	}
	if err != nil {
		_ = file.Close() // The file is empty.
		return err
	}
	d.log.startSegment(file, d.log.position, 0)
	return nil
}

// appendEmptyFrame writes and applies a frame without operations.
func (d *Device) appendEmptyFrame(kind frameKind) error {
	header, frame := frameHeader{kind: kind}, make([]byte, frameHeaderBytes)
	if err := d.writeFrame(frame, &header); err != nil {
		return err
	}
	d.queue.applyMutex.Lock()
	defer d.queue.applyMutex.Unlock()
	return d.applyFrame(&header, frame)
}

// writeFrame completes header and makes frame durable at the end of the log.
func (d *Device) writeFrame(frame []byte, header *frameHeader) error {
	w := &d.log
	header.position, header.sequence = w.position, w.sequence
	finishFrame(frame, header, d.salt)
	if err := d.writeAt(w.file, frame, w.position.offset); err != nil {
		return err
	}
	w.meanFrameBytes += (len(frame) - w.meanFrameBytes) / 16
	if end := w.position.offset + int64(len(frame)); end > w.fileBytes {
		w.fileBytes = end
		if header.operationBytes > 0 && len(frame) <= maxPaddedFrameBytes && (cpuload.X.Load().Pad == 1 || w.meanFrameBytes <= maxPaddedMeanBytes) {
			if err := d.padSegment(); err != nil {
				return err
			}
		}
		d.segments.setFileBytes(w.position.segmentID, w.fileBytes)
		d.extendHeadroom()
	}
	if cpuload.X.Load().Block == 1 {
		if e := syncBlocking(w.file.Fd()); e != 0 {
			return e
		}
	} else if err := w.file.SyncData(); err != nil {
		return wrapSyncError(err, d.getFilePath(fileName{id: w.position.segmentID}))
	}
	w.position = header.getNextPosition()
	if header.kind == frameKindGroup {
		d.publishHeadroom()
	}
	return nil
}

func (d *Device) padSegment() error {
	w := &d.log
	w.paddingBytes = min(max(2*w.paddingBytes, minPaddingBytes), maxPaddingBytes)
	length := min(w.paddingBytes, d.getSegmentTargetBytes()-w.fileBytes)
	if length <= 0 || d.space.isUnderPressure.Load() {
		return nil
	}
	writtenBytes, err := w.file.WriteAt(zeros[:length], w.fileBytes)
	w.fileBytes += int64(writtenBytes)
	if isResourceExhausted(err) {
		return nil
	}
	return err
}

func (d *Device) writeAt(file vfs.File, data []byte, offset int64) error {
	return d.retryWhileExhausted(func() error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}
