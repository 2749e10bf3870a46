package blob

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
)

// A quarantined copy has the key quarantinePrefix + Address.StorageKey, and the value quarantineFormatVersion + quarantinedCopy.
const (
	quarantinePrefix        = string(storage.PrefixJobs) + "q"
	quarantineLimit         = string(storage.PrefixJobs) + "r"
	quarantineFormatVersion = 1
)

// quarantine is the set of the storage keys of the copies that reads have found corrupt. It is in the Store, so its size has
// no limit, and it outlasts the process.
type quarantine struct {
	// isEmpty spares the lookups while the set is known to be empty.
	isEmpty atomic.Bool
	// addedCount changes under mutex.
	addedCount atomic.Int64

	mutex sync.Mutex
	// unsaved holds the latest change of each key until it is durable.
	unsaved map[string]*quarantineChange
	// repairCursor is where the next listing for repair starts.
	repairCursor []byte
	// sequences holds the addedCount at the latest addition for each of up to maxCorruptOwnerCount keys.
	sequences map[catalog.Key]int64
}

type quarantineChange struct {
	isCorrupt bool
	// isQueued is false if the Store has refused the change.
	isQueued bool
}

// isKnownCorrupt may read the index.
func (d *Device) isKnownCorrupt(key []byte) (bool, error) {
	q := &d.quarantine
	if q.isEmpty.Load() {
		return false, nil
	}
	q.mutex.Lock()
	change := q.unsaved[string(key)]
	q.mutex.Unlock()
	if change != nil {
		return change.isCorrupt, nil
	}
	value, err := d.Store.Peek(append([]byte(quarantinePrefix), key...))
	return value != nil, err
}

func (d *Device) reportCorruption(key []byte, cause error) {
	// After a failed lookup, the copy is added again.
	if isKnown, _ := d.isKnownCorrupt(key); !isKnown && d.changeQuarantine(string(key), true) {
		storage.ReportCorruption(d.Store)
		d.OnCorruptCopy(parseStorageKey(key), cause)
	}
}

// forgetCorruption follows the replacement, the verification or the removal of a copy. It reports whether that was quarantined.
func (d *Device) forgetCorruption(key []byte) bool {
	// After a failed lookup, the copy stays and is repaired again.
	isKnown, _ := d.isKnownCorrupt(key)
	return isKnown && d.changeQuarantine(string(key), false)
}

// recordIntactCopy takes a copy that has been replaced or verified out of the quarantine.
func (d *Device) recordIntactCopy(address Address) {
	if !d.quarantine.isEmpty.Load() && d.forgetCorruption(address.StorageKey()) {
		d.OnRebuiltCopy(address)
	}
}

// changeQuarantine returns false if another task has just made the same change. It does not block.
func (d *Device) changeQuarantine(key string, isCorrupt bool) bool {
	q := &d.quarantine
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if latest := q.unsaved[key]; latest != nil && latest.isCorrupt == isCorrupt {
		return false
	}
	if isCorrupt {
		if q.sequences == nil || len(q.sequences) >= maxCorruptOwnerCount {
			q.sequences = map[catalog.Key]int64{}
		}
		q.sequences[parseStorageKey([]byte(key)).Owner] = q.addedCount.Add(1)
		q.isEmpty.Store(false)
	}
	q.unsaved[key] = &quarantineChange{isCorrupt: isCorrupt}
	// One commit for each copy would exhaust the reserve of a full device. queueRefusedChanges combines them.
	_ = d.queueChangesLocked([]string{key}, false)
	return true
}

func (d *Device) queueChangesLocked(keys []string, usesReserve bool) error {
	q, batch, changes := &d.quarantine, &storage.Batch{UsesReserve: usesReserve}, make([]*quarantineChange, len(keys))
	for index, key := range keys {
		changes[index] = q.unsaved[key]
		if changes[index].isCorrupt {
			batch.Set([]byte(quarantinePrefix+key), encodeQuarantinedCopy(parseStorageKey([]byte(key))))
		} else {
			batch.Delete([]byte(quarantinePrefix + key))
		}
	}
	err := d.Store.Commit(batch, func(err error) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for index, key := range keys {
			if err == nil && q.unsaved[key] == changes[index] {
				delete(q.unsaved, key)
			}
		}
	})
	for _, change := range changes {
		change.isQueued = err == nil
	}
	return err
}

func encodeQuarantinedCopy(address Address) []byte {
	stored := quarantinedCopy{
		Partition: address.Partition, Name: Name{Owner: address.Owner, ID: address.Blob}, Extent: address.Extent, Fragment: address.Fragment,
	}
	// Marshalling into memory cannot fail.
	encoded, _ := stored.MarshalMsg([]byte{quarantineFormatVersion})
	return encoded
}

// queueRefusedChanges reports whether any change is not durable yet.
func (d *Device) queueRefusedChanges() (hasUnsaved bool, _ error) {
	q := &d.quarantine
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refused := slices.DeleteFunc(slices.Sorted(maps.Keys(q.unsaved)), func(key string) bool { return q.unsaved[key].isQueued })
	for keys := range slices.Chunk(refused, maxPageLength) {
		if err := d.queueChangesLocked(keys, true); err != nil {
			return true, err
		}
	}
	return len(q.unsaved) > 0, nil
}

// SaveQuarantine returns once all corruption that reads have found so far is durable.
func (d *Device) SaveQuarantine(runtime sched.Runtime) error {
	if hasUnsaved, err := d.queueRefusedChanges(); err != nil || !hasUnsaved {
		return err
	}
	return storage.CommitAndWait(runtime, d.Store, &storage.Batch{UsesReserve: true})
}

// MayHaveQuarantinedCopies does no I/O.
func (d *Device) MayHaveQuarantinedCopies() bool { return !d.quarantine.isEmpty.Load() }

// ListQuarantinedCopies returns, in order, up to limit corrupt copies whose storage keys are at or above cursor.
func (d *Device) ListQuarantinedCopies(cursor []byte, limit int) ([]Address, error) {
	q := &d.quarantine
	if q.isEmpty.Load() {
		return nil, nil
	}
	q.mutex.Lock()
	addedCount, unsaved := q.addedCount.Load(), maps.Clone(q.unsaved)
	q.mutex.Unlock()
	iterator, err := d.Store.NewIterator(append([]byte(quarantinePrefix), cursor...), []byte(quarantineLimit))
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	for len(keys) < limit && iterator.Next() {
		if key := iterator.Key()[len(quarantinePrefix):]; unsaved[string(key)] == nil {
			keys = append(keys, bytes.Clone(key))
		}
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(unsaved)) {
		if unsaved[key].isCorrupt && key >= string(cursor) {
			keys = append(keys, []byte(key))
		}
	}
	if len(cursor)+len(keys)+len(unsaved) == 0 {
		q.markEmpty(addedCount)
	}
	slices.SortFunc(keys, bytes.Compare)
	addresses := make([]Address, min(len(keys), limit))
	for index := range addresses {
		addresses[index] = parseStorageKey(keys[index])
	}
	return addresses, nil
}

func (q *quarantine) getSequence(owner catalog.Key) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.sequences[owner]
}

// markEmpty follows a listing that began at addedCount and has found nothing.
func (q *quarantine) markEmpty(addedCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.addedCount.Load() == addedCount {
		q.isEmpty.Store(true)
	}
}
