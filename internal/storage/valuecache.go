package storage

import (
	"sync"
	"sync/atomic"
)

const (
	// meanCacheEntryBytes relates the number of sets to Options.CacheBytes.
	meanCacheEntryBytes = 256
	cacheWayCount       = 4
	minCacheSetCount    = 32
	maxCacheEntryBytes  = 32 << 10
	// The reuse of a table is judged after one miss for each waysPerMiss of its ways.
	waysPerMiss = 16
	// maxReuseFactor times Options.CacheBytes is the limit of a cache whose entries are read again.
	maxReuseFactor = 2
)

// cacheWays holds the entries whose hashes select one set.
type cacheWays struct {
	hashes     [cacheWayCount]uint32
	keyLengths [cacheWayCount]uint16
	// isUsed is set by a hit and cleared by the hand of the CLOCK algorithm.
	isUsed [cacheWayCount]bool
	hand   uint8
	// An entry is a key followed by its value, which is empty for an absent key. Its bytes never change.
	entries [cacheWayCount][]byte
}

type cacheSet struct {
	mutex sync.Mutex
	cacheWays
}

// findWay returns -1 if the set lacks key.
func (s *cacheWays) findWay(key []byte, hash uint32) int {
	for way := range s.hashes {
		if s.hashes[way] == hash && string(s.entries[way][:s.keyLengths[way]]) == string(key) {
			return way
		}
	}
	return -1
}

// findFreeWay returns -1 if the set is full.
func (s *cacheWays) findFreeWay() int {
	for way, length := range s.keyLengths {
		if length == 0 {
			return way
		}
	}
	return -1
}

func (s *cacheWays) countUsedWays() (count int64) {
	for _, isUsed := range s.isUsed {
		if isUsed {
			count++
		}
	}
	return count
}

func (s *cacheWays) selectVictim() int {
	if way := s.findFreeWay(); way >= 0 {
		return way
	}
	for {
		s.hand = (s.hand + 1) % cacheWayCount
		if !s.isUsed[s.hand] {
			return int(s.hand)
		}
		s.isUsed[s.hand] = false
	}
}

// cacheTable has a number of sets that is a power of two.
type cacheTable struct {
	sets                  []cacheSet
	entryCount, byteCount atomic.Int64
	// missCount counts the recent misses, and usedCount the ways of their sets that had a hit. isReused means that a quarter had one.
	missCount, usedCount atomic.Int64
	isReused             atomic.Bool
}

func (t *cacheTable) countWays() int64 { return int64(len(t.sets)) * cacheWayCount }

func (t *cacheTable) lockSet(hash uint32) *cacheSet {
	set := &t.sets[int(hash)&(len(t.sets)-1)]
	set.mutex.Lock()
	return set
}

// valueCache holds what lookups have found in Pebble's tables, and what flushes have written to them. It grows with its entries.
//
// Invariant: an entry is stale only while a write buffer hides its key.
type valueCache struct {
	capacityBytes int64
	table         atomic.Pointer[cacheTable]
	// flushCount rises after the tables have changed, and before the entries follow.
	flushCount atomic.Uint64
	// mutex keeps the table from being replaced while a flush updates it.
	mutex sync.Mutex
}

func (c *valueCache) initialize(capacityBytes int64) {
	c.capacityBytes = capacityBytes
	c.table.Store(&cacheTable{sets: make([]cacheSet, minCacheSetCount)})
}

// findValue returns a value that must not be changed, and nil for a key that is known to be absent.
func (c *valueCache) findValue(key []byte, hash uint32) (value []byte, isFound bool) {
	set := c.table.Load().lockSet(hash)
	defer set.mutex.Unlock()
	way := set.findWay(key, hash)
	if way < 0 {
		return nil, false
	}
	set.isUsed[way] = true
	if entry := set.entries[way]; len(entry) > len(key) {
		value = entry[len(key):len(entry):len(entry)]
	}
	return value, true
}

