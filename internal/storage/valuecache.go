package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	cacheSlotBytes    = 512
	minCacheSlotCount = 128
)

// cacheSlot holds one key and its value, which is empty for an absent key. It has no pointers, so
// the garbage collector does not scan the cache.
type cacheSlot struct {
	mutex sync.Mutex
	// frameNumber is the last frame that changed any key that hashes to this slot.
	frameNumber          uint64
	keyBytes, valueBytes uint16
	data                 [cacheSlotBytes - 20]byte
}

func (s *cacheSlot) hasKey(key []byte) bool { return bytes.Equal(s.data[:s.keyBytes], key) }

// valueCache is a direct-mapped cache of index lookups that grows with its misses.
//
// Invariant: the keys of a frame are evicted before the index applies it, and a lookup that began
// before the index had applied it cannot fill their slots. Frames therefore stay atomic.
type valueCache struct {
	// slots has a length that is a power of two. It is replaced only under commitQueue.applyMutex.
	slots             atomic.Pointer[[]cacheSlot]
	appliedFrameCount atomic.Uint64
	missCount         atomic.Int64
}

func (c *valueCache) resetSlots(slotCount int) {
	slots := make([]cacheSlot, slotCount)
	c.slots.Store(&slots)
	c.missCount.Store(0)
}

func (c *valueCache) lockSlot(key []byte) *cacheSlot {
	slots := *c.slots.Load()
	slot := &slots[xxh3.Hash(key)&uint64(len(slots)-1)]
	slot.mutex.Lock()
	return slot
}

// evictKey is called for each key of the frame that the index is about to apply.
func (c *valueCache) evictKey(key []byte) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	slot.frameNumber = c.appliedFrameCount.Load() + 1
	if slot.hasKey(key) {
		slot.keyBytes = 0
	}
}

// lookUpCached returns a copy of the value of a non-empty index key, or nil if there is none.
func (d *Device) lookUpCached(key []byte) ([]byte, error) {
	c := &d.index.cache
	slot := c.lockSlot(key)
	if slot.hasKey(key) {
		defer slot.mutex.Unlock()
		return append([]byte(nil), slot.data[slot.keyBytes:][:slot.valueBytes]...), nil
	}
	slot.mutex.Unlock()

	appliedFrameCount := c.appliedFrameCount.Load()
	value, err := d.index.readValue(key)
	if err != nil || len(key)+len(value) > len(slot.data) {
		return value, d.handleIndexError(err)
	}
	slot.mutex.Lock()
	if slot.frameNumber <= appliedFrameCount {
		slot.keyBytes, slot.valueBytes = uint16(copy(slot.data[:], key)), uint16(copy(slot.data[len(key):], value))
	}
	slot.mutex.Unlock()
	d.recordCacheMiss()
	return value, nil
}

func (d *Device) recordCacheMiss() {
	c := &d.index.cache
	nextSlotCount := 2 * int64(len(*c.slots.Load()))
	if nextSlotCount*cacheSlotBytes <= d.options.CacheBytes && c.missCount.Add(1) > 2*nextSlotCount && d.queue.applyMutex.TryLock() {
		defer d.queue.applyMutex.Unlock()
		c.resetSlots(int(nextSlotCount))
	}
}
