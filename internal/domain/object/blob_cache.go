package object

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/lru"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
)

const (
	blobCacheCapacity = 16 << 20
	// recentMissCount is about the number of entries that fit.
	recentMissCount = 1024
)

// blobCache holds small blobs by object key, so that a GET can tell the replicas which blob it already has. An entry
// is used only if the record names its blob ID, and so is never invalidated.
type blobCache struct {
	initialization sync.Once
	entries        *lru.Cache[catalog.Key, *cachedBlob]
	recentMisses   lru.MissFilter
}

type cachedBlob struct {
	id   blob.ID
	data []byte
}

// findBlob returns the cached blob of some version of key, or nil.
func (c *blobCache) findBlob(key catalog.Key) *cachedBlob {
	c.initialization.Do(func() {
		c.entries, c.recentMisses = lru.New[catalog.Key, *cachedBlob](blobCacheCapacity, nil), make(lru.MissFilter, recentMissCount)
	})
	entry, _ := c.entries.Find(key)
	return entry
}

// recordMiss follows findBlob, and reports a verified blob that the cache lacked. It does not retain data. A blob is
// admitted at its second recent miss, so a key that is overwritten between the reads of this gateway costs no copy.
func (c *blobCache) recordMiss(key catalog.Key, id blob.ID, data []byte) {
	if c.recentMisses.RecordMiss(xxh3.Hash(id[:])) {
		c.entries.Add(key, &cachedBlob{id: id, data: bytes.Clone(data)}, len(key)+len(data)+lru.EntryOverhead)
	}
}
