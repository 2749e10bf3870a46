package storage

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"ringstore/internal/storage/directio"
)

// suspectsName is the file that holds the suspects of a replay, as a JSON array of keys in base64, until they are acknowledged.
const suspectsName = "suspects.json"

// suspectSet holds the keys of the blobs in whose bytes the device itself has met damage.
type suspectSet struct {
	mutex sync.Mutex
	keys  map[string]struct{}
	// hasFile means that suspectsName may exist. Only Open sets it.
	hasFile bool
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
		if hasLocation(operation.kind) && (operation.location.isInSegment() || operation.location.isInline) {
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

// AcknowledgeSuspectBlobs keeps the next Open from repeating the suspects of this one. Call it once their verdicts are durable.
func AcknowledgeSuspectBlobs(store Store) error {
	device, isDevice := store.(*Device)
	if !isDevice || !device.suspects.hasFile {
		return nil
	}
	return ignoreMissing(device.fs.Remove(device.paths.getPath(suspectsName)))
}

// preserveSuspects adds the unacknowledged suspects of earlier replays, and stores all of them. It precedes the first flush
// of the index, after which their frames are not replayed again. A device opens despite a failure, as on a full filesystem.
func (d *Device) preserveSuspects() {
	hasNewSuspects := len(d.suspects.keys) > 0
	err := ignoreMissing(d.loadSuspects())
	if hasNewSuspects {
		err = errors.Join(err, d.saveSuspects())
	}
	if err != nil {
		d.options.Logger.Warn("could not preserve the keys of corrupt blobs", "path", d.paths.getPath(suspectsName), "error", err)
	}
}

func (d *Device) loadSuspects() error {
	file, err := d.fs.Open(d.paths.getPath(suspectsName))
	if err != nil {
		return err
	}
	defer file.Close()
	d.suspects.hasFile = true
	var keys [][]byte
	if err := json.NewDecoder(file).Decode(&keys); err != nil {
		return err
	}
	for _, key := range keys {
		d.suspects.addKey(key)
	}
	return nil
}

func (d *Device) saveSuspects() error {
	var keys [][]byte
	for key := range d.suspects.keys {
		keys = append(keys, []byte(key))
	}
	encoded, err := json.Marshal(keys)
	if err != nil {
		return err
	}
	// replaceFile would use direct I/O for whole blocks, and encoded is not aligned.
	if len(encoded)%directio.BlockBytes == 0 {
		encoded = append(encoded, '\n')
	}
	d.suspects.hasFile = true
	return d.paths.replaceFile(suspectsName, encoded)
}