func (t *cacheTable) clearWay(set *cacheSet, way int) {
	if set.keyLengths[way] > 0 {
		t.entryCount.Add(-1)
		t.byteCount.Add(-int64(len(set.entries[way])))
		set.keyLengths[way], set.entries[way] = 0, nil
	}
}

func (c *valueCache) removeValue(key []byte, hash uint32) {
	table := c.table.Load()
	set := table.lockSet(hash)
	defer set.mutex.Unlock()
	if way := set.findWay(key, hash); way >= 0 {
		table.clearWay(set, way)
		set.isUsed[way] = false
	}
}

// replaceWay leaves the way free if the entry does not fit.
func (c *valueCache) replaceWay(table *cacheTable, set *cacheSet, way int, hash uint32, key, value []byte) {
	table.clearWay(set, way)
	size, limitBytes := len(key)+len(value), max(c.capacityBytes, table.countWays()*meanCacheEntryBytes)
	if size <= maxCacheEntryBytes && table.byteCount.Load()+int64(size) <= limitBytes {
		table.entryCount.Add(1)
		table.byteCount.Add(int64(size))
		set.hashes[way], set.keyLengths[way] = hash, uint16(len(key))
		set.entries[way] = append(append(make([]byte, 0, size), key...), value...)
	}
}

// addValue stores the result of a lookup in the tables that began at flushCount.
func (c *valueCache) addValue(key []byte, hash uint32, value []byte, flushCount uint64) {
	table := c.table.Load()
	set := table.lockSet(hash)
	usedCount := set.countUsedWays()
	if c.flushCount.Load() == flushCount && set.findWay(key, hash) < 0 {
		c.replaceWay(table, set, set.selectVictim(), hash, key, value)
	}
	set.mutex.Unlock()
	table.usedCount.Add(usedCount)
	if missCount := table.missCount.Add(1); missCount >= table.countWays()/waysPerMiss {
		table.missCount.Store(0)
		table.isReused.Store(table.usedCount.Swap(0) >= missCount)
	}
	if c.needsGrowth(table) && c.mutex.TryLock() {
		defer c.mutex.Unlock()
		c.growTableLocked()
	}
}

// updateValue follows a flushed change. If isAdded, an uncached key takes a free way, but evicts nothing.
func (c *valueCache) updateValue(key, value []byte, isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table, hash := c.table.Load(), hashKey(key)
	set := table.lockSet(hash)
	way := set.findWay(key, hash)
	if way < 0 && isAdded {
		way = set.findFreeWay()
	}
	if way >= 0 {
		c.replaceWay(table, set, way, hash, key, value)
	}
	set.mutex.Unlock()
	c.growTableLocked()
}

// needsGrowth exceeds capacityBytes only for entries that are read again. Uniform reads of a large index would gain nothing.
func (c *valueCache) needsGrowth(table *cacheTable) bool {
	limitBytes := c.capacityBytes
	if table.isReused.Load() {
		limitBytes *= maxReuseFactor
	}
	return 2*table.countWays()*meanCacheEntryBytes <= limitBytes && table.entryCount.Load() > table.countWays()/2
}

// growTableLocked doubles a table that is half full. Each set splits in two, so every entry finds a free way.
func (c *valueCache) growTableLocked() {
	previous := c.table.Load()
	if !c.needsGrowth(previous) {
		return
	}
	table := &cacheTable{sets: make([]cacheSet, 2*len(previous.sets))}
	var entryCount, byteCount int64
	for index := range previous.sets {
		source := previous.lockSet(uint32(index))
		ways := source.cacheWays
		source.mutex.Unlock()
		for way, entry := range ways.entries {
			if entry != nil {
				set := &table.sets[int(ways.hashes[way])&(len(table.sets)-1)]
				free := set.findFreeWay()
				set.hashes[free], set.keyLengths[free], set.entries[free] = ways.hashes[way], ways.keyLengths[way], entry
				set.isUsed[free] = ways.isUsed[way]
				entryCount, byteCount = entryCount+1, byteCount+int64(len(entry))
			}
		}
	}
	table.entryCount.Store(entryCount)
	table.byteCount.Store(byteCount)
	c.table.Store(table)
}
