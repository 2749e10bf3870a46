package storage

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"ringstore/internal/base/buffer"
	"ringstore/internal/storage/directio"
)

const (
	// maxScannedEntryCount bounds the index entries that one page of keyPhase visits.
	maxScannedEntryCount = 1 << 16
	// A gap between two records of more than maxAuditGapBytes takes longer to read than a seek, and ends the page.
	maxAuditGapBytes = 1 << 20
	// lastFrameBytes are read beyond a page, so that its last frame rarely needs a second read.
	lastFrameBytes   = 256 << 10
	diskRequestBytes = 512 << 10
)

// errPageUnreadable means that the frames or labels of a page do not name its blobs, so that the index must.
var errPageUnreadable = errors.New("the page is damaged or unreadable")

// physicalOrderReader lists the inline blobs and blob files in key order, then the containers, and then the segments up to the
// end of the log. A blob moves only forward in that order, so the pass misses none. The index decides which blobs are live.
type physicalOrderReader struct {
	*uncachedView
	window fileWindow
}

// fileWindow holds bytes from the disk that were completely written before they were read.
type fileWindow struct {
	name   fileName
	start  int64
	data   []byte
	memory *buffer.Buffer
}

func (w *fileWindow) getEnd() int64 { return w.start + int64(len(w.data)) }

// fileCursor is a cursor of containerPhase or segmentPhase.
type fileCursor struct {
	Phase  byte
	FileID uint64
	Offset int64
	// LastContainerID was the highest at the start of containerPhase. Without it, uploads could prolong the phase forever.
	LastContainerID uint64
}

func (c fileCursor) encode() []byte {
	encoded, _ := binary.Append(nil, byteOrder, c) // The fields have fixed sizes.
	return encoded
}

func (c fileCursor) skipFile() fileCursor {
	c.FileID, c.Offset = c.FileID+1, 0
	return c
}

// seekFile advances c to the first of the ascending fileIDs that does not precede it, and reports whether there is one.
func (c *fileCursor) seekFile(fileIDs []uint64) bool {
	index, isFound := slices.BinarySearch(fileIDs, c.FileID)
	if !isFound && index < len(fileIDs) {
		c.FileID, c.Offset = fileIDs[index], 0
	}
	return index < len(fileIDs)
}

func (r *physicalOrderReader) ReadPage(encoded []byte) (AuditPage, error) {
	if !r.life.beginUse() {
		return AuditPage{}, ErrOffline
	}
	defer r.life.endUse()
	var cursor fileCursor
	switch _, err := binary.Decode(encoded, byteOrder, &cursor); {
	case err != nil || cursor.Phase == keyPhase:
		return r.readKeyPage(encoded)
	case cursor.Phase == containerPhase:
		return r.readContainerPage(cursor)
	}
	return r.readSegmentPage(cursor)
}

func (r *physicalOrderReader) readKeyPage(cursor []byte) (page AuditPage, _ error) {
	iterator, err := r.openIterator([]byte(blobKeyPrefix), []byte(blobKeyLimit))
	if err != nil {
		return page, err
	}
	entryCount := 0
	visitBlobEntries(iterator.indexIterator, makeKeyPhaseRanges(cursor), func(_ *KeyRange, key, entry []byte) bool {
		entryCount++
		if page.isFull() || entryCount > maxScannedEntryCount {
			page.NextCursor = append([]byte{keyPhase}, key...)
		} else if address, _, header := splitBlobEntry(entry); address.isInline || address.isBlobFile {
			page.addBlob(key, header, int(address.size))
		}
		return page.NextCursor == nil
	})
	if page.NextCursor == nil {
		page.NextCursor = fileCursor{Phase: containerPhase, LastContainerID: slices.Max(append(r.containers.listIDs(), 0))}.encode()
	}
	return page, iterator.Close()
}

