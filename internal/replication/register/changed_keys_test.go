package register

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/version"
)

func makeNumberedKey(number int) catalog.Key {
	return catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", number))
}

func (r testReplica) storeRecords(sequence *uint64, versions map[catalog.Key]version.Version, keys ...catalog.Key) {
	var entries []Entry
	for _, key := range keys {
		*sequence++
		versions[key] = makeVersion(1, *sequence)
		entries = append(entries, Entry{Key: key, Record: &Record{Version: versions[key], History: &History{}}})
	}
	RequireCode(r.t, r.storeCopies(entries, true), 0)
}

func (r testReplica) setCheckpoint(through version.Version) {
	RequireCode(r.t, r.update(func(batch *replicaBatch) error {
		r.editStateLocked(batch).Markers = markers{Floor: through, CompleteThrough: through}
		return nil
	}), 0)
}

func TestReplicaOmitsOnlyCheckpointedRecords(t *testing.T) {
	const keyCount = 40
	r, random, versions := newTestReplica(t), rand.New(rand.NewPCG(1, 2)), map[catalog.Key]version.Version{}
	var sequence, checkpoint uint64
	omissionCount := 0
	for step := range 3000 {
		switch draw := random.IntN(100); {
		case step%1000 == 500:
			var keys []catalog.Key
			for number := range maxChangedKeyCount {
				keys = append(keys, makeNumberedKey(keyCount+number))
			}
			r.storeRecords(&sequence, versions, keys...)
		case draw < 2:
			r = r.restartDevice()
		case draw < 20:
			checkpoint = max(checkpoint, sequence-min(random.Uint64N(8), sequence))
			r.setCheckpoint(makeVersion(1, checkpoint))
		default:
			r.storeRecords(&sequence, versions, makeNumberedKey(random.IntN(keyCount)))
		}
		for number := range keyCount {
			key := makeNumberedKey(number)
			reply, err := r.readKeys(&readRequest{Keys: []catalog.Key{key}, MayOmit: true})
			RequireCode(t, err, 0)
			held, completeThrough := reply.Records[0], reply.Markers.CompleteThrough
			if held.IsOmitted && completeThrough.Less(versions[key]) || !held.IsOmitted && held.Version != versions[key] {
				t.Fatalf("step=%d key=%v: reply=%+v complete_through=%v, expected version=%v", step, key, held, completeThrough, versions[key])
			}
			if held.IsOmitted && completeThrough.Less(makeVersion(1, sequence)) {
				omissionCount++
			}
		}
		if hashCount := len(r.changedKeys.hashes); hashCount > maxChangedKeyCount {
			t.Fatalf("step=%d: hash_count=%d, expected at most %d", step, hashCount, maxChangedKeyCount)
		}
	}
	if minCount := 3000 * keyCount / 4; omissionCount < minCount {
		t.Errorf("omission_count=%d while the partition had changes, expected at least %d", omissionCount, minCount)
	}
}
