package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"ringstore/internal/storage/directio"
)

// applier turns durable frames into index changes. Commits and recovery share it.
type applier struct {
	*environment
	index      *index
	segments   *segmentTable
	space      *spaceAccount
	blobFiles  *blobFiles
	containers *containerTable

	// The remaining fields are guarded by index.applyMutex.
	appliedState appliedState
	stamps       stampFilter
	// appliedHeader is the encoded header of the last applied frame, unless an earlier release has applied that.
	appliedHeader [frameHeaderBytes]byte
	// changedSegments holds the segments whose state differs from that of the last flush.
	changedSegments map[uint64]struct{}
	// views includes the entries of the current frame. iterator is opened on demand, and so is not older than the tables below views.
	views            bufferViews
	iterator         *pebble.Iterator
	segmentChanges   []segmentChange
	deletedBlobFiles []uint64
	hasAddedBlobFile bool
	deadLocations    []location
	containerChanges []containerChange
	// key and entry are scratch space.
	key, entry []byte
}

// getLiveBytes returns the log bytes that relocating a blob takes. Counting the operation as well
// as the data keeps a segment of tiny relocated blobs from looking sparse again.
func getLiveBytes(key []byte, address location) int64 {
	return int64(address.size) + int64(len(key)) + int64(address.loggedHeaderBytes) + maxOperationOverhead + locationBytes
}

// applyFrame makes a durable frame visible. The caller holds applyMutex.
func (a *applier) applyFrame(header *frameHeader, frame []byte) error {
	// After a failure the index may lack an earlier frame, so its applied state must not advance.
	if err := a.life.getFailure(); err != nil {
		return err
	}
	a.segmentChanges, a.deletedBlobFiles, a.deadLocations = a.segmentChanges[:0], a.deletedBlobFiles[:0], a.deadLocations[:0]
	a.containerChanges, a.hasAddedBlobFile = a.containerChanges[:0], false
	buffers := a.index.buffers.Load()
	a.views = bufferViews{{buffer: buffers.active, end: allEntries}, buffers.flushing.getView()}
	data, operations := splitFrame(frame, header)
	err := decodeOperations(operations, func(operation loggedOperation) error { return a.applyOperation(operation, data) })
	a.watchdog.resumeReads()
	a.views = bufferViews{}
	if err := errors.Join(err, a.closeIterator()); err != nil {
		return err
	}
	buffers.active.publishEntries()
	a.appliedState.position, a.appliedState.checksum = header.position, header.checksum
	a.appliedHeader = [frameHeaderBytes]byte(frame)
	for _, change := range a.segmentChanges {
		a.changedSegments[change.segmentID] = struct{}{}
	}
	// Files become removable only now that no new lookup can return them.
	a.index.sequence.Store(header.sequence)
	a.space.blobFileBytes.Store(a.appliedState.blobFileBytes)
	a.segments.recordFrame(header, a.segmentChanges, a.deadLocations)
	a.containers.recordFrame(a.containerChanges)
	a.blobFiles.queueRemovals(a.deletedBlobFiles)
	if a.hasAddedBlobFile {
		a.blobFiles.hasNewFiles.Store(true)
		notify(a.blobFiles.commitSignal)
	}
	if a.index.isBufferAbove(1) {
		notify(a.segments.flushSignal)
	}
	return nil
}

func (a *applier) addEntry(key, value []byte, isDeleted bool) {
	a.views[0].buffer.addEntry(key, value, isDeleted)
}

