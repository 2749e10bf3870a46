package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// applier turns durable frames into index changes. Commits and recovery share it.
type applier struct {
	*environment
	index     *index
	segments  *segmentTable
	space     *spaceAccount
	blobFiles *blobFiles

	// The remaining fields are guarded by index.applyMutex.
	appliedState appliedState
	batch        *pebble.Batch
	stamps       stampFilter
	// iterator is opened on demand and reads the state before the current frame.
	iterator *pebble.Iterator
	// blobEntries holds the entries that the current frame has changed, nil for a deleted one.
	blobEntries      map[string][]byte
	segmentChanges   map[uint64]segmentChange
	deletedBlobFiles []uint64
	deadLocations    []location
	// key and value are scratch space.
	key, value []byte
}

// getLiveBytes returns the log bytes that relocating a blob takes. Counting the operation as well
// as the data keeps a segment of tiny relocated blobs from looking sparse again.
func getLiveBytes(key []byte, address location) int64 {
	return int64(address.size) + int64(len(key)) + maxOperationOverhead + locationBytes
}

// applyFrame makes a durable frame visible. The caller holds applyMutex.
func (a *applier) applyFrame(header *frameHeader, frame []byte) error {
	// After a failure the index may lack an earlier frame, so its applied state must not advance.
	if err := a.life.getFailure(); err != nil {
		return err
	}
	clear(a.blobEntries)
	a.deletedBlobFiles, a.deadLocations = a.deletedBlobFiles[:0], a.deadLocations[:0]
	a.batch = a.index.overlay
	if a.batch == nil {
		a.batch = a.index.database.NewBatch()
		defer a.batch.Close()
	}
	data, operations := splitFrame(frame, header)
	err := decodeOperations(operations, func(operation loggedOperation) error { return a.applyOperation(operation, data) })
	if err := errors.Join(err, a.closeIterator()); err != nil {
		return err
	}
	if err := a.writeAppliedState(header); err != nil {
		return err
	}
	if a.index.overlay == nil {
		if err := a.batch.Commit(pebble.NoSync); err != nil {
			return err
		}
	}
	a.index.cache.appliedFrameCount.Add(1)
	// Files become removable only now that no new lookup can return them.
	a.index.sequence.Store(header.sequence)
	a.space.blobFileBytes.Store(a.appliedState.blobFileBytes)
	a.segments.recordFrame(header, a.segmentChanges, a.deadLocations)
	clear(a.segmentChanges)
	a.blobFiles.queueRemovals(a.deletedBlobFiles)
	return nil
}

func (a *applier) applyOperation(operation loggedOperation, frameData []byte) error {
	switch operation.kind {
	case OperationSet:
		if isRecordKey(operation.key) {
			a.index.records.addKeyLocked(operation.key)
		}
		a.index.cache.stageValue(operation.key, operation.value)
		return a.batch.Set(operation.key, operation.value, nil)
	case OperationDelete:
		a.index.cache.stageValue(operation.key, nil)
		return a.batch.Delete(operation.key, nil)
	}
	if address := operation.location; address.isInline {
		if address.getEnd() > int64(len(frameData)) {
			return fmt.Errorf("%w: inline blob with offset=%d size=%d is outside its frame", ErrCorrupt, address.offset, address.size)
		}
		operation.inlineData, operation.location.offset = frameData[address.offset:][:address.size], 0
	}
	previous, isChanged := a.blobEntries[string(operation.key)]
	a.appliedState.maxStamp = max(a.appliedState.maxStamp, operation.stamp)
	if isNew := a.stamps.addKey(operation.key, operation.stamp); !isNew && !isChanged {
		a.key = appendBlobKey(a.key[:0], operation.key)
		err := a.space.retryWhileExhausted(func() (err error) {
			previous, err = a.lookUpPrevious(a.key, operation.kind)
			return err
		})
		if err != nil {
			return err
		}
	}
	next := computeBlobEntry(previous, operation)
	if bytes.Equal(previous, next) {
		if operation.kind == operationRelocateBlob {
			// The blob died after compaction had read it, so its copy is never live.
			a.deadLocations = append(a.deadLocations, operation.location)
		}
		return nil
	}
	if operation.kind != OperationSetBlobHeader {
		if err := errors.Join(a.countBlob(operation.key, previous, -1), a.countBlob(operation.key, next, 1)); err != nil {
			return err
		}
	}
	a.blobEntries[string(operation.key)] = next
	a.key = appendBlobKey(a.key[:0], operation.key)
	a.index.cache.stageValue(a.key, next)
	if next == nil {
		return a.batch.Delete(a.key, nil)
	}
	return a.batch.Set(a.key, next, nil)
}

// lookUpPrevious returns the entry that an operation of kind changes. A put uses the Bloom filters of the
// last level, which Pebble's Get skips, so that storing a new blob reads no data block. The keys of a removal
// ascend, so each seek continues from the previous one. Those of relocations have no order.
func (a *applier) lookUpPrevious(key []byte, kind OperationKind) (value []byte, err error) {
	if kind == operationRelocateBlob {
		return a.index.readValue(key)
	}
	if a.iterator == nil {
		if a.iterator, err = a.index.reader.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	seek := a.iterator.SeekGE
	if kind == OperationPutBlob {
		seek = a.iterator.SeekPrefixGE
	}
	if seek(key) && bytes.Equal(a.iterator.Key(), key) {
		value = bytes.Clone(a.iterator.Value())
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
func computeBlobEntry(previous []byte, operation loggedOperation) []byte {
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
	entry := appendLocation(make([]byte, 0, locationBytes+len(inlineData)+len(header)), address)
	return append(append(entry, inlineData...), header...)
}

// countBlob adds (sign 1) or removes (sign -1) the space of an entry.
func (a *applier) countBlob(key, entry []byte, sign int64) error {
	if entry == nil {
		return nil
	}
	address := decodeLocation(entry)
	if address.isInline {
		return nil
	}
	if address.isInSegment() {
		change := a.segmentChanges[address.id]
		change.liveBytes += sign * getLiveBytes(key, address)
		if sign < 0 {
			a.deadLocations = append(a.deadLocations, address)
		} else {
			change.requiredBytes = max(change.requiredBytes, address.getEnd())
		}
		a.segmentChanges[address.id] = change
		return nil
	}
	a.appliedState.blobFileBytes += sign * int64(address.size)
	a.appliedState.paddedFileBytes += sign * roundUpToBlock(int64(address.size))
	a.key = appendNumberKey(a.key[:0], blobFileKeyPrefix, address.id)
	if sign < 0 {
		a.deletedBlobFiles = append(a.deletedBlobFiles, address.id)
		return a.batch.Delete(a.key, nil)
	}
	a.appliedState.maxBlobFileID = max(a.appliedState.maxBlobFileID, address.id)
	return a.batch.Set(a.key, nil, nil)
}
