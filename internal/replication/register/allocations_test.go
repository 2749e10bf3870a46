//go:build !race

package register

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
)

// The race detector makes a sync.Pool drop elements, so this file is built without it.

func makeObjectRecord() *Record {
	id := blob.ID{1}
	return &Record{
		Version: makeVersion(1, 1), State: State{Value: make([]byte, 200), ProbeBlob: &id}, Attached: []blob.ID{id},
		History: &History{Writes: []AppliedWrite{{ID: id, Result: make([]byte, 20)}}},
	}
}

func TestAllocationCounts(t *testing.T) {
	r, record := newTestReplica(t), makeObjectRecord()
	key := catalog.MakeObjectKey(catalogtest.HotBucket, strings.Repeat("k", 100))
	RequireCode(t, r.storeCopies([]Entry{{Key: key, Record: record}}, true), 0)
	m := catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})
	request := &readRequest{Keys: []catalog.Key{key}, WithBlob: true, KnownBlob: *record.State.ProbeBlob}
	reply, err := r.readKeys(request)
	RequireCode(t, err, 0)
	encodedReply, err := reply.MarshalMsg(nil)
	RequireCode(t, err, 0)
	accept := &acceptRequest{Proposals: []proposal{{Key: key, Record: record}}, Accesses: []catalog.Access{{}}}
	encodedAccept, err := accept.MarshalMsg(nil)
	RequireCode(t, err, 0)
	storageKey := makeRecordKey(r.partition, key)
	lookupCount := testing.AllocsPerRun(100, func() { _, _ = r.device.Store.Get(storageKey) })

	for _, testCase := range []struct {
		name     string
		maxCount float64
		run      func() error
	}{
		{name: "locate a key", maxCount: 0, run: func() error { _, err := m.Locate(key); return err }},
		{name: "answer a probe", maxCount: lookupCount + 1, run: func() error { _, err := r.readKeys(request); return err }},
		{name: "decode a reply", maxCount: 1, run: func() error { _, err := probeMethod.NewReply().UnmarshalMsg(encodedReply); return err }},
		{name: "build the batch of an accept", maxCount: 0, run: func() error {
			batch := newAcceptBatch(accept)
			r.putRecordLocked(batch, key, record.Version, record)
			batch.recycle()
			return nil
		}},
		// The others are the key, the history and its writes.
		{
			name: "decode an accept", maxCount: 4, run: func() error { _, err := acceptMethod.NewRequest().UnmarshalMsg(encodedAccept); return err },
		},
		{name: "decode the winner", maxCount: 1, run: func() error { _, err := reply.Records[0].decode(); return err }},
	} {
		if count := testing.AllocsPerRun(100, func() { err = testCase.run() }); err != nil || count > testCase.maxCount {
			t.Errorf("%s: allocation_count=%v error=%v, expected at most %v", testCase.name, count, err, testCase.maxCount)
		}
	}
}
