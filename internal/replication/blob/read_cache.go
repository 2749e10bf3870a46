package blob

import (
	"math"
	"sync"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/lru"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// DefaultReadCacheBytes is the default capacity of a gateway's read cache.
const DefaultReadCacheBytes = 256 << 20

const (
	// chunkBlockCount is the length of a chunk: a whole fragment, or a quarter of a replica.
	chunkBlockCount = maxHotSpanSize / blockSize
	// A chunk is admitted from minAdmissionCount reads. To displace a chunk with N reads it needs
	// admissionFactor*(N+minAdmissionCount), so scans and uniform reads cause few evictions.
	minAdmissionCount = 2
	admissionFactor   = 2
	// All read counts are halved after agingReadCount reads for each chunk of the capacity.
	agingReadCount = 64
	// countersPerRead keeps hash collisions within one aging period rare.
	countersPerRead = 4
)

// chunkID identifies the blocks of a copy from index*chunkBlockCount.
type chunkID struct {
	CopyID
	index uint8
}

// readCache holds the verified contents of frequently read chunks. Blobs are immutable, so no entry is
// ever invalidated. It is safe for concurrent use.
type readCache struct {
	capacity int

	mutex sync.Mutex
	// entries holds one reference to the Owner of each payload.
	entries *lru.Cache[chunkID, rpc.Payload]
	// readCounts is indexed by the hash of a chunkID. The first read allocates it.
	readCounts []uint16
	statistics CacheStatistics
}

// CacheStatistics describes the read cache of a Client. The counts are in chunks of up to 1 MiB.
type CacheStatistics struct {
	HitCount, MissCount, Size int
}

// EnableReadCache lets ReadRange keep up to capacity bytes of large blobs in memory. It may be called
// before the first read.
func (c *Client) EnableReadCache(capacity int) {
	cache := &c.cache
	cache.capacity = capacity
	cache.entries = lru.New[chunkID](capacity, func(contents rpc.Payload) { contents.Owner.Release() })
}

// CacheStatistics returns the current state of the read cache.
func (c *Client) CacheStatistics() CacheStatistics {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	return c.cache.statistics
}

// acceptsBlob excludes small blobs, which travel with the probes of their records and have another cache.
func (c *readCache) acceptsBlob(ref Ref) bool {
	return c.capacity > 0 && ref.ContentSize() > quorum.MinLargeSize
}

func (c *readCache) selectCounterLocked(id chunkID) *uint16 {
	if c.readCounts == nil {
		c.readCounts = make([]uint16, divideRoundingUp(c.capacity, maxHotSpanSize)*agingReadCount*countersPerRead)
	}
	seed := uint64(id.Extent)<<16 | uint64(id.Fragment)<<8 | uint64(id.index)
	return &c.readCounts[xxh3.HashSeed(id.Blob[:], seed)%uint64(len(c.readCounts))]
}

// findChunk counts a read. The caller releases the contents of a hit. After a miss, isAdmitted asks the
// caller to fetch the whole chunk and pass it to addChunk. That costs amplification times as much as the read, and
// so needs as many times more reads.
func (c *readCache) findChunk(id chunkID, amplification int) (contents rpc.Payload, isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readCount := c.countReadLocked(id)
	if cached, found := c.entries.Find(id); found {
		c.statistics.HitCount++
		cached.Owner.Retain()
		return cached, false
	}
	c.statistics.MissCount++
	return contents, readCount >= amplification*minAdmissionCount && c.canAdmitLocked(readCount)
}

func (c *readCache) countReadLocked(id chunkID) int {
	counter := c.selectCounterLocked(id)
	if (c.statistics.HitCount+c.statistics.MissCount)%(len(c.readCounts)/countersPerRead) == 0 {
		for index := range c.readCounts {
			c.readCounts[index] /= 2
		}
	}
	*counter = min(*counter, math.MaxUint16-1) + 1
	return int(*counter)
}

// canAdmitLocked reports whether a chunk with readCount fits, or may displace the oldest entry.
func (c *readCache) canAdmitLocked(readCount int) bool {
	oldest, found := c.entries.FindOldest()
	if !found || c.entries.Size()+2*maxHotSpanSize <= c.capacity ||
		readCount >= admissionFactor*(int(*c.selectCounterLocked(oldest))+minAdmissionCount) {
		return true
	}
	// The next candidate competes with another entry.
	c.entries.Find(oldest)
	return false
}

// addChunk takes its own reference to contents.
func (c *readCache) addChunk(id chunkID, contents rpc.Payload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	contents.Owner.Retain()
	c.entries.Add(id, contents, cap(contents.Data))
	c.statistics.Size = c.entries.Size()
}
