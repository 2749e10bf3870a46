package format1

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"reflect"
	"testing"

	"ringstore/internal/testing/testutil"
)

// recordedEntry is a random command of any kind, valid or not. Snapshot, unless it is empty, is the state that
// the release of format 1 had after it.
type recordedEntry struct {
	Term           uint64
	Data, Snapshot []byte
}

func TestReplayFromEverySnapshotMatchesTheRelease(t *testing.T) {
	var logs [][]recordedEntry
	reader := testutil.MustSucceed(gzip.NewReader(bytes.NewReader(testutil.MustSucceed(os.ReadFile("testdata/logs.gob.gz")))))
	testutil.RequireNoError(t, gob.NewDecoder(reader).Decode(&logs))
	for logIndex, entries := range logs {
		replicas := []*State{New()}
		for index, entry := range entries {
			for _, replica := range replicas {
				testutil.RequireNoError(t, replica.Apply(entry.Term, entry.Data))
			}
			if len(entry.Snapshot) == 0 {
				continue
			}
			expected := testutil.MustSucceed(Decode(entry.Snapshot))
			for _, replica := range replicas {
				actual := testutil.MustSucceed(Decode(testutil.MustSucceed(replica.Encode())))
				if !reflect.DeepEqual(actual.persistent, expected.persistent) ||
					!reflect.DeepEqual(actual.current.Snapshot(), expected.current.Snapshot()) {
					t.Fatalf("log=%d entry=%d: revision=%d persistent=%+v, expected revision=%d persistent=%+v",
						logIndex, index, actual.current.Revision, actual.persistent, expected.current.Revision, expected.persistent)
				}
			}
			replicas = append(replicas, expected)
		}
	}
}
