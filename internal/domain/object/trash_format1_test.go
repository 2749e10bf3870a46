package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
)

// makeFormat1Record gives the record one recent write for each of timestamps.
func makeFormat1Record(value objectValue, writtenAt int64, timestamps ...int64) *register.Record {
	record := &register.Record{State: *value.encodeState(), WrittenAt: writtenAt, History: &register.History{}}
	record.State.Value[0] = 1
	for index, timestamp := range timestamps {
		write := register.AppliedWrite{Version: version.Version{Sequence: uint64(10 * (index + 1))}, Result: encode(&result{Timestamp: timestamp})}
		record.History.Writes = append(record.History.Writes, write)
	}
	return record
}

func TestRestoreOfFormatVersion1(t *testing.T) {
	null := descriptor{Timestamp: 10, IsNull: true, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: ExpireVersion}
	withID := null
	withID.IsNull = false
	plain, versioned := objectValue{LastTimestamp: 10, Trash: []descriptor{null}}, objectValue{LastTimestamp: 10, Trash: []descriptor{withID}}
	overwritten := objectValue{LastTimestamp: 20, Trash: plain.Trash}
	withVersion, withUpload := overwritten, overwritten
	withVersion.Versions, withUpload.Uploads = []descriptor{{Timestamp: 20}}, []openUpload{{Timestamp: 20}}
	streamed := makeFormat1Record(plain, 60_000, 10, 0)
	streamed.History.DiscardedThrough.Sequence = 15
	var converted objectValue
	checkCode(t, converted.decodeRecord(makeFormat1Record(plain, 3000, 0, 0)), "")
	type counts struct{ restored, superseded, unverified int }
	for name, testCase := range map[string]struct {
		record   *register.Record
		expected counts
	}{
		"no later write":              {makeFormat1Record(plain, 3000, 0), counts{restored: 1}},
		"lag, with the whole history": {makeFormat1Record(plain, 60_000, 10, 0), counts{restored: 1}},
		"overwritten and deleted":     {makeFormat1Record(overwritten, 3000, 0, 20, 0), counts{superseded: 1}},
		"deleted at once":             {makeFormat1Record(plain, 3000, 10, 0, 0), counts{unverified: 1}},
		"deleted, or lag":             {makeFormat1Record(plain, 60_000, 0), counts{unverified: 1}},
		"streamed and deleted":        {streamed, counts{unverified: 1}},
		"deleted by ID":               {makeFormat1Record(versioned, 60_000, 0), counts{unverified: 1}},
		"version with an ID":          {makeFormat1Record(versioned, 3000, 0), counts{restored: 1}},
		"later version":               {makeFormat1Record(withVersion, 60_000, 10, 0, 20), counts{restored: 1}},
		"much later version":          {makeFormat1Record(withVersion, 60_000, 20), counts{unverified: 1}},
		"upload before expiry":        {makeFormat1Record(withUpload, 3000, 20, 0), counts{restored: 1}},
		"deleted before upload":       {makeFormat1Record(withUpload, 60_000, 0, 20), counts{unverified: 1}},
		"rewritten in format 2":       {&register.Record{State: *converted.encodeState()}, counts{unverified: 1}},
	} {
		var value objectValue
		checkCode(t, value.decodeRecord(testCase.record), "")
		planner := restorePlanner{
			value: &value, versions: value.Versions, trash: value.Trash, unverifiedThrough: value.getUnverifiedThrough(testCase.record),
			findDueRule: func(*descriptor, int, bool) (string, bool) { return "", false },
		}
		plan := planner.planRestore()
		checkEqual(t, name+": counts", counts{len(plan.restored), len(plan.superseded), len(plan.unverified)}, testCase.expected)
		planner.undeletes = true
		checkEqual(t, name+": undeleted_count", len(planner.planRestore().restored), 1)
	}
}

func TestDeleteMarkerOfFormatVersion1IsReportedUnlessClientAddedIt(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		now := f.runtime.Now().UnixMicro()
		value := objectValue{LastTimestamp: now, Versions: []descriptor{{Timestamp: now, IsDeleteMarker: true}, {Timestamp: 10}}}
		for revision, expected := range []bool{true, false} {
			record := makeFormat1Record(value, 0, now)
			record.Revision = catalog.Revision(revision)
			checkEqual(t, "has_unverified_marker", testutil.MustSucceed(f.node.HasUnverifiedMarker(f.key, record)), expected)
		}
	})
}