func (r *physicalOrderReader) readContainerPage(cursor fileCursor) (AuditPage, error) {
	if !cursor.seekFile(r.containers.listIDs()) || cursor.FileID > cursor.LastContainerID {
		return AuditPage{NextCursor: fileCursor{Phase: segmentPhase}.encode()}, nil
	}
	var records []location
	next, span := cursor.skipFile(), byteRange{}
	err := r.containers.scanRecords(cursor.FileID, uint32(cursor.Offset), func(address location) bool {
		record := address.getRecordRange()
		if records == nil {
			span = record
		} else if span.getSize() >= auditPageBytes || record.start-span.end > maxAuditGapBytes {
			next.FileID, next.Offset = cursor.FileID, record.start
			return false
		}
		records, span.end = append(records, address), record.end
		return true
	})
	page := AuditPage{NextCursor: next.encode(), IsPrefetched: true}
	if err != nil || records == nil {
		return page, r.index.handleError(err)
	}
	err = r.loadWindow(records[0].fileName, span, span.end)
	for i := 0; i < len(records) && err == nil; i++ {
		start := records[i].getRecordRange().start
		err = errPageUnreadable
		if put, isLabel := decodeRecordLabel(r.window.data[start-r.window.start:], r.salt, cursor.FileID, start); isLabel {
			err = r.addLiveBlob(&page, put.key, records[i])
		}
	}
	if errors.Is(err, errPageUnreadable) {
		return r.listIndexedBlobs(records[0].fileName, cursor.Offset, cursor.skipFile().encode())
	}
	return page, err
}

func (r *physicalOrderReader) readSegmentPage(cursor fileCursor) (AuditPage, error) {
	logEnd := r.segmentFiles.getEnd().position
	if !cursor.seekFile(slices.Sorted(slices.Values(r.segments.listSegmentsAfter(0)))) {
		return AuditPage{}, nil
	}
	state := r.segments.getSegment(cursor.FileID)
	page, limit := AuditPage{NextCursor: cursor.skipFile().encode(), IsPrefetched: true}, state.fileBytes
	if cursor.FileID >= logEnd.segmentID {
		page.NextCursor = nil
	}
	if state.liveBytes == 0 || cursor.Offset >= limit {
		return page, nil
	}
	position, end := logPosition{segmentID: cursor.FileID, offset: cursor.Offset}, min(cursor.Offset+auditPageBytes, limit)
	err := r.waitUntilSynced(logPosition{segmentID: cursor.FileID, offset: limit - 1})
	if err == nil {
		err = r.loadWindow(fileName{id: cursor.FileID}, byteRange{start: cursor.Offset, end: min(end+lastFrameBytes, limit)}, limit)
	}
	for err == nil && position.offset < end {
		position.offset, err = r.addFrameBlobs(&page, position, limit)
	}
	if errors.Is(err, errPageUnreadable) {
		return r.listIndexedBlobs(fileName{id: cursor.FileID}, cursor.Offset, page.NextCursor)
	}
	if position.offset < limit {
		cursor.Offset = position.offset
		page.NextCursor = cursor.encode()
	}
	return page, err
}

// waitUntilSynced returns once the segment's file holds the byte at position.
func (r *physicalOrderReader) waitUntilSynced(position logPosition) error {
	for deadline := time.Now().Add(persistTimeout); ; {
		_, memory := r.segmentFiles.acquirePending(position)
		if memory == nil {
			return nil
		}
		memory.Release()
		notify(r.log.writeBehindSignal)
		if r.space.isWriteWaiting() || time.Now().After(deadline) || !r.life.sleep(r.options.tuning.maintenanceInterval) {
			return errPageUnreadable
		}
	}
}

// addFrameBlobs extends the window over the frame at position, and returns the offset after that frame.
func (r *physicalOrderReader) addFrameBlobs(page *AuditPage, position logPosition, limit int64) (end int64, _ error) {
	if err := r.loadWindow(r.window.name, byteRange{start: r.window.start, end: position.offset + frameHeaderBytes}, limit); err != nil {
		return 0, err
	}
	header, err := decodeFrameHeader(r.window.data[position.offset-r.window.start:], r.salt, position)
	if err != nil {
		return 0, errPageUnreadable
	}
	end = position.offset + header.getSize()
	if err := r.loadWindow(r.window.name, byteRange{start: r.window.start, end: end}, limit); err != nil {
		return 0, err
	}
	_, operations := splitFrame(r.window.data[position.offset-r.window.start:end-r.window.start], &header)
	if xxh3.Hash(operations) != header.operationChecksum {
		return 0, errPageUnreadable
	}
	return end, decodeOperations(operations, func(operation loggedOperation) error {
		if !hasLocation(operation.kind) || !operation.location.isInSegment() {
			return nil
		}
		return r.addLiveBlob(page, operation.key, operation.location)
	})
}