func (a *applier) applyOperation(operation loggedOperation, frameData []byte) error {
	switch operation.kind {
	case OperationSet:
		a.addEntry(operation.key, operation.value, false)
		return nil
	case OperationDelete:
		a.addEntry(operation.key, nil, true)
		return nil
	}
	if address := operation.location; address.isInline {
		if address.getEnd() > int64(len(frameData)) {
			return fmt.Errorf("%w: inline blob with offset=%d size=%d is outside its frame", ErrCorrupt, address.offset, address.size)
		}
		operation.inlineData, operation.location.offset = frameData[address.offset:][:address.size], 0
	}
	var previous []byte
	a.key = appendBlobKey(a.key[:0], operation.key)
	a.appliedState.maxStamp = max(a.appliedState.maxStamp, operation.stamp)
	if isNew := a.stamps.addKey(operation.key, operation.stamp); !isNew {
		err := a.space.retryWhileExhausted(func() (err error) {
			if previous, err = a.lookUpPrevious(a.key, operation.kind); err != nil {
				// The wait for a file descriptor has no bound, and a paused read may hold one.
				a.watchdog.resumeReads()
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	next := a.computeBlobEntry(previous, operation)
	if bytes.Equal(previous, next) {
		// A relocated blob has died since it was read, so its copy is never live.
		if operation.location.isContainer {
			a.containerChanges = append(a.containerChanges, containerChange{address: operation.location})
		} else if operation.kind == operationRelocateBlob {
			a.deadLocations = append(a.deadLocations, operation.location)
		}
		return nil
	}
	if operation.kind != OperationSetBlobHeader {
		a.countBlob(operation.key, previous, -1)
		a.countBlob(operation.key, next, 1)
	} else {
		// Nearly every new header moves its blob to the trash.
		a.index.evictKey(a.key)
	}
	a.addEntry(a.key, next, next == nil)
	return nil
}

// lookUpPrevious returns the entry that an operation of kind changes, which is valid until the next call. A put uses
// the Bloom filters of the last level, which Pebble's Get skips, so that storing a new blob reads no data block. The
// keys of a removal ascend, so each seek continues from the previous one. Those of relocations have no order.
func (a *applier) lookUpPrevious(key []byte, kind OperationKind) (value []byte, err error) {
	if value, isFound := a.index.findInMemory(&a.views, key, hashKey(key)); isFound {
		return value, nil
	}
	a.watchdog.pauseReadsDuringBacklog()
	if kind == operationRelocateBlob {
		return a.index.readTables(key)
	}
	if a.iterator == nil {
		if a.iterator, err = a.index.database.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	seek := a.iterator.SeekGE
	if kind == OperationPutBlob {
		seek = a.iterator.SeekPrefixGE
	}
	if seek(key) && bytes.Equal(a.iterator.Key(), key) {
		value = a.iterator.Value()
	}
	if err := a.iterator.Error(); err != nil {
		return nil, errors.Join(err, a.closeIterator())
	}
	return value, nil
}

func (a *applier) closeIterator() error {
	iterator := a.iterator
	if iterator == nil {
		return nil
	}
	a.iterator = nil
	return iterator.Close()
}

// splitBlobEntry parses an index entry: a location, the bytes of an inline blob, and the header.
func splitBlobEntry(entry []byte) (address location, inlineData, header []byte) {
	address, header = decodeLocation(entry), entry[locationBytes:]
	if address.isInline {
		return address, header[:address.size], header[address.size:]
	}
	return address, nil, header
}

// computeBlobEntry returns the entry of a blob after operation. nil stands for no blob.
func (a *applier) computeBlobEntry(previous []byte, operation loggedOperation) []byte {
	address, inlineData, header := operation.location, operation.inlineData, operation.value
	switch {
	case operation.kind == OperationPutBlob:
	case operation.kind == OperationDeleteBlob || previous == nil:
		return nil
	case operation.kind == OperationSetBlobHeader:
		address, inlineData, _ = splitBlobEntry(previous)
	case bytes.HasPrefix(previous, operation.value):
		_, _, header = splitBlobEntry(previous)
	default:
		// The blob was replaced after compaction read it. Locations are never reused.
		return previous
	}
	a.entry = appendBlobEntry(a.entry[:0], address, inlineData, header)
	return a.entry
}

// countBlob adds (sign 1) or removes (sign -1) the space of an entry.
func (a *applier) countBlob(key, entry []byte, sign int64) {
	if entry == nil {
		return
	}
	address := decodeLocation(entry)
	if address.isInline {
		return
	}
	if address.isContainer {
		a.containerChanges = append(a.containerChanges, containerChange{address: address, sign: sign})
		a.addEntry(makeContainerRecordKey(address), entry[:max(sign, 0)*locationBytes], sign < 0)
		return
	}
	if address.isInSegment() {
		if last := len(a.segmentChanges) - 1; last < 0 || a.segmentChanges[last].segmentID != address.id {
			a.segmentChanges = append(a.segmentChanges, segmentChange{segmentID: address.id})
		}
		change := &a.segmentChanges[len(a.segmentChanges)-1]
		change.liveBytes += sign * getLiveBytes(key, address)
		if sign < 0 {
			a.deadLocations = append(a.deadLocations, address)
		} else {
			change.requiredBytes = max(change.requiredBytes, address.getEnd())
		}
		return
	}
	a.appliedState.blobFileBytes += sign * int64(address.size)
	a.appliedState.paddedFileBytes += sign * directio.RoundUpToBlock(int64(address.size))
	if sign < 0 {
		a.deletedBlobFiles = append(a.deletedBlobFiles, address.id)
	} else {
		a.appliedState.maxBlobFileID, a.hasAddedBlobFile = max(a.appliedState.maxBlobFileID, address.id), true
	}
	a.addEntry(makeNumberKey(blobFileKeyPrefix, address.id), nil, sign < 0)
}
