package register

import (
	"bytes"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// ReadStoredCheckpoints returns the checkpoint through which each replica in store is complete, unless it is zero.
func ReadStoredCheckpoints(store storage.Store) (map[ring.PartitionID]version.Version, error) {
	checkpoints := map[ring.PartitionID]version.Version{}
	return checkpoints, iterateStore(store, []byte{storage.PrefixPartitionState}, []byte{storage.PrefixPartitionState + 1},
		func(key, value []byte) (bool, error) {
			var state replicaState
			err := decodeState("replica state", value, &state)
			if !state.Markers.CompleteThrough.IsZero() {
				checkpoints[parsePartition(key)] = state.Markers.CompleteThrough
			}
			return true, err
		})
}

// ReadStoredRecords returns every record in store, chosen or not, without its History.
func ReadStoredRecords(store storage.Store) (entries []Entry, err error) {
	err = iterateStore(store, []byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}, func(key, value []byte) (bool, error) {
		record, err := decodeRecord(bytes.Clone(value), false)
		entries = append(entries, Entry{Key: catalog.Key(key[partitionPrefixSize:]), Record: record})
		return true, err
	})
	return entries, err
}
