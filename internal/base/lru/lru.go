// Package lru is a least-recently-used cache with a bound on the total size of its entries.
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// EntryOverhead approximates the bytes that an entry occupies besides its value.
const EntryOverhead = 256

// Cache is safe for concurrent use. It starts no task and reads no clock, so the simulation can run it.
type Cache[K comparable, V any] struct {
	capacity int

	mutex   sync.Mutex
	entries *simplelru.LRU[K, entry[V]]
	size    int
}

type entry[V any] struct {
	value V
	size  int
}

// New returns a Cache of capacity bytes. onEvict, unless it is nil, receives every value that leaves it.
func New[K comparable, V any](capacity int, onEvict func(V)) *Cache[K, V] {
	c := &Cache[K, V]{capacity: capacity}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, evicted entry[V]) {
		c.size -= evicted.size
		if onEvict != nil {
			onEvict(evicted.value)
		}
	})
	return c
}

// Find marks the entry of key as recently used.
func (c *Cache[K, V]) Find(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.entries.Get(key)
	return cached.value, found
}

// FindOldest returns the key that would be evicted next.
func (c *Cache[K, V]) FindOldest() (key K, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key, _, found = c.entries.GetOldest()
	return key, found
}

// Add stores a value of size bytes in place of any other of key, and evicts entries until the capacity holds.
func (c *Cache[K, V]) Add(key K, value V, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
	c.addLocked(key, value, size)
}

// Remove evicts the entry of key, if there is one.
func (c *Cache[K, V]) Remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}

// FindOrAdd returns the value of key, after adding value if there was none.
func (c *Cache[K, V]) FindOrAdd(key K, value V, size int) V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.entries.Get(key); found {
		return cached.value
	}
	c.addLocked(key, value, size)
	return value
}

func (c *Cache[K, V]) addLocked(key K, value V, size int) {
	c.entries.Add(key, entry[V]{value: value, size: size})
	c.size += size
	for c.size > c.capacity {
		c.entries.RemoveOldest()
	}
}

// Size returns the sum of the sizes of the entries.
func (c *Cache[K, V]) Size() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}
