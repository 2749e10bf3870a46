package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// writeAheadLog is a file of a fixed size whose blocks are all written, so that a commit allocates nothing
// and is one disk write. Its first and last blocks hold walHeader in turn. The blocks between them are a
// ring of records, each a copy of a frame that the segments do not durably hold yet.
//
// Invariant: a record is overwritten only after a header states that the segments are synced past its frame.
type writeAheadLog struct {
	*environment
	space     *spaceAccount
	file      vfs.File
	fileBytes atomic.Int64
	// isWithIndex means that the file is in the directory of the index, and so on another disk than the segments.
	isWithIndex atomic.Bool
	// recordWriter and headerWriter are nil if the file or the kernel does not support an asyncWriter.
	recordWriter, headerWriter *directio.AsyncWriter
	// head and tail are ring offsets, which never wrap. The records between them are live.
	head, tail atomic.Int64
	lossFlags  atomic.Uint32

	// image is the file as loadRecords has read it, until resumeAt.
	image []byte

	headerMutex sync.Mutex
	header      walHeader
}

func (w *writeAheadLog) getRingBytes() int64 { return w.fileBytes.Load() - 2*directio.BlockBytes }

func (w *writeAheadLog) getUsedBytes() int64 { return w.head.Load() - w.tail.Load() }

func (w *writeAheadLog) getFileOffset(ringOffset int64) int64 {
	return directio.BlockBytes + ringOffset%w.getRingBytes()
}

func (w *writeAheadLog) getHeaderOffset(generation uint64) int64 {
	return int64(generation%2) * (w.fileBytes.Load() - directio.BlockBytes)
}

// placeRecord returns the ring offsets of the next record, which never spans the end of the file.
func (w *writeAheadLog) placeRecord(frameBytes int) (start, end int64) {
	start, size := w.head.Load(), directio.RoundUpToBlock(walRecordHeaderBytes+int64(frameBytes))
	if remainingBytes := w.getRingBytes() - start%w.getRingBytes(); size > remainingBytes {
		start += remainingBytes
	}
	return start, start + size
}

// hasSpaceFor reports whether the live records take at most limitBytes after that of a frame is added.
func (w *writeAheadLog) hasSpaceFor(frameBytes int, limitBytes int64) bool {
	_, end := w.placeRecord(frameBytes)
	return end-w.tail.Load() <= limitBytes
}

// appendRecord makes frame durable. The caller has checked hasSpaceFor, and is the only writer.
func (w *writeAheadLog) appendRecord(frame frameBuffer, position logPosition) error {
	start, end := w.placeRecord(len(frame.data))
	record := frame.record[:end-start]
	clear(record[walRecordHeaderBytes+len(frame.data):])
	encodeWALRecordHeader(record, walRecord{ringOffset: start, position: position, frameBytes: len(frame.data)}, w.salt)
	err := w.space.retryWithReserve(func() error { return w.writeAndSync(w.recordWriter, record, w.getFileOffset(start)) })
	if err != nil {
		return fmt.Errorf("write %q: %w", w.getPath(), err)
	}
	w.head.Store(end)
	return nil
}

func (w *writeAheadLog) writeAndSync(writer *directio.AsyncWriter, blocks []byte, offset int64) error {
	file := w.file
	err := w.watchdog.runWrite(w.getPath(), func() error { return writer.WriteDurably(file, blocks, offset) })
	if !errors.Is(err, directio.ErrNotWritten) {
		return err
	}
	if _, err := w.file.WriteAt(blocks, offset); err != nil {
		return err
	}
	return wrapSyncError(w.file.SyncData(), w.getPath())
}

// writeBlocks takes the device offline if it fails. The caller holds headerMutex, or is the recovery.
func (w *writeAheadLog) writeBlocks(blocks []byte, offset int64) error {
	if w.life.getFailure() != nil {
		return ErrOffline
	}
	if err := w.space.retryWithReserve(func() error { return w.writeAndSync(w.headerWriter, blocks, offset) }); err != nil {
		return w.life.fail(fmt.Errorf("write %q: %w", w.getPath(), err))
	}
	return nil
}

