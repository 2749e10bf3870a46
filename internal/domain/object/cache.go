package object

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/simplelru"

	"ringstore/internal/cluster/catalog"
)

const (
	configurationCacheCapacity = 8 << 20
	// cacheEntryOverhead approximates the bytes that an entry occupies besides its value.
	cacheEntryOverhead = 256
)

// cache is an LRU cache of immutable values with a bound on their total size. It starts no task,
// and its zero value is empty.
type cache[K comparable, V any] struct {
	mutex   sync.Mutex
	entries *simplelru.LRU
	size    int
}

type cacheEntry[V any] struct {
	value V
	size  int
}

func (c *cache[K, V]) find(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		return value, false
	}
	entry, found := c.entries.Get(key)
	if found {
		value = entry.(cacheEntry[V]).value
	}
	return value, found
}

// add stores value and evicts the least recently used entries until capacity bytes remain.
func (c *cache[K, V]) add(key K, value V, size, capacity int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		// NewLRU fails only for a size below 1.
		c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_, entry any) { c.size -= entry.(cacheEntry[V]).size })
	}
	c.entries.Remove(key)
	c.entries.Add(key, cacheEntry[V]{value, size + cacheEntryOverhead})
	for c.size += size + cacheEntryOverhead; c.size > capacity; {
		c.entries.RemoveOldest()
	}
}

// configurationCache relies on a catalog.Bucket being immutable: a change makes a new one.
type configurationCache struct {
	entries cache[*catalog.Bucket, *Configuration]
}

var emptyConfiguration Configuration

func (c *configurationCache) getConfiguration(bucket *catalog.Bucket) (*Configuration, error) {
	if len(bucket.Configurations) == 0 {
		return &emptyConfiguration, nil
	}
	if configuration, found := c.entries.find(bucket); found {
		return configuration, nil
	}
	configuration, err := DecodeConfiguration(bucket)
	if err == nil {
		c.entries.add(bucket, configuration, bucket.Msgsize(), configurationCacheCapacity)
	}
	return configuration, err
}
