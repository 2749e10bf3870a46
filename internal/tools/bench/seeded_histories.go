package bench

import (
	"maps"
	"slices"
	"sync"
)

const historyShardCount = 256

// seededHistories holds a history only for a key of a Dataset that was written or is being read. Every other key has its seeded write.
type seededHistories struct {
	objects seededObjects
	shards  [historyShardCount]struct {
		mutex   sync.Mutex
		entries map[int]*seededHistory
	}
}

type seededHistory struct {
	history
	// The mutex of the shard guards readerCount and isRetained.
	readerCount int32
	isRetained  bool
}

// getHistory returns a history that stays valid: permanently if isRetained, and otherwise until releaseHistory.
func (s *seededHistories) getHistory(index int, isRetained bool) *history {
	shard := &s.shards[index%historyShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	entry := shard.entries[index]
	if entry == nil {
		if shard.entries == nil {
			shard.entries = map[int]*seededHistory{}
		}
		entry = &seededHistory{history: history{lastSequence: seededSequence, latest: s.objects.makeWrite(index)}}
		shard.entries[index] = entry
	}
	if isRetained {
		entry.isRetained = true
	} else {
		entry.readerCount++
	}
	return &entry.history
}

func (s *seededHistories) releaseHistory(index int) {
	shard := &s.shards[index%historyShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	entry := shard.entries[index]
	entry.readerCount--
	if entry.readerCount == 0 && !entry.isRetained {
		delete(shard.entries, index)
	}
}

// listIndexes returns the ascending indexes of the retained histories. It requires that no operation is in progress.
func (s *seededHistories) listIndexes() (indexes []int) {
	for shardIndex := range s.shards {
		indexes = slices.AppendSeq(indexes, maps.Keys(s.shards[shardIndex].entries))
	}
	slices.Sort(indexes)
	return indexes
}