// updateHeader writes the older of the two headers, so that a torn write leaves the newer one.
func (w *writeAheadLog) updateHeader(update func(*walHeader)) error {
	w.headerMutex.Lock()
	defer w.headerMutex.Unlock()
	update(&w.header)
	w.header.generation++
	block := directio.AllocateBlocks(directio.BlockBytes)
	encodeWALHeader(block, &w.header, w.salt)
	return w.writeBlocks(block, w.getHeaderOffset(w.header.generation))
}

func (w *writeAheadLog) addLossFlag(flag uint32) error {
	return w.setDataLoss(w.lossFlags.Load() | flag)
}

// setDataLoss writes both headers, so that one damaged block does not undo it.
func (w *writeAheadLog) setDataLoss(lossFlags uint32) error {
	for i := 0; i < 2 && !w.options.ReadOnly; i++ {
		if err := w.updateHeader(func(header *walHeader) { header.lossFlags = lossFlags }); err != nil {
			return err
		}
	}
	w.lossFlags.Store(lossFlags)
	return nil
}

// createFile replaces the file with an empty one.
func (w *writeAheadLog) createFile() error {
	return w.switchFile(w.isWithIndex.Load() || w.belongsWithIndex(), walHeader{lossFlags: w.lossFlags.Load()})
}

// switchFile durably creates a file with header and no records, and continues with it.
func (w *writeAheadLog) switchFile(isWithIndex bool, header walHeader) error {
	header.fileBytes = w.selectFileBytes(isWithIndex)
	image := directio.AllocateBlocks(header.fileBytes)
	for generation, offset := range []int64{0, header.fileBytes - directio.BlockBytes} {
		header.generation = uint64(generation)
		encodeWALHeader(image[offset:], &header, w.salt)
	}
	if err := w.getLayout(isWithIndex).replaceFile(walName, image); err != nil {
		return fmt.Errorf("create the write-ahead log of size=%d: %w", header.fileBytes, err)
	}
	w.header = header
	w.isWithIndex.Store(isWithIndex)
	w.fileBytes.Store(header.fileBytes)
	return errors.Join(w.close(), w.openFile())
}

func (w *writeAheadLog) openFile() (err error) {
	path := w.getPath()
	if w.options.ReadOnly {
		w.file, err = w.fs.Open(path)
		return err
	}
	if w.file, err = w.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil && directio.Enable(w.file) {
		w.recordWriter, w.headerWriter = directio.NewAsyncWriter(), directio.NewAsyncWriter()
	}
	return err
}

