package listing

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// The partitions of objects can have space while that of their shard has none. New keys would then fill the memory of the
// shard until it refused deletes too. So it reports that it is full, and the nodes refuse only the writes that create a key.

// hasOutgrownReserveLocked reports whether the shard has grown since its devices became full.
func (s *shard) hasOutgrownReserveLocked() bool {
	return s.directory != nil && s.log.maxEntryCount > 0 && s.directory.entryCount > s.log.maxEntryCount
}

// isFullLocked needs an uncommitted update, because only a commit finds that the devices have space again.
func (s *shard) isFullLocked() bool {
	return s.hasOutgrownReserveLocked() && len(s.log.uncommitted) > 0 && s.server.Maps.Current().ClusterVersion >= rpc.ClusterVersion3
}

// mayUseReserveLocked lets deletes and overwrites reach the index of a full cluster, because checkpoints wait for them.
// They are also what congests a shard that reports that it is full.
func (s *shard) mayUseReserveLocked() bool {
	return !s.hasOutgrownReserveLocked() || s.isFullLocked() && s.exceedsLimitsLocked(congestionDivisor)
}

// IsShardFull implements register.Feed.
func (f *Feeder) IsShardFull(key catalog.Key) bool { return f.containsShard(f.fullShards.Load(), key) }

// updateFullShardsLocked omits the streams that are idle or have failed, because no reply renews their state.
func (f *Feeder) updateFullShardsLocked() {
	full := map[shardKey]bool{}
	for _, s := range f.activeStreams {
		if s.isFull && !s.hasFailed {
			full[s.key] = true
		}
	}
	f.fullShards.Store(&full)
}
