package object

import (
	"testing"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

func planRestoreOfRecord(t *testing.T, record *register.Record) *restorePlan {
	var value objectValue
	checkCode(t, value.decodeRecord(record), "")
	planner := restorePlanner{
		value: &value, versions: value.Versions, trash: value.Trash, unverifiedThrough: value.getUnverifiedThrough(record),
		findDueRule: func(*descriptor, int, bool) (string, bool) { return "", false },
	}
	return planner.planRestore()
}

// The only recent write is a purge, during which cluster time lagged by a minute.
func TestRestoreOfFormatVersion1AfterLag(t *testing.T) {
	purged := descriptor{Timestamp: 10, IsNull: true, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: PurgeVersion}
	plan := planRestoreOfRecord(t, makeFormat1Record(objectValue{LastTimestamp: 10, Trash: []descriptor{purged}}, 60_000, 0))
	checkEqual(t, "superseded_count", len(plan.superseded), 0)
	testutil.ExpectFailure(t, "a version that no client has deleted stays in the trash of format version 1",
		len(plan.restored) == 0 && len(plan.unverified) == 1)
}

// One expiry has added the delete marker, and the next has trashed the version.
func TestRestoreOfFormatVersion1WithExpiryMarker(t *testing.T) {
	expired := descriptor{Timestamp: 10, Size: 1, Blob: blob.Ref{Size: 1}, TrashedAt: 1, TrashedBy: ExpireVersion}
	value := objectValue{LastTimestamp: 20, Versions: []descriptor{{Timestamp: 20, IsDeleteMarker: true}}, Trash: []descriptor{expired}}
	plan := planRestoreOfRecord(t, makeFormat1Record(value, 3000, 10, 20, 0))
	checkEqual(t, "restored_count", len(plan.restored), 1)
	testutil.ExpectFailure(t, "a restore keeps the delete marker of an expiry in format version 1", plan.versions[0].IsDeleteMarker)
}
