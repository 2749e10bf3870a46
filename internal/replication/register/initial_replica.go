package register

import (
	"math"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// InitialCheckpoint covers all records that are written to a device before its first start. No placement has epoch 0, so
// every proposal of a coordinator is above it, and it can void none.
var InitialCheckpoint = version.Version{Ballot: version.Ballot{Counter: 1}, Sequence: math.MaxInt64}

// AddInitialReplica adds to batch the state of a voter after InitialCheckpoint. A primary must receive all initial records.
func AddInitialReplica(batch *storage.Batch, partition ring.PartitionID, isPrimary bool) {
	state := replicaState{Promise: InitialCheckpoint.Ballot}
	state.Markers.Floor = InitialCheckpoint
	if isPrimary {
		state.SealedThrough, state.Markers.CompleteThrough = InitialCheckpoint, InitialCheckpoint
	}
	batch.Set(makePartitionPrefix(storage.PrefixPartitionState, partition, 0), encodeState(&state))
}

// AddInitialRecord adds to batch a live record below InitialCheckpoint, whose version is unique in partition.
func AddInitialRecord(batch *storage.Batch, partition ring.PartitionID, key catalog.Key, record *Record) {
	storageKey := appendRecordKey(batch.Allocate(partitionPrefixSize+len(key)), partition, key)
	batch.Set(storageKey, appendRecord(batch.Allocate(1+record.Msgsize()), record))
}
