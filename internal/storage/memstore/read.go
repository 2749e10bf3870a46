package memstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"ringstore/internal/storage"
)

// LookupCounts counts the point lookups that would read the index of an uncached storage.Device.
type LookupCounts struct{ RecordCount, BlobCount int }

// CountLookups returns the lookups since the Store was opened.
func (s *Store) CountLookups() LookupCounts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lookups
}

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	value, err := s.Peek(key)
	return bytes.Clone(value), err
}

// PeekCached implements storage.Store. It treats three of four keys as uncached, which change with each commit, so that
// callers take both paths. The bytes of keys and values have no effect, because some are not reproducible.
func (s *Store) PeekCached(key []byte) (value []byte, isCached bool, err error) {
	value, err = s.findValue(key, false)
	if err != nil || (uint64(len(key))+s.Status().Sequence)%4 != 0 {
		return nil, false, err
	}
	return value, true, nil
}

// Peek implements storage.Store.
func (s *Store) Peek(key []byte) ([]byte, error) {
	return s.findValue(key, len(key) > 0 && key[0] == storage.PrefixRecord)
}

func (s *Store) findValue(key []byte, isRecordLookup bool) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRecordLookup {
		s.lookups.RecordCount++
	}
	if err := s.checkOnlineLocked(); err != nil {
		return nil, err
	}
	value, _ := s.state.values.Get(string(key))
	return slices.Clip(value), nil
}

// IsOnline implements storage.Store.
func (s *Store) IsOnline() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkOnlineLocked() == nil
}

// ScanBlobs implements storage.Store.
func (s *Store) ScanBlobs(ranges []storage.KeyRange, visit func(key, header []byte, size int) bool) error {
	s.mutex.Lock()
	blobs, err := s.state.blobs.Copy(), s.checkOnlineLocked()
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	for index, continues := 0, true; index < len(ranges) && continues; index++ {
		blobs.Ascend(string(ranges[index].Lower), func(key string, stored blob) bool {
			if !isBelow(key, ranges[index].Upper) {
				return false
			}
			continues = visit([]byte(key), stored.header, len(stored.data))
			return continues
		})
	}
	return nil
}

// EvictBlob implements storage.Store.
func (*Store) EvictBlob([]byte) {}

// ReadBlob implements storage.Store.
func (s *Store) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	s.mutex.Lock()
	s.lookups.BlobCount++
	stored, found := s.state.blobs.Get(string(key))
	err := s.checkOnlineLocked()
	s.mutex.Unlock()
	if err != nil {
		return nil, 0, err
	}
	if !found {
		return nil, 0, storage.ErrBlobNotFound
	}
	size := len(stored.data)
	if allocate != nil {
		if data := allocate(size); len(data) > 0 {
			if offset < 0 || offset+len(data) > size {
				return nil, 0, fmt.Errorf("read blob: offset=%d length=%d is outside size=%d", offset, len(data), size)
			}
			copy(data, stored.data[offset:])
		}
	}
	return bytes.Clone(stored.header), size, nil
}

// NewIterator implements storage.Store.
func (s *Store) NewIterator(lower, upper []byte) (storage.Iterator, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkOnlineLocked(); err != nil {
		return nil, err
	}
	return &iterator{cursor: s.state.values.Copy().Iter(), lower: string(lower), upper: bytes.Clone(upper)}, nil
}

// isBelow reports whether key is below the exclusive bound upper, where nil is unbounded.
func isBelow(key string, upper []byte) bool { return upper == nil || key < string(upper) }

type iterator struct {
	cursor       btree.MapIter[string, []byte]
	lower        string
	upper        []byte
	isPositioned bool
}

func (i *iterator) checkBounds(isValid bool) bool {
	i.isPositioned = true
	return isValid && i.cursor.Key() >= i.lower && isBelow(i.cursor.Key(), i.upper)
}

func (i *iterator) SeekGE(key []byte) bool {
	return i.checkBounds(i.cursor.Seek(max(string(key), i.lower)))
}

func (i *iterator) Last() bool {
	if i.upper != nil && i.cursor.Seek(string(i.upper)) {
		return i.checkBounds(i.cursor.Prev())
	}
	return i.checkBounds(i.cursor.Last())
}

func (i *iterator) Next() bool {
	if !i.isPositioned {
		return i.SeekGE(nil)
	}
	return i.checkBounds(i.cursor.Next())
}

func (i *iterator) Key() []byte   { return []byte(i.cursor.Key()) }
func (i *iterator) Value() []byte { return i.cursor.Value() }
func (i *iterator) Close() error  { return nil }
