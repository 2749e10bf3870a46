package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const scanChunkBytes = 256 << 10

type recoveredFrame struct {
	header  frameHeader
	encoded []byte
}

// replayLog applies the frames after the index's checkpoint and prepares the log for appending.
func (d *Device) replayLog() error {
	start := d.index.applier.checkpoint
	header, err := d.readFrameHeader(start.position)
	if errors.Is(err, errInvalidFrame) || errors.Is(err, fs.ErrNotExist) || err == nil && header.checksum != start.checksum {
		return fmt.Errorf("%w: the log lacks the frame at %v that the index applied last", ErrCorrupt, start.position)
	}
	if err != nil {
		return err
	}
	d.index.sequence.Store(header.sequence)
	d.segments.recordFrame(&header, nil, nil)

	// Each frame is applied only after the next was read: the last one may not be durable yet.
	position := header.getNextPosition()
	frame, err := d.recoverFrame(position)
	for err == nil && frame != nil {
		position = frame.header.getNextPosition()
		var next *recoveredFrame
		if next, err = d.recoverFrame(position); err == nil {
			err = d.replayFrame(frame, next == nil)
		}
		frame = next
	}
	if err != nil || d.options.ReadOnly {
		return err
	}
	return d.resumeLog(position)
}

// recoverFrame returns the frame at position, or nil if the log ends there.
func (d *Device) recoverFrame(position logPosition) (*recoveredFrame, error) {
	d.options.ObserveProgress()
	var encoded []byte
	header, err := d.readFrameHeader(position)
	if err == nil {
		encoded = make([]byte, header.getSize())
		err = d.readLog(position, encoded)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment=%d is missing", ErrCorrupt, position.segmentID)
	}
	if err != nil && !errors.Is(err, errInvalidFrame) {
		return nil, err
	}
	hasOperations := false
	if err == nil {
		data, operations := splitFrame(encoded, &header)
		hasOperations = xxh3.Hash(operations) == header.operationChecksum
		if hasOperations && xxh3.Hash(data) == header.dataChecksum {
			return &recoveredFrame{header, encoded}, nil
		}
	}
	wasDurable, err := d.hasFrameAfter(position)
	if err != nil || !wasDurable {
		return nil, err
	}
	if !hasOperations {
		return nil, fmt.Errorf("%w: the frame at %v is damaged and is not the last one", ErrCorrupt, position)
	}
	// Blobs carry block checksums of their own, so only the damaged blob is lost.
	d.options.Logger.Warn("log frame holds a corrupt blob", "position", position)
	return &recoveredFrame{header, encoded}, nil
}

// hasFrameAfter reports whether any frame was written after the one at position.
func (d *Device) hasFrameAfter(position logPosition) (bool, error) {
	if d.segments.hasBytesAfter(position.segmentID) {
		return true, nil
	}
	fileBytes := d.segments.getSegment(position.segmentID).fileBytes
	for start := position.offset + 1; start < fileBytes; start += scanChunkBytes {
		chunk := make([]byte, min(scanChunkBytes+frameHeaderBytes, fileBytes-start))
		if err := d.readLog(logPosition{position.segmentID, start}, chunk); err != nil {
			return false, err
		}
		for offset := 0; ; offset++ {
			distance := bytes.Index(chunk[offset:], []byte(frameMagic))
			if distance < 0 {
				break
			}
			offset += distance
			if _, err := decodeFrameHeader(chunk[offset:], d.salt, logPosition{position.segmentID, start + int64(offset)}); err == nil {
				return true, nil
			}
		}
	}
	return false, nil
}

func (d *Device) replayFrame(frame *recoveredFrame, isLast bool) error {
	if isLast && !d.options.ReadOnly {
		// The frame may exist only in the page cache. A sync alone would not do: after a failed
		// sync, Linux keeps the pages readable but marks them clean.
		if err := d.rewriteFrame(frame); err != nil {
			return err
		}
	}
	return d.applyFrame(&frame.header, frame.encoded)
}

func (d *Device) openSegmentForWriting(segmentID uint64) (vfs.File, error) {
	return d.fs.OpenReadWrite(d.getFilePath(fileName{id: segmentID}), vfs.WriteCategoryUnspecified)
}

func (d *Device) rewriteFrame(frame *recoveredFrame) error {
	position := frame.header.position
	file, err := d.openSegmentForWriting(position.segmentID)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := d.writeAt(file, frame.encoded, position.offset); err != nil {
		return err
	}
	return file.SyncData()
}

// resumeLog erases a torn frame at position, so that its remains cannot combine with a later torn
// write into a batch that this recovery has dropped.
func (d *Device) resumeLog(position logPosition) error {
	file, err := d.openSegmentForWriting(position.segmentID)
	if err != nil {
		return err
	}
	fileBytes := d.segments.getSegment(position.segmentID).fileBytes
	d.log.startSegment(file, position, fileBytes)
	d.log.sequence = d.index.sequence.Load()
	d.loadHeadroom()
	for offset := position.offset; offset < fileBytes; offset += int64(len(zeros)) {
		if err := d.writeAt(file, zeros[:min(int64(len(zeros)), fileBytes-offset)], offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}
