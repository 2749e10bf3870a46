package storage

import "github.com/cockroachdb/pebble/v2"

// bufferSet is the changes that Pebble's tables may lack. It is replaced as a whole.
type bufferSet struct {
	active *writeBuffer
	// flushing is nil unless a flush is in progress.
	flushing *writeBuffer
}

// bufferViews has the newer view first.
type bufferViews [2]bufferView

func (s *bufferSet) getViews() bufferViews {
	return bufferViews{s.active.getView(), s.flushing.getView()}
}

func (v *bufferViews) findEntry(key []byte, hash uint32) (entry bufferEntry, isFound bool) {
	for index := 0; index < len(v) && !isFound; index++ {
		entry, isFound = v[index].findEntry(key, hash)
	}
	return entry, isFound
}

// findInMemory returns a value that must not be changed, and nil for a key that is known to be absent.
func (i *index) findInMemory(views *bufferViews, key []byte, hash uint32) (value []byte, isFound bool) {
	if entry, isFound := views.findEntry(key, hash); isFound {
		return entry.value, true
	}
	return i.cache.findValue(key, hash)
}

// lookUpCached is lookUp without the tables.
func (i *index) lookUpCached(key []byte, hash uint32) (value []byte, isCached bool) {
	views := i.buffers.Load().getViews()
	return i.findInMemory(&views, key, hash)
}

// lookUp returns the value of a non-empty index key, which must not be changed, or nil if there is none.
func (i *index) lookUp(key []byte, fillsCache bool) ([]byte, error) {
	hash := hashKey(key)
	if value, isCached := i.lookUpCached(key, hash); isCached {
		return value, nil
	}
	flushCount := i.cache.flushCount.Load()
	value, err := i.readTables(key)
	if err == nil && fillsCache {
		i.cache.addValue(key, hash, value, flushCount)
	}
	return value, err
}

// evictKey drops key from the cache, and keeps the next flush from adding it.
func (i *index) evictKey(key []byte) {
	hash := hashKey(key)
	i.buffers.Load().active.evicted.addHash(hash)
	i.cache.removeValue(key, hash)
}

// readTables returns a copy of the value that Pebble has for key, or nil if there is none.
func (i *index) readTables(key []byte) ([]byte, error) {
	// The copy keeps the key of the caller on its stack.
	value, closer, err := i.database.Get(append([]byte(nil), key...))
	if err == pebble.ErrNotFound { //nolint:errorlint // Pebble never wraps it, and misses are a hot path.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = append([]byte(nil), value...)
	return value, closer.Close()
}

func (i *index) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := i.newIterator(lower, upper)
	if err != nil {
		return err
	}
	for iterator.Next() && visit(iterator.Key(), iterator.Value()) {
	}
	return iterator.Close()
}
