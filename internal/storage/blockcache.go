package storage

import "github.com/cockroachdb/pebble/v2"

const (
	// Filter and index blocks take about 1/50 of the table bytes. A lookup that misses one of them
	// reads 10 to 30 times the bytes of a data block, so the cache grows to hold them all.
	tableBytesPerCacheByte = 48
	cacheStepBytes         = 4 << 20
	// maxCacheGrowthFactor bounds the growth, in multiples of Options.CacheBytes.
	maxCacheGrowthFactor = 8
)

// blockCache is a Pebble cache whose capacity follows the size of the index. Pebble cannot resize a
// cache, so it has its largest size, and the part that is not needed is reserved.
type blockCache struct {
	cache        *pebble.Cache
	maxStepCount int
	// releaseSteps holds one function for each reservation of cacheStepBytes.
	releaseSteps []func()
}

func newBlockCache(baseBytes, maxBytes int64) blockCache {
	stepCount := (maxBytes - baseBytes) / cacheStepBytes
	// Pebble charges the active and the recycled memtable to the cache.
	c := blockCache{cache: pebble.NewCache(baseBytes + 2*memtableBytes + stepCount*cacheStepBytes), maxStepCount: int(stepCount)}
	c.fitToIndex(0)
	return c
}

// fitToIndex is called while the device opens, and then only by the flusher.
func (c *blockCache) fitToIndex(tableBytes int64) {
	reservedCount := max(c.maxStepCount-int(tableBytes/tableBytesPerCacheByte/cacheStepBytes), 0)
	for len(c.releaseSteps) < reservedCount {
		c.releaseSteps = append(c.releaseSteps, c.cache.Reserve(cacheStepBytes))
	}
	for _, release := range c.releaseSteps[reservedCount:] {
		release()
	}
	c.releaseSteps = c.releaseSteps[:reservedCount]
}