// loadRecords returns the live records in the order of their writes, torn ones included. isIntact is
// false if the file is missing, has another size than it was created with, or has no valid header.
func (w *writeAheadLog) loadRecords() (records []walRecord, isIntact bool, err error) {
	if err := w.locateFile(); err != nil {
		return nil, false, err
	}
	info, err := w.fs.Stat(w.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	fileBytes := info.Size()
	w.fileBytes.Store(fileBytes)
	if fileBytes%directio.BlockBytes != 0 || fileBytes <= 2*directio.BlockBytes || fileBytes > maxWALBytes {
		return nil, false, nil
	}
	if err := w.openFile(); err != nil {
		return nil, false, err
	}
	image := directio.AllocateBlocks(fileBytes)
	if _, err = w.file.ReadAt(image, 0); isMediumError(err) {
		_, err = w.readAroundBadBlocks(w.getPath(), image, 0)
	}
	if err != nil {
		return nil, false, fmt.Errorf("read %q: %w", w.getPath(), err)
	}
	for slot := range uint64(2) {
		header, isValid := decodeWALHeader(image[w.getHeaderOffset(slot):], w.salt)
		if isValid && header.fileBytes == fileBytes && (!isIntact || header.generation > w.header.generation) {
			w.header, isIntact = header, true
		}
	}
	if !isIntact {
		return nil, false, nil
	}
	w.lossFlags.Store(w.header.lossFlags)
	w.image = image
	records = w.decodeRecords()
	slices.SortFunc(records, func(a, b walRecord) int { return cmp.Compare(a.ringOffset, b.ringOffset) })
	if len(records) > 0 {
		w.head.Store(records[len(records)-1].getRingEnd())
	}
	// The remains of earlier laps precede the synced position, unless the newer header is damaged.
	return slices.DeleteFunc(records, func(record walRecord) bool {
		return record.position.compare(w.header.synced) < 0 || record.ringOffset < w.head.Load()-w.getRingBytes()
	}), true, nil
}

// decodeRecords returns every record of image, live or not, in the order of the file.
func (w *writeAheadLog) decodeRecords() (records []walRecord) {
	ringEnd := int64(len(w.image)) - directio.BlockBytes
	for offset := int64(directio.BlockBytes); offset < ringEnd; offset += directio.BlockBytes {
		if record, isValid := decodeWALRecord(w.image[offset:ringEnd], w.salt); isValid && w.getFileOffset(record.ringOffset) == offset {
			records = append(records, record)
		}
	}
	return records
}

// fillHoles rewrites the loaded file if a sparse copy has taken blocks from it, which a commit on a full filesystem could not allocate.
// No byte changes, so a torn write is harmless. Without space, the next Open tries again.
func (w *writeAheadLog) fillHoles() error {
	info, err := w.file.Stat()
	if err != nil || getAllocatedBytes(info) >= info.Size() {
		return err
	}
	if _, err = w.file.WriteAt(w.image, 0); isResourceExhausted(err) {
		w.options.Logger.Warn("the write-ahead log has holes and its filesystem is full; free space and restart", "path", w.getPath())
	} else if err != nil {
		return fmt.Errorf("write %q: %w", w.getPath(), err)
	}
	return wrapSyncError(w.file.SyncData(), w.getPath())
}

// rewriteRecord makes a loaded record durable, which a killed process may have left in a cache.
func (w *writeAheadLog) rewriteRecord(record walRecord) error {
	return w.writeBlocks(record.blocks, w.getFileOffset(record.ringOffset))
}

// eraseRecordsFrom erases the records from end on, so that no later recovery takes them for frames of the new log.
// That includes freed ones, which would be live again once a cut has lowered the synced position.
func (w *writeAheadLog) eraseRecordsFrom(end logPosition) error {
	erased := slices.DeleteFunc(w.decodeRecords(), func(record walRecord) bool { return record.position.compare(end) < 0 })
	if len(erased) == 0 {
		return nil
	}
	for _, record := range erased {
		clear(record.blocks[:directio.BlockBytes])
	}
	first, last := w.getFileOffset(erased[0].ringOffset), w.getFileOffset(erased[len(erased)-1].ringOffset)
	return w.writeBlocks(w.image[first:last+directio.BlockBytes], first)
}

// resumeAt continues the log at end. liveRecords is the result of loadRecords.
func (w *writeAheadLog) resumeAt(liveRecords []walRecord, end logPosition) error {
	if err := w.eraseRecordsFrom(end); err != nil {
		return err
	}
	w.image = nil
	w.tail.Store(w.head.Load())
	if len(liveRecords) > 0 && liveRecords[0].position.compare(end) < 0 {
		w.tail.Store(liveRecords[0].ringOffset)
	}
	return w.updateHeader(func(header *walHeader) {
		header.durableEnd = end
		if header.synced.compare(end) > 0 {
			header.synced = end
		}
	})
}

func (w *writeAheadLog) close() error {
	w.watchdog.closeWriter(w.recordWriter)
	w.watchdog.closeWriter(w.headerWriter)
	file := w.file
	w.file, w.recordWriter, w.headerWriter = nil, nil, nil
	if file == nil {
		return nil
	}
	return file.Close()
}
