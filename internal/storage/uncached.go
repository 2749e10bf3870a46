package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// A read waits for up to persistTimeout until a recent blob has reached its segment or table.
	persistTimeout      = 10 * time.Second
	persistPollInterval = 2 * time.Millisecond
	// maxOpenTableCount bounds the tables that one uncachedView keeps open.
	maxOpenTableCount = 32
	// tableListLifetime lets a series of reads share one list of the tables, whose cost grows with the index.
	tableListLifetime = 100 * time.Millisecond
)

// errNotPersisted means that no segment or table has the bytes of a blob yet.
var errNotPersisted = errors.New("the blob has not reached its segment or table")

// WithoutCaches is WithPriority for reads that serve as evidence: ReadBlob of the view takes the bytes from the disk, and not from
// the page cache or the memory of the device. It may block, and is not safe for concurrent use. release ends the use of view.
func WithoutCaches(store Store, priority Priority) (view Store, release func()) {
	store = WithPriority(store, priority)
	prioritized, isDevice := store.(*deviceView)
	// A read-only device cannot persist the frames that Open has replayed.
	if !isDevice || prioritized.options.ReadOnly {
		return store, func() {}
	}
	uncached := &uncachedView{deviceView: prioritized, tables: map[string]*openTable{}}
	return uncached, func() { uncached.closeTables(); uncached.run.release() }
}

type uncachedView struct {
	*deviceView
	// tables holds, by path, the tables of earlier reads, so that adjacent inline blobs share the read of a block.
	tables map[string]*openTable
	// levels is the list of the tables at listedAt.
	levels   [][]pebble.SSTableInfo
	listedAt time.Time
	// confirmedEnd is the position up to which confirmLog has read the log. isLogUnreadable means that it has failed there.
	confirmedEnd    logPosition
	isLogUnreadable bool
	run             uncachedRun
}

type openTable struct {
	reader   *sstable.Reader
	iterator sstable.Iterator
}

func (v *uncachedView) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	if !v.life.beginUse() {
		return nil, 0, ErrOffline
	}
	defer v.life.endUse()
	var data, previous []byte
	indexKey := appendBlobKey(nil, key)
	for deadline := time.Now().Add(persistTimeout); time.Now().Before(deadline); {
		entry, err := v.index.lookUp(indexKey, false)
		if err != nil {
			return nil, 0, v.index.handleError(err)
		}
		if entry == nil {
			return nil, 0, ErrBlobNotFound
		}
		address, _, header := splitBlobEntry(entry)
		if previous == nil && allocate != nil {
			data = allocate(int(address.size))
		}
		err = v.readEntry(indexKey, entry, offset, data)
		if errors.Is(err, errNotPersisted) && v.space.isWriteWaiting() && v.confirmLog() {
			err = nil
		}
		// The blob may have been relocated, replaced or deleted since the lookup.
		mayHaveMoved := errors.Is(err, fs.ErrNotExist) && !bytes.Equal(entry, previous)
		if !mayHaveMoved && !errors.Is(err, errNotPersisted) {
			return header, int(address.size), err
		}
		if !mayHaveMoved && !v.life.sleep(persistPollInterval) {
			return nil, 0, ErrOffline
		}
		previous = entry
	}
	return nil, 0, fmt.Errorf("%w: key=%x timeout=%v: %w", ErrOverloaded, key, persistTimeout, errNotPersisted)
}