func (r *physicalOrderReader) addLiveBlob(page *AuditPage, key []byte, address location) error {
	entry, err := r.index.lookUp(appendBlobKey(nil, key), false)
	if entry != nil && decodeLocation(entry) == address {
		page.addBlob(key, entry[locationBytes:], int(address.size))
	}
	return r.index.handleError(err)
}

// listIndexedBlobs finds the blobs of a damaged file from minOffset by scanning the whole blob space. Each is then read by itself.
func (r *physicalOrderReader) listIndexedBlobs(name fileName, minOffset int64, nextCursor []byte) (AuditPage, error) {
	page := AuditPage{NextCursor: nextCursor}
	err := r.index.scan([]byte(blobKeyPrefix), []byte(blobKeyLimit), func(key, entry []byte) bool {
		if address, _, header := splitBlobEntry(entry); address.fileName == name && int64(address.offset) >= minOffset {
			page.addBlob(key[len(blobKeyPrefix):], header, int(address.size))
		}
		return !r.life.isStopped()
	})
	if r.life.isStopped() {
		return page, ErrOffline
	}
	return page, r.index.handleError(err)
}

// loadWindow makes the window cover span of a file that is complete up to limit. It reads only the blocks after those that the
// window holds, so that successive reads are sequential.
func (r *physicalOrderReader) loadWindow(name fileName, span byteRange, limit int64) error {
	old, start := r.window, span.start&^(directio.BlockBytes-1)
	var kept []byte
	if old.name == name && old.start <= start && start < old.getEnd() {
		kept = old.data[start-old.start:]
	}
	if start+int64(len(kept)) >= span.end {
		return nil
	}
	if span.end > limit {
		return errPageUnreadable
	}
	file, err := r.openUncached(r.paths.getFilePath(name), r.priority)
	if isResourceExhausted(err) {
		return errors.Join(ErrOverloaded, err)
	} else if err != nil {
		return errPageUnreadable
	}
	defer file.Close()
	file.File = sequentialFile{file.File}
	memory := buffer.Get(int(min(directio.RoundUpToBlock(span.end), limit) - start))
	if _, err := file.ReadAt(memory.Data[copy(memory.Data, kept):], start+int64(len(kept))); err != nil {
		memory.Release()
		return errPageUnreadable
	}
	old.memory.Release()
	r.window = fileWindow{name: name, start: start, data: memory.Data, memory: memory}
	return nil
}

// sequentialFile has one disk request in progress at a time. Those of a larger read can arrive out of order, and delay the clients.
type sequentialFile struct{ vfs.File }

func (f sequentialFile) ReadAt(data []byte, offset int64) (totalBytes int, _ error) {
	for piece := range slices.Chunk(data, diskRequestBytes) {
		readBytes, err := f.File.ReadAt(piece, offset+int64(totalBytes))
		totalBytes += readBytes
		if err != nil {
			return totalBytes, err
		}
	}
	return totalBytes, nil
}

// ReadBlob takes the bytes from the window if that holds them. Locations are never reused, so they belong to the entry.
func (r *physicalOrderReader) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	if !r.life.beginUse() {
		return nil, 0, ErrOffline
	}
	defer r.life.endUse()
	source, err := r.openBlob(key, nil, false, r.priority)
	address, window := source.address, &r.window
	if err != nil || allocate == nil || offset != 0 || address.isInline || address.fileName != window.name ||
		int64(address.offset) < window.start || address.getEnd() > window.getEnd() {
		return r.uncachedView.ReadBlob(key, offset, allocate)
	}
	copy(allocate(int(address.size)), window.data[int64(address.offset)-window.start:][:address.size])
	return source.header, int(address.size), nil
}
