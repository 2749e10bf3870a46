package storage

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type container struct {
	// liveBytes is the size of the records that the index names. A file below requiredBytes may have lost one of them.
	liveBytes, requiredBytes int64
	// pinCount counts the lane that appends to the container and its prepared records. Once it is zero, liveBytes never rises.
	pinCount int
	// deadRanges holds the records that await their hole.
	deadRanges []byteRange
	// needsSweep means that the file may have dead bytes outside of deadRanges.
	needsSweep bool
}

// containerChange adds a record to the index (sign 1), removes one (sign -1), or discards a prepared one (sign 0).
type containerChange struct {
	address location
	sign    int64
}

// containerTable tracks which records of the containers are live, prepared or dead.
type containerTable struct {
	*environment
	space   *spaceAccount
	index   *index
	handles *handleCache
	// reclaimSignal wakes runReclamation.
	reclaimSignal chan struct{}
	// holeSequenceMutex orders the writes of the hole sequence. It is taken before index.applyMutex.
	holeSequenceMutex sync.Mutex
	// storedMaxID is the durable value at maxContainerIDOffset.
	storedMaxID atomic.Uint64

	mutex      sync.Mutex
	containers map[uint64]*container
	maxID      uint64
	// expiries holds the records that are not applied yet. The time is zero while a record is being written or committed.
	expiries map[location]time.Time
	// unflushedIDs holds the containers whose state differs from that of the last flush.
	unflushedIDs map[uint64]struct{}
}

func newContainerTable(d *Device) *containerTable {
	return &containerTable{
		environment: d.environment, space: d.space, index: d.index, handles: d.handles, reclaimSignal: make(chan struct{}, 1),
		containers: map[uint64]*container{}, expiries: map[location]time.Time{}, unflushedIDs: map[uint64]struct{}{},
	}
}

// load precedes the replay of the log.
func (t *containerTable) load() error {
	containerIDs, err := t.paths.listIDs(t.paths.getPath(containerDirectoryName), "")
	if ignoreMissing(err) != nil {
		return err
	}
	maxID, err := t.index.readTables([]byte(maxContainerIDKey))
	if err != nil {
		return err
	}
	// The value may exist only in a cache, so it does not count as storedMaxID.
	removedID := t.readHoleField(maxContainerIDOffset, 0)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxID = removedID
	if maxID != nil {
		t.maxID = max(removedID, byteOrder.Uint64(maxID))
	}
	for _, containerID := range containerIDs {
		t.getContainerLocked(containerID)
	}
	return t.index.scan([]byte(containerKeyPrefix), []byte(containerKeyLimit), func(key, value []byte) bool {
		entry := t.getContainerLocked(byteOrder.Uint64(key[len(containerKeyPrefix):]))
		entry.liveBytes, entry.requiredBytes = int64(byteOrder.Uint64(value)), int64(byteOrder.Uint64(value[8:]))
		t.space.containerBytes.Add(entry.liveBytes)
		return true
	})
}

// getContainerLocked adds the container if it is unknown.
func (t *containerTable) getContainerLocked(containerID uint64) *container {
	if t.containers[containerID] == nil {
		t.containers[containerID], t.maxID = &container{needsSweep: true}, max(t.maxID, containerID)
	}
	return t.containers[containerID]
}

// writeStates adds the changed states to the buffer of a flush. The caller holds applyMutex.
func (t *containerTable) writeStates(buffer *writeBuffer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.unflushedIDs) > 0 {
		buffer.addEntry([]byte(maxContainerIDKey), byteOrder.AppendUint64(nil, t.maxID), false)
	}
	for containerID := range t.unflushedIDs {
		var value []byte
		if entry := t.containers[containerID]; entry != nil && entry.liveBytes != 0 {
			value = byteOrder.AppendUint64(byteOrder.AppendUint64(nil, uint64(entry.liveBytes)), uint64(entry.requiredBytes))
		}
		buffer.addEntry(makeNumberKey(containerKeyPrefix, containerID), value, value == nil)
	}
	clear(t.unflushedIDs)
}

// listIDs returns the IDs of all containers in ascending order.
func (t *containerTable) listIDs() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.containers))
}

// getState returns a copy of the state of a container, or the zero value if there is none.
func (t *containerTable) getState(containerID uint64) container {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.containers[containerID]; entry != nil {
		return *entry
	}
	return container{}
}

// scanRecords visits the live blobs of a container from minOffset, in physical order, until visit returns false.
func (t *containerTable) scanRecords(containerID uint64, minOffset uint32, visit func(address location) bool) error {
	lower := makeContainerRecordKey(location{fileName: makeContainerName(containerID), offset: minOffset})
	return t.index.scan(lower, makeNumberKey(containerRecordKeyPrefix, containerID+1), func(_, value []byte) bool {
		return visit(decodeLocation(value))
	})
}

// addContainer returns a new ID, whose container is pinned until unpinContainer.
func (t *containerTable) addContainer() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getContainerLocked(t.maxID+1).pinCount++
	return t.maxID
}

func (t *containerTable) unpinContainer(containerID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.containers[containerID].pinCount--
	notify(t.reclaimSignal)
}

// addPrepared registers a record before it is written. Its lane pins its container.
func (t *containerTable) addPrepared(address location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expiries[address] = time.Time{}
	t.containers[address.id].pinCount++
}

func (t *containerTable) setExpiry(address location, expiry time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expiries[address] = expiry
	notify(t.reclaimSignal)
}

// claimRecords keeps the records of operations from expiring, all or none. Their space stays reserved until the index counts it.
func (t *containerTable) claimRecords(operations []Operation) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var addresses []location
	for i := range operations {
		if address := operations[i].getPreparedAddress(); address != nil && address.isContainer {
			if t.expiries[*address].IsZero() || slices.Contains(addresses, *address) {
				return fmt.Errorf("%w: container_id=%d offset=%d", ErrBlobExpired, address.id, address.offset)
			}
			addresses = append(addresses, *address)
		}
	}
	for _, address := range addresses {
		t.expiries[address] = time.Time{}
	}
	return nil
}

// recordFrame accounts for a frame that is visible, so that no new lookup returns one of its dead records.
func (t *containerTable) recordFrame(changes []containerChange) {
	if len(changes) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, change := range changes {
		entry, record := t.getContainerLocked(change.address.id), change.address.getRecordRange()
		entry.liveBytes += change.sign * record.getSize()
		t.space.containerBytes.Add(change.sign * record.getSize())
		t.unflushedIDs[change.address.id] = struct{}{}
		if change.sign > 0 {
			entry.requiredBytes = max(entry.requiredBytes, change.address.getEnd())
		} else {
			entry.deadRanges = append(entry.deadRanges, record)
		}
		if _, isPrepared := t.expiries[change.address]; isPrepared {
			delete(t.expiries, change.address)
			entry.pinCount--
		}
	}
	notify(t.reclaimSignal)
}