// readEntry fills data from offset of the blob that entry describes. With errNotPersisted it has filled data from memory,
// and has requested the missing write.
func (v *uncachedView) readEntry(indexKey, entry []byte, offset int, data []byte) error {
	address, inlineData, _ := splitBlobEntry(entry)
	switch {
	case len(data) == 0:
		return nil
	case offset < 0 || offset > int(address.size)-len(data):
		return fmt.Errorf("read blob: offset=%d length=%d is outside size=%d", offset, len(data), address.size)
	case address.isInline:
		copy(data, inlineData[offset:])
		return v.confirmIndexEntry(indexKey, entry)
	case address.isInSegment():
		if pending, memory := v.segmentFiles.acquirePending(logPosition{segmentID: address.id, offset: int64(address.offset)}); memory != nil {
			copy(data, pending[offset:])
			memory.Release()
			notify(v.log.writeBehindSignal)
			return errNotPersisted
		}
	}
	err := v.readFile(address, offset, data)
	if err == nil {
		err = v.confirmLocation(indexKey[len(blobKeyPrefix):], address)
	}
	if err != nil {
		return wrapBlobReadError(indexKey[len(blobKeyPrefix):], err)
	}
	return nil
}

func (v *uncachedView) readFile(address location, offset int, data []byte) error {
	if contents := v.readWithRun(address); contents != nil {
		copy(data, contents[offset:])
		return nil
	}
	file, err := v.openUncached(v.paths.getFilePath(address.fileName), v.priority)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, int64(address.offset)+int64(offset))
	return err
}

// confirmIndexEntry reads the block for key of every table that a lookup would read, and requires one of them to hold entry.
func (v *uncachedView) confirmIndexEntry(key, entry []byte) error {
	tables, err := v.findTables(key)
	if err != nil {
		return v.index.handleError(err)
	}
	isStored := false
	for _, info := range tables {
		value, err := v.readTableValue(v.index.getTablePath(info), key)
		// Pebble may have compacted the table away since it was listed.
		if ignoreMissing(err) != nil {
			return v.index.handleError(fmt.Errorf("read %q: %w", v.index.getTablePath(info), err))
		}
		isStored = isStored || bytes.Equal(value, entry)
	}
	if isStored {
		return nil
	}
	v.listedAt = time.Time{}
	v.flusher.isRequested.Store(true)
	notify(v.segments.flushSignal)
	return errNotPersisted
}

// findTables returns the tables whose bounds include key.
func (v *uncachedView) findTables(key []byte) (found []pebble.SSTableInfo, err error) {
	if time.Since(v.listedAt) > tableListLifetime {
		if v.levels, err = v.index.database.SSTables(); err != nil {
			return nil, err
		}
		v.listedAt = time.Now()
	}
	for level, tables := range v.levels {
		// Below level 0, the tables are disjoint and ascending.
		if level > 0 {
			first, _ := slices.BinarySearchFunc(tables, key, func(table pebble.SSTableInfo, key []byte) int {
				return bytes.Compare(table.Largest.UserKey, key)
			})
			tables = tables[first:min(first+1, len(tables))]
		}
		for index := range tables {
			if bytes.Compare(tables[index].Smallest.UserKey, key) <= 0 && bytes.Compare(key, tables[index].Largest.UserKey) <= 0 {
				found = append(found, tables[index])
			}
		}
	}
	return found, nil
}

// readTableValue returns nil if the table lacks key. The result is valid until the next call.
func (v *uncachedView) readTableValue(path string, key []byte) ([]byte, error) {
	if v.tables[path] == nil {
		if err := v.addTable(path); err != nil {
			return nil, err
		}
	}
	iterator := v.tables[path].iterator
	found := iterator.SeekGE(key, 0)
	if found == nil || !bytes.Equal(found.K.UserKey, key) {
		return nil, iterator.Error()
	}
	value, _, err := found.Value(nil)
	return value, err
}

func (v *uncachedView) addTable(path string) error {
	if len(v.tables) == maxOpenTableCount {
		v.closeTables()
	}
	file, err := v.openUncached(path, v.priority)
	if err != nil {
		return err
	}
	reader, err := v.index.newTableReader(file)
	if err != nil {
		return err
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return errors.Join(err, reader.Close())
	}
	v.tables[path] = &openTable{reader: reader, iterator: iterator}
	return nil
}

func (v *uncachedView) closeTables() {
	for _, table := range v.tables {
		_ = errors.Join(table.iterator.Close(), table.reader.Close()) // Each read has reported its own error.
	}
	clear(v.tables)
}
