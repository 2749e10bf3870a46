package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"ringstore/internal/base/buffer"
)

// A lookup of a key of up to stackKeyBytes allocates nothing.
const stackKeyBytes = 256

// Get implements Store.
func (d *Device) Get(key []byte) ([]byte, error) {
	value, err := d.Peek(key)
	return append([]byte(nil), value...), err
}

// Peek implements Store.
func (d *Device) Peek(key []byte) ([]byte, error) {
	if value, isCached, err := d.PeekCached(key); isCached || err != nil {
		return value, err
	}
	if err := d.watchdog.admitRead(); err != nil {
		return nil, err
	}
	if !d.life.beginUse() {
		return nil, ErrOffline
	}
	defer d.life.endUse()
	value, err := d.index.lookUp(key, true)
	return value, d.index.handleError(err)
}

// PeekCached implements Store.
func (d *Device) PeekCached(key []byte) (value []byte, isCached bool, err error) {
	if d.life.isStopped() {
		return nil, false, ErrOffline
	}
	if !isClientKey(key) {
		return nil, true, nil
	}
	value, isCached = d.index.lookUpCached(key, hashKey(key))
	return value, isCached, nil
}

// IsOnline implements Store.
func (d *Device) IsOnline() bool { return !d.life.isStopped() }

type deviceIterator struct {
	*indexIterator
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
	if err := d.watchdog.admitRead(); err != nil {
		return nil, err
	}
	if !d.life.beginUse() {
		return nil, ErrOffline
	}
	iterator, err := d.index.newIterator(lower, upper)
	if err != nil {
		d.life.endUse()
		return nil, d.index.handleError(err)
	}
	return &deviceIterator{indexIterator: iterator, index: d.index}, nil
}

// Close may be called again, and then does nothing.
func (i *deviceIterator) Close() error {
	iterator := i.indexIterator
	if iterator == nil {
		return nil
	}
	i.indexIterator = nil
	defer i.index.life.endUse()
	if err := i.index.handleError(iterator.Close()); err != nil || i.index.life.getFailure() == nil {
		return err
	}
	return ErrOffline
}

// ScanBlobs implements Store. All ranges share one iterator, and adjacent ones need no seek.
func (d *Device) ScanBlobs(ranges []KeyRange, visit func(key, header []byte, size int) bool) error {
	// Reading flushCount before the snapshot makes addValue reject an entry that a later flush may have replaced.
	flushCount := d.index.cache.flushCount.Load()
	iterator, err := d.openIterator([]byte(blobKeyPrefix), makeBlobLimit(ranges))
	if err != nil {
		return err
	}
	visitBlobEntries(iterator.indexIterator, ranges, func(keys *KeyRange, key, entry []byte) bool {
		if keys.FillsCache {
			d.index.cache.addValue(iterator.Key(), hashKey(iterator.Key()), entry, flushCount)
		}
		address, _, header := splitBlobEntry(entry)
		return visit(key, header, int(address.size))
	})
	return iterator.Close()
}

func makeBlobLimit(ranges []KeyRange) []byte {
	if len(ranges) == 0 || ranges[len(ranges)-1].Upper == nil {
		return []byte(blobKeyLimit)
	}
	return appendBlobKey(nil, ranges[len(ranges)-1].Upper)
}

func visitBlobEntries(iterator *indexIterator, ranges []KeyRange, visit func(keys *KeyRange, key, entry []byte) bool) {
	var lower []byte
	isValid := true
	for index := 0; index < len(ranges) && isValid; index++ {
		keys := &ranges[index]
		lower = appendBlobKey(lower[:0], keys.Lower)
		if index == 0 || string(iterator.Key()) < string(lower) {
			isValid = iterator.SeekGE(lower)
		}
		for ; isValid; isValid = iterator.Next() {
			key := iterator.Key()[len(blobKeyPrefix):]
			if keys.Upper != nil && string(key) >= string(keys.Upper) {
				break
			}
			if !visit(keys, key, iterator.Value()) {
				return
			}
		}
	}
}

