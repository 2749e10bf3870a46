package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// meanCacheSlotBytes relates the number of slots to Options.CacheBytes.
	meanCacheSlotBytes = 256
	minCacheSlotCount  = 128
	maxCacheEntryBytes = 32 << 10
)

// cacheSlot holds one key followed by its value, which is empty for an absent key.
type cacheSlot struct {
	mutex sync.Mutex
	// frameNumber is the last frame that changed any key that hashes to this slot.
	frameNumber uint64
	// visibleFrom is the frame that the index must have applied before the entry may be read.
	visibleFrom uint64
	keyBytes    int
	entry       []byte
}

func (s *cacheSlot) hasKey(key []byte) bool { return bytes.Equal(s.entry[:s.keyBytes], key) }

// cacheTable is one generation of slots.
type cacheTable struct {
	// slots has a length that is a power of two.
	slots []cacheSlot
	// freeBytes is the capacity that the entries may still allocate.
	freeBytes atomic.Int64
}

// valueCache is a direct-mapped, write-through cache of index lookups that grows with its misses.
//
// Invariant: the cached keys of a frame are hidden from before the index applies it until after, and a
// lookup that began before the index had applied it cannot fill their slots. Frames therefore stay atomic.
type valueCache struct {
	// table is replaced only under index.applyMutex.
	table             atomic.Pointer[cacheTable]
	appliedFrameCount atomic.Uint64
	missCount         atomic.Int64
}

func (c *valueCache) resetSlots(slotCount int, capacityBytes int64) {
	table := &cacheTable{slots: make([]cacheSlot, slotCount)}
	table.freeBytes.Store(capacityBytes)
	c.table.Store(table)
	c.missCount.Store(0)
}

func (t *cacheTable) lockSlot(key []byte) *cacheSlot {
	slot := &t.slots[xxh3.Hash(key)&uint64(len(t.slots)-1)]
	slot.mutex.Lock()
	return slot
}

// fillSlot empties slot, which the caller has locked, if the entry does not fit.
func (t *cacheTable) fillSlot(slot *cacheSlot, key, value []byte, visibleFrom uint64) {
	if size, capacity := len(key)+len(value), cap(slot.entry); size > capacity || size < capacity/2 {
		slot.keyBytes, slot.entry = 0, nil
		if t.freeBytes.Add(int64(capacity)) < int64(size) || size > maxCacheEntryBytes {
			return
		}
		slot.entry = make([]byte, 0, size+size/8)
		t.freeBytes.Add(-int64(cap(slot.entry)))
	}
	slot.keyBytes, slot.visibleFrom = len(key), visibleFrom
	slot.entry = append(append(slot.entry[:0], key...), value...)
}

// stageValue is called for each key of the frame that the index is about to apply. value is nil for a deletion.
func (c *valueCache) stageValue(key, value []byte) {
	table := c.table.Load()
	slot := table.lockSlot(key)
	defer slot.mutex.Unlock()
	slot.frameNumber = c.appliedFrameCount.Load() + 1
	if slot.hasKey(key) {
		table.fillSlot(slot, key, value, slot.frameNumber)
	}
}

// lookUpCached returns a copy of the value of a non-empty index key, or nil if there is none.
func (i *index) lookUpCached(key []byte) ([]byte, error) {
	c := &i.cache
	table := c.table.Load()
	slot := table.lockSlot(key)
	appliedFrameCount := c.appliedFrameCount.Load()
	if slot.hasKey(key) && slot.visibleFrom <= appliedFrameCount {
		defer slot.mutex.Unlock()
		return append([]byte(nil), slot.entry[slot.keyBytes:]...), nil
	}
	slot.mutex.Unlock()

	value, err := i.readValue(key)
	if err != nil || len(key)+len(value) > maxCacheEntryBytes {
		return value, i.handleError(err)
	}
	slot.mutex.Lock()
	if slot.frameNumber <= appliedFrameCount {
		table.fillSlot(slot, key, value, 0)
	}
	slot.mutex.Unlock()
	i.recordCacheMiss()
	return value, nil
}

func (i *index) recordCacheMiss() {
	c := &i.cache
	nextSlotCount := 2 * int64(len(c.table.Load().slots))
	if nextSlotCount*meanCacheSlotBytes <= i.options.CacheBytes && c.missCount.Add(1) > nextSlotCount/8 && i.applyMutex.TryLock() {
		defer i.applyMutex.Unlock()
		c.resetSlots(int(nextSlotCount), i.options.CacheBytes)
	}
}
