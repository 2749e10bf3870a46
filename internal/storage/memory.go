package storage

import "cmp"

// DefaultMemoryBytes suits 45 million replicas on one device, and 20 million on many.
const DefaultMemoryBytes = 1 << 30

// memoryLimits bounds the parts of a device that grow with use.
type memoryLimits struct {
	// cacheBytes is the base size of the value cache and of the block cache.
	cacheBytes                            int64
	maxBlockCacheBytes, versionTableBytes int64
	// writeBufferBytes is the size at which a write buffer is flushed.
	writeBufferBytes int64
}

// computeMemoryLimits divides Options.MemoryBytes: up to a quarter each for the write buffer and the value cache, up to three
// eighths for the block cache, and the rest, at least a quarter, for the version tables.
func computeMemoryLimits(options Options) memoryLimits {
	totalBytes := cmp.Or(options.MemoryBytes, DefaultMemoryBytes)
	quarterBytes := totalBytes / 4
	limits := memoryLimits{
		writeBufferBytes: min(options.tuning.writeBufferBytes, max(quarterBytes, 2*arenaChunkBytes)),
		cacheBytes:       min(defaultCacheBytes, quarterBytes/maxReuseFactor),
	}
	restBytes := totalBytes - min(limits.writeBufferBytes, quarterBytes) - maxReuseFactor*limits.cacheBytes
	limits.maxBlockCacheBytes = min(3*totalBytes/8, restBytes-quarterBytes)
	limits.versionTableBytes = restBytes - limits.maxBlockCacheBytes
	if options.CacheBytes != 0 {
		limits.cacheBytes, limits.maxBlockCacheBytes = options.CacheBytes, (1+maxCacheGrowthFactor)*options.CacheBytes
	}
	return limits
}

// VersionTableBytes returns the part of Options.MemoryBytes that the device leaves to the version tables of its replicas.
func (d *Device) VersionTableBytes() int64 { return d.index.limits.versionTableBytes }
