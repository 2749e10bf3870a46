package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/testutil"
)

// makeFormat1Record gives the record one recent write for each of timestamps.
func makeFormat1Record(value machine.Value, writtenAt int64, timestamps ...int64) *register.Record {
	record := &register.Record{State: *value.EncodeState(), WrittenAt: writtenAt, History: &register.History{}}
	record.State.Value[0] = 1
	for index, timestamp := range timestamps {
		write := register.AppliedWrite{Version: version.Version{Sequence: uint64(10 * (index + 1))}, Result: machine.Encode(&machine.Result{Timestamp: timestamp})}
		record.History.Writes = append(record.History.Writes, write)
	}
	return record
}

func TestRestoreOfFormatVersion1(t *testing.T) {
	t.Parallel()
	null := machine.Descriptor{Timestamp: 10, IsNull: true, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: ExpireVersion}
	withID := null
	withID.IsNull = false
	plain, versioned := machine.Value{LastTimestamp: 10, Trash: []machine.Descriptor{null}}, machine.Value{LastTimestamp: 10, Trash: []machine.Descriptor{withID}}
	overwritten := machine.Value{LastTimestamp: 20, Trash: plain.Trash}
	withVersion, withUpload := overwritten, overwritten
	withVersion.Versions, withUpload.Uploads = []machine.Descriptor{{Timestamp: 20}}, []machine.OpenUpload{{Timestamp: 20}}
	streamed := makeFormat1Record(plain, 60_000, 10, 0)
	streamed.History.DiscardedThrough.Sequence = 15
	var converted machine.Value
	checkCode(t, converted.DecodeRecord(makeFormat1Record(plain, 3000, 0, 0)), "")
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
		"rewritten in format 2":       {&register.Record{State: *converted.EncodeState()}, counts{unverified: 1}},
	} {
		var value machine.Value
		checkCode(t, value.DecodeRecord(testCase.record), "")
		planner := machine.RestorePlanner{
			Value: &value, Versions: value.Versions, Trash: value.Trash, UnverifiedThrough: value.GetUnverifiedThrough(testCase.record),
			FindDueRule: func(*machine.Descriptor, int, bool) (string, bool) { return "", false },
		}
		plan := planner.PlanRestore()
		checkEqual(t, name+": counts", counts{len(plan.Restored), len(plan.Superseded), len(plan.Unverified)}, testCase.expected)
		planner.Undeletes = true
		checkEqual(t, name+": undeleted_count", len(planner.PlanRestore().Restored), 1)
	}
}

func TestDeleteMarkerOfFormatVersion1IsReportedUnlessClientAddedIt(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		now := f.runtime.Now().UnixMicro()
		value := machine.Value{LastTimestamp: now, Versions: []machine.Descriptor{{Timestamp: now, IsDeleteMarker: true}, {Timestamp: 10}}}
		for revision, expected := range []bool{true, false} {
			record := makeFormat1Record(value, 0, now)
			record.Revision = catalog.Revision(revision)
			checkEqual(t, "has_unverified_marker", testutil.MustSucceed(f.node.HasUnverifiedMarker(f.key, record)), expected)
		}
	})
}

func planRestoreOfRecord(t *testing.T, record *register.Record) *machine.RestorePlan {
	var value machine.Value
	checkCode(t, value.DecodeRecord(record), "")
	planner := machine.RestorePlanner{
		Value: &value, Versions: value.Versions, Trash: value.Trash, UnverifiedThrough: value.GetUnverifiedThrough(record),
		FindDueRule: func(*machine.Descriptor, int, bool) (string, bool) { return "", false },
	}
	return planner.PlanRestore()
}

// The only recent write is a purge, during which cluster time lagged by a minute.
func TestRestoreOfFormatVersion1AfterLag(t *testing.T) {
	t.Parallel()
	purged := machine.Descriptor{Timestamp: 10, IsNull: true, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: PurgeVersion}
	plan := planRestoreOfRecord(t, makeFormat1Record(machine.Value{LastTimestamp: 10, Trash: []machine.Descriptor{purged}}, 60_000, 0))
	checkEqual(t, "superseded_count", len(plan.Superseded), 0)
	// The record cannot exclude a client's delete, so the restore names the version and leaves it in the trash.
	checkEqual(t, "restored_count", len(plan.Restored), 0)
	checkEqual(t, "unverified_count", len(plan.Unverified), 1)
}

// One expiry has added the delete marker, and the next has trashed the version.
func TestRestoreOfFormatVersion1WithExpiryMarker(t *testing.T) {
	t.Parallel()
	expired := machine.Descriptor{Timestamp: 10, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: ExpireVersion}
	value := machine.Value{LastTimestamp: 20, Versions: []machine.Descriptor{{Timestamp: 20, IsDeleteMarker: true}}, Trash: []machine.Descriptor{expired}}
	plan := planRestoreOfRecord(t, makeFormat1Record(value, 3000, 10, 20, 0))
	checkEqual(t, "restored_count", len(plan.Restored), 1)
	// The record does not show that an expiry, and not a client, has added the marker.
	checkEqual(t, "is_delete_marker_kept", plan.Versions[0].IsDeleteMarker, true)
}
