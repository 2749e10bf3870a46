package storage

import "cmp"

// DefaultMemoryBytes suits 50 million replicas, on one device or on many.
const DefaultMemoryBytes = 1 << 30

// memoryLimits bounds the parts of a device that grow with use.
type memoryLimits struct {
	// cacheBytes is the base size of the value cache and of the block cache.
	cacheBytes                         int64
	maxBlockCacheBytes, maxFilterBytes int64
	// writeBufferBytes is the size at which a write buffer is flushed.
	writeBufferBytes int64
}

// computeMemoryLimits divides Options.MemoryBytes: a quarter each for the write buffer and the value cache, three eighths for
// the block cache, and an eighth for the record filter.
func computeMemoryLimits(options Options) memoryLimits {
	eighthBytes := cmp.Or(options.MemoryBytes, DefaultMemoryBytes) / 8
	limits := memoryLimits{writeBufferBytes: min(options.tuning.writeBufferBytes, max(2*eighthBytes, 2*arenaChunkBytes))}
	if options.CacheBytes != 0 {
		limits.cacheBytes = options.CacheBytes
		limits.maxBlockCacheBytes, limits.maxFilterBytes = (1+maxCacheGrowthFactor)*options.CacheBytes, 2*options.CacheBytes
		return limits
	}
	limits.cacheBytes = min(defaultCacheBytes, 2*eighthBytes/maxReuseFactor)
	limits.maxBlockCacheBytes, limits.maxFilterBytes = 3*eighthBytes, eighthBytes
	return limits
}
