package storage

import (
	"maps"
	"slices"
	"sync"
)

// suspectSet holds the keys of the blobs in whose bytes the device itself has met damage.
type suspectSet struct {
	mutex sync.Mutex
	keys  map[string]struct{}
}

func (s *suspectSet) addKey(key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys == nil {
		s.keys = map[string]struct{}{}
	}
	s.keys[string(key)] = struct{}{}
}

// addFrame adds every blob whose bytes are in the frame with operations. One checksum covers all of them.
func (s *suspectSet) addFrame(operations []byte) error {
	return decodeOperations(operations, func(operation loggedOperation) error {
		if hasLocation(operation.kind) && !operation.location.isBlobFile {
			s.addKey(operation.key)
		}
		return nil
	})
}

// TakeSuspectBlobs returns, once each, the keys of the blobs in a frame whose checksum failed in Open, and of those that
// compaction could not read. The caller must verify them. It does no I/O.
func TakeSuspectBlobs(store Store) []string {
	device, isDevice := store.(*Device)
	if !isDevice {
		return nil
	}
	device.suspects.mutex.Lock()
	defer device.suspects.mutex.Unlock()
	keys := slices.Sorted(maps.Keys(device.suspects.keys))
	device.suspects.keys = nil
	return keys
}
