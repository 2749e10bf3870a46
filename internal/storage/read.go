package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ringstore/internal/base/buffer"
)

var keyPool = sync.Pool{New: func() any { return new([]byte) }}

// Get implements Store.
func (d *Device) Get(key []byte) ([]byte, error) {
	if !d.life.beginUse() {
		return nil, ErrOffline
	}
	defer d.life.endUse()
	if !isClientKey(key) {
		return nil, nil
	}
	if isRecordKey(key) {
		return d.index.lookUpRecord(key)
	}
	return d.index.lookUpCached(key)
}

type deviceIterator struct {
	*pebble.Iterator
	index *index
}

var firstClientKey = []byte{1}

// NewIterator implements Store. A nil upper is unbounded.
func (d *Device) NewIterator(lower, upper []byte) (Iterator, error) {
	if !isClientKey(lower) {
		lower = firstClientKey
	}
	if upper != nil && string(upper) < string(lower) {
		upper = lower
	}
	iterator, err := d.openIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	return iterator, nil
}

func (d *Device) openIterator(lower, upper []byte) (*deviceIterator, error) {
	if !d.life.beginUse() {
		return nil, ErrOffline
	}
	iterator, err := d.index.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		d.life.endUse()
		return nil, d.index.handleError(err)
	}
	return &deviceIterator{Iterator: iterator, index: d.index}, nil
}

// Close may be called again, and then does nothing.
func (i *deviceIterator) Close() error {
	iterator := i.Iterator
	if iterator == nil {
		return nil
	}
	i.Iterator = nil
	defer i.index.life.endUse()
	if err := i.index.handleError(iterator.Close()); err != nil || i.index.life.getFailure() == nil {
		return err
	}
	// A seek clears the error of the previous move, but corruption has also stopped the device.
	return ErrOffline
}

// ScanBlobs implements Store. All ranges share one iterator, and adjacent ones need no seek.
func (d *Device) ScanBlobs(ranges []KeyRange, visit func(key, header []byte, size int) bool) error {
	iterator, err := d.openIterator([]byte(blobKeyPrefix), makeBlobLimit(ranges))
	if err != nil {
		return err
	}
	visitBlobs(iterator.Iterator, ranges, visit)
	return iterator.Close()
}

func makeBlobLimit(ranges []KeyRange) []byte {
	if len(ranges) == 0 || ranges[len(ranges)-1].Upper == nil {
		return []byte(blobKeyLimit)
	}
	return appendBlobKey(nil, ranges[len(ranges)-1].Upper)
}

// visitBlobs never moves an exhausted iterator, so Close reports the error that has exhausted it.
func visitBlobs(iterator *pebble.Iterator, ranges []KeyRange, visit func(key, header []byte, size int) bool) {
	var lower []byte
	for index, keys := range ranges {
		lower = appendBlobKey(lower[:0], keys.Lower)
		if index == 0 || string(iterator.Key()) < string(lower) {
			iterator.SeekGE(lower)
		}
		for ; iterator.Valid(); iterator.Next() {
			key := iterator.Key()[len(blobKeyPrefix):]
			if keys.Upper != nil && string(key) >= string(keys.Upper) {
				break
			}
			entry, err := iterator.ValueAndErr()
			if err != nil {
				return
			}
			if address, _, header := splitBlobEntry(entry); !visit(key, header, int(address.size)) {
				return
			}
		}
		if !iterator.Valid() {
			return
		}
	}
}

// lookUpBlob returns a copy of the index entry of a blob, or nil if there is none.
func (d *Device) lookUpBlob(key []byte) ([]byte, error) {
	indexKey := keyPool.Get().(*[]byte)
	defer keyPool.Put(indexKey)
	*indexKey = appendBlobKey((*indexKey)[:0], key)
	return d.index.lookUpCached(*indexKey)
}

// ReadBlob implements Store. It calls allocate at most once.
func (d *Device) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	return d.readBlob(key, offset, allocate, PriorityClient)
}

func (d *Device) readBlob(key []byte, offset int, allocate func(size int) []byte, priority Priority) ([]byte, int, error) {
	if !d.life.beginUse() {
		return nil, 0, ErrOffline
	}
	defer d.life.endUse()
	var missing location
	for {
		entry, err := d.lookUpBlob(key)
		if err != nil {
			return nil, 0, err
		}
		if entry == nil {
			return nil, 0, ErrBlobNotFound
		}
		address, inlineData, header := splitBlobEntry(entry)
		size := int(address.size)
		if allocate == nil {
			return header, size, nil
		}
		// inMemory starts with the bytes of an inline blob, or of one in a pending frame.
		inMemory := inlineData
		if address.isInSegment() {
			var memory *buffer.Buffer
			inMemory, memory = d.segmentFiles.acquirePending(logPosition{segmentID: address.id, offset: int64(address.offset)})
			defer memory.Release()
		}
		var handle *fileHandle
		if !address.isInline && inMemory == nil {
			handle, err = d.handles.acquire(address.fileName)
			if errors.Is(err, fs.ErrNotExist) && address != missing {
				// The blob may have been relocated, replaced or deleted since the lookup.
				missing = address
				continue
			}
			if err != nil {
				return nil, 0, wrapBlobReadError(key, err)
			}
			defer handle.release()
		}
		switch data := allocate(size); {
		case len(data) == 0:
		case offset < 0 || offset > size-len(data):
			return nil, 0, fmt.Errorf("read blob: offset=%d length=%d is outside size=%d", offset, len(data), size)
		case handle == nil:
			copy(data, inMemory[offset:size])
		default:
			if err := handle.readAt(data, int64(address.offset)+int64(offset), priority); err != nil {
				return nil, 0, wrapBlobReadError(key, err)
			}
		}
		return header, size, nil
	}
}

func wrapBlobReadError(key []byte, err error) error {
	kind := ErrBlobUnreadable
	if isResourceExhausted(err) {
		kind = ErrOverloaded
	}
	return fmt.Errorf("%w: key=%x: %w", kind, key, err)
}
