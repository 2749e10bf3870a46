package listing

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
)

// maxCachedMapCount bounds a shardMapCache.
const maxCachedMapCount = 4096

// shardMap holds the known boundaries of a bucket in order, the root's first. It may lack any
// other: a request then reaches an earlier shard, whose reply names its successor. It is immutable.
type shardMap []boundary

var rootOnlyMap = shardMap{{Shard: rootShard}}

// findIndex returns the index of the last boundary at or below name.
func (m shardMap) findIndex(name string) int {
	return sort.Search(len(m), func(index int) bool { return m[index].Name > name }) - 1
}

// lacks reports whether b is the start of a shard that m does not know.
func (m shardMap) lacks(b boundary) bool {
	return b.Name != table.EndOfNames && m[m.findIndex(b.Name)] != b
}

// merge returns the union of m and boundaries, which replace those of m with the same name.
func (m shardMap) merge(boundaries ...boundary) shardMap {
	missing := slices.DeleteFunc(slices.Clone(boundaries), func(b boundary) bool { return !m.lacks(b) })
	if len(missing) == 0 {
		return m
	}
	merged := slices.Concat(missing, m)
	slices.SortStableFunc(merged, func(a, b boundary) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(merged, func(a, b boundary) bool { return a.Name == b.Name })
}

// shardMapCache holds the shard maps of buckets that have split. The zero value is empty.
type shardMapCache struct {
	cacheMutex sync.Mutex
	shardMaps  map[catalog.BucketID]shardMap
}

func (c *shardMapCache) getShardMap(bucket catalog.BucketID) shardMap {
	c.cacheMutex.Lock()
	defer c.cacheMutex.Unlock()
	return c.getShardMapLocked(bucket)
}

func (c *shardMapCache) getShardMapLocked(bucket catalog.BucketID) shardMap {
	if cached := c.shardMaps[bucket]; cached != nil {
		return cached
	}
	return rootOnlyMap
}

func (c *shardMapCache) addBoundaries(bucket catalog.BucketID, boundaries ...boundary) {
	c.cacheMutex.Lock()
	defer c.cacheMutex.Unlock()
	if c.shardMaps == nil || (c.shardMaps[bucket] == nil && len(c.shardMaps) >= maxCachedMapCount) {
		c.shardMaps = map[catalog.BucketID]shardMap{}
	}
	c.shardMaps[bucket] = c.getShardMapLocked(bucket).merge(boundaries...)
}

// forgetShard removes the boundary of a shard that a merge or a rebuild may have dropped. If the shard still
// exists, its predecessor names it again.
func (c *shardMapCache) forgetShard(shard shardKey) {
	c.cacheMutex.Lock()
	defer c.cacheMutex.Unlock()
	if cached := c.shardMaps[shard.bucket]; cached != nil && shard.id != rootShard {
		c.shardMaps[shard.bucket] = slices.DeleteFunc(slices.Clone(cached), func(b boundary) bool { return b.Shard == shard.id })
	}
}