// ReadBlob implements Store. It calls allocate at most once.
func (d *Device) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	return d.readBlob(key, nil, offset, allocate, Request{})
}

// EvictBlob implements Store.
func (d *Device) EvictBlob(key []byte) {
	d.index.evictKey(appendBlobKey(make([]byte, 0, stackKeyBytes), key))
}

// readBlob first tries knownEntry, unless it is nil.
func (d *Device) readBlob(key, knownEntry []byte, offset int, allocate func(size int) []byte, request Request) ([]byte, int, error) {
	if err := d.watchdog.admitRead(); err != nil {
		return nil, 0, err
	}
	if !d.life.beginUse() {
		return nil, 0, ErrOffline
	}
	defer d.life.endUse()
	source, err := d.openBlob(key, knownEntry, allocate != nil, request.Priority)
	if err != nil {
		return nil, 0, err
	}
	defer source.release()
	size := int(source.address.size)
	var data []byte
	if allocate != nil {
		data = allocate(size)
	}
	switch {
	case len(data) == 0:
	case offset < 0 || offset > size-len(data):
		return nil, 0, fmt.Errorf("read blob: offset=%d length=%d is outside size=%d", offset, len(data), size)
	case source.handle == nil:
		copy(data, source.inMemory[offset:size])
	default:
		if request.IsSequential {
			request.run = d.findRun(source.address)
		}
		if err := source.handle.readForRequest(data, int64(source.address.offset)+int64(offset), request); err != nil {
			return nil, 0, wrapBlobReadError(key, err)
		}
		if err := d.confirmLocation(key, source.address); errors.Is(err, errBlobMoved) {
			return d.repeatRead(key, offset, data, size, request)
		} else if err != nil {
			return nil, 0, err
		}
	}
	return source.header, size, nil
}

// blobSource keeps the bytes of a blob readable until release.
type blobSource struct {
	address location
	header  []byte
	// inMemory starts with the bytes of an inline blob, or of one in a pending frame. Otherwise handle has them.
	inMemory []byte
	memory   *buffer.Buffer
	handle   *fileHandle
}

func (s *blobSource) release() {
	s.memory.Release()
	if s.handle != nil {
		s.handle.release()
	}
}

func (d *Device) openBlob(key, entry []byte, needsBytes bool, priority Priority) (source blobSource, err error) {
	indexKey := appendBlobKey(make([]byte, 0, stackKeyBytes), key)
	for missing := (location{}); ; missing, entry = source.address, nil {
		// An earlier entry may name a record that has become a hole.
		if entry == nil || decodeLocation(entry).isContainer {
			entry, err = d.index.lookUp(indexKey, priority == PriorityClient)
		}
		if err != nil {
			return source, d.index.handleError(err)
		}
		if entry == nil {
			return source, ErrBlobNotFound
		}
		source.address, source.inMemory, source.header = splitBlobEntry(entry)
		address := source.address
		if needsBytes && address.isInSegment() {
			source.inMemory, source.memory = d.segmentFiles.acquirePending(logPosition{segmentID: address.id, offset: int64(address.offset)})
		}
		if !needsBytes || address.isInline || source.memory != nil {
			return source, nil
		}
		source.handle, err = d.handles.acquire(address.fileName)
		if err == nil {
			return source, nil
		}
		// The blob may have been relocated, replaced or deleted since the lookup.
		if !errors.Is(err, fs.ErrNotExist) || address == missing {
			return source, wrapBlobReadError(key, err)
		}
	}
}

func wrapBlobReadError(key []byte, err error) error {
	if errors.Is(err, ErrOffline) || errors.Is(err, errReadCancelled) {
		return err
	}
	kind := ErrBlobUnreadable
	if isResourceExhausted(err) {
		kind = ErrOverloaded
	}
	return fmt.Errorf("%w: key=%x: %w", kind, key, err)
}
