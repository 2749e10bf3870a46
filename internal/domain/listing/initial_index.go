package listing

import (
	"iter"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// InitialShardEntryCount is the mean size of a shard that has grown by splits.
const InitialShardEntryCount = defaultSplitThreshold * 3 / 4

// InitialIndex describes the index of a bucket that is written offline, in the state that follows a compaction of each shard.
type InitialIndex struct {
	bucket     catalog.BucketID
	boundaries []boundary
}

// NewInitialIndex returns an index with a root shard, and a further shard from each of the ascending splitNames.
func NewInitialIndex(bucket catalog.BucketID, splitNames []string) *InitialIndex {
	index := &InitialIndex{bucket: bucket, boundaries: []boundary{{Shard: rootShard}}}
	for _, name := range splitNames {
		index.boundaries = append(index.boundaries, boundary{Name: name, Shard: uint64(len(index.boundaries))})
	}
	return index
}

// MakeShardKey returns a key in the partition of the shard at shardIndex. The keys of a bucket ascend with shardIndex.
func (x *InitialIndex) MakeShardKey(shardIndex int) catalog.Key {
	return shardKey{x.bucket, x.boundaries[shardIndex].Shard}.makeHeaderKey()
}

// EncodeShard passes the records of the shard at shardIndex to addRecord, in the order of their keys. entries holds the ascending
// names of its range. stamp must be below the ballot of every coordinator.
func (x *InitialIndex) EncodeShard(
	shardIndex int, stamp version.Version, entries iter.Seq2[[]byte, table.Entry], addRecord func(catalog.Key, *register.State),
) {
	key := shardKey{x.bucket, x.boundaries[shardIndex].Shard}
	addSlot := func(key catalog.Key, payload []byte) {
		addRecord(key, &register.State{Value: encodeSlotValue(stamp, payload)})
	}
	builder := blockBuilder{
		logStart: stamp, maxEntryCount: defaultSplitThreshold / compactionsPerSplit,
		storeBlock: func(slot int, payload []byte) { addSlot(key.makeSlotKey(blockTag, slot), payload) },
	}
	for name, entry := range entries {
		builder.appendEntry(name, entry)
	}
	builder.closeBlock()

	stored := header{Lower: x.boundaries[shardIndex].Name, Next: boundary{Name: table.EndOfNames}, Compactor: stamp.Ballot}
	if shardIndex+1 < len(x.boundaries) {
		stored.Next = x.boundaries[shardIndex+1]
	}
	payloads := encodeDirectory(builder.blocks)
	stored.Compacted = compactedState{LogStart: stamp, End: stored.Next.Name, DirectoryRecordCount: len(payloads)}
	for index, directoryKey := range key.makeDirectoryKeys(stored.Compacted) {
		addSlot(directoryKey, payloads[index])
	}
	addRecord(key.makeHeaderKey(), encodeState(&stored))
	if key.id == rootShard {
		for _, mapped := range x.boundaries[1:] {
			addRecord(key.makeKey(boundaryTag, mapped.Name), encodeState(&mapped))
		}
	}
}
