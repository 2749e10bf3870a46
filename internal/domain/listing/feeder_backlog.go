package listing

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
)

// maxShardBacklogBytes bounds the changes of all nodes whose clients were answered while one shard had failed. They fit into
// its memtable, so the shard accepts them without waiting for a compaction or a split.
const maxShardBacklogBytes = maxMemtableBytes / 2

// releaseUnlistedLocked answers the client of a change that the shard of s has not acknowledged, and adds it to the backlog of s.
func (f *Feeder) releaseUnlistedLocked(s *stream, unlisted *change) {
	if done := unlisted.done; done != nil && f.isStopping {
		f.callbacks, unlisted.done = append(f.callbacks, func() { done(true) }), nil
	} else if done != nil {
		unlisted.backlogStream, unlisted.backlogBytes = s, table.ItemOverhead+len(unlisted.name)+len(unlisted.value)
		s.backlogBytes += unlisted.backlogBytes
		f.releaseClientLocked(unlisted)
	}
}

// isBacklogFullLocked reports whether the shard of s has failed, and this node has used its share of maxShardBacklogBytes.
func (f *Feeder) isBacklogFullLocked(s *stream) bool {
	if !s.hasFailed {
		return false
	}
	nodeCount := 0
	for range f.Maps.Current().AllNodes() {
		nodeCount++
	}
	return s.backlogBytes*nodeCount >= maxShardBacklogBytes
}

// IsShardFull implements register.Feed.
func (f *Feeder) IsShardFull(key catalog.Key) bool { return f.containsShard(f.fullShards.Load(), key) }

// refusesNewKeys is false after a failure, because no reply renews isFull. While it is true, s polls its shard.
func (s *stream) refusesNewKeys() bool { return s.isFull && !s.hasFailed }

func (f *Feeder) updateFullShardsLocked() {
	full := map[shardKey]bool{}
	for _, s := range f.activeStreams {
		if s.refusesNewKeys() {
			full[s.key] = true
		}
	}
	f.fullShards.Store(&full)
}
