package object

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
)

const (
	// maxSmallBlobSize is the limit of a blob that is always read whole, and may be cached.
	maxSmallBlobSize   = 256 << 10
	blobCacheCapacity  = 16 << 20
	blobCacheSlotCount = 8192
)

// blobCache holds small blobs. It is direct-mapped by object key, so that a GET can tell the
// replicas which blob it already has. An entry is used only if the record names its blob ID, and so
// is never invalidated.
//
// A key is admitted at its second consecutive miss in a slot, so a scan allocates nothing and evicts
// nothing. Its later versions are admitted at their first read.
type blobCache struct {
	slots         [blobCacheSlotCount]blobCacheSlot
	size          atomic.Int64
	evictionIndex atomic.Uint32
}

type blobCacheSlot struct {
	entry atomic.Pointer[cachedBlob]
	// candidate is the hash of the last key that missed.
	candidate atomic.Uint64
}

type cachedBlob struct {
	key  catalog.Key
	id   blob.ID
	data []byte
}

func (b *cachedBlob) getSize() int64 {
	if b == nil {
		return 0
	}
	return int64(len(b.key) + len(b.data) + lru.EntryOverhead)
}

func (c *blobCache) selectSlot(key catalog.Key) (slot *blobCacheSlot, hash uint64) {
	hash = xxh3.HashString(string(key))
	return &c.slots[hash%blobCacheSlotCount], hash
}

// findBlob returns the cached blob of some version of key, or nil.
func (c *blobCache) findBlob(key catalog.Key) *cachedBlob {
	slot, _ := c.selectSlot(key)
	if entry := slot.entry.Load(); entry != nil && entry.key == key {
		return entry
	}
	return nil
}

// recordMiss reports a verified blob that the cache lacked. It does not retain data.
func (c *blobCache) recordMiss(key catalog.Key, id blob.ID, data []byte) {
	slot, hash := c.selectSlot(key)
	if slot.candidate.Swap(hash) != hash && c.findBlob(key) == nil {
		return
	}
	c.replaceEntry(slot, &cachedBlob{key, id, bytes.Clone(data)})
	for count := 0; count < blobCacheSlotCount && c.size.Load() > blobCacheCapacity; count++ {
		c.replaceEntry(&c.slots[c.evictionIndex.Add(1)%blobCacheSlotCount], nil)
	}
}

func (c *blobCache) replaceEntry(slot *blobCacheSlot, entry *cachedBlob) {
	c.size.Add(entry.getSize() - slot.entry.Swap(entry).getSize())
}
