package machine

import (
	"errors"
	"testing"

	"ringstore/internal/cluster/catalog"
)

func TestAbsenceProvesOnlyDeletionByClientUnderCurrentLink(t *testing.T) {
	const id, deletedAt, markID = "removed", 1000, 7
	digest := new(SourceVersion{ID: id}.MakeDescriptor()).ComputeSourceDigest()
	for name, testCase := range map[string]struct {
		cause             removalCause
		link              *catalog.Link
		expectedDeletedAt int64
	}{
		"deletion by a client":     {removedByClient, &catalog.Link{MarkID: markID}, deletedAt},
		"unknown cause":            {0, &catalog.Link{MarkID: markID}, 0},
		"restore of the trash":     {removedByRestore, &catalog.Link{MarkID: markID}, deletedAt},
		"expiry at the other site": {removedByOtherSiteExpiry, &catalog.Link{MarkID: markID}, 0},
		"later link":               {removedByClient, &catalog.Link{MarkID: markID + 1}, 0},
		"no link":                  {removedByClient, nil, 0},
	} {
		removed := removedSource{Digest: digest, DeletedAt: deletedAt, Cause: testCase.cause}
		value := Value{ImportMark: &ImportMark{MarkID: markID, Removed: []removedSource{removed}}}
		failure, found := errors.AsType[*Error](value.ExplainAbsence(testCase.link, id, AbsentSelector))
		if !found || failure.DeletedAt != testCase.expectedDeletedAt {
			t.Errorf("%s: error=%#v, expected deleted_at=%d", name, failure, testCase.expectedDeletedAt)
		}
	}
}

func TestAbsenceProvesExpiryOnlyAtPrimary(t *testing.T) {
	for _, id := range []VersionID{"expired", NullVersion} {
		removed := describeRemoved(new(SourceVersion{ID: id, ModifiedAt: 1, ETag: "etag"}.MakeDescriptor()), 1000)
		removed.Expiry = expiredLocalWrite
		for _, isPrimary := range []bool{false, true} {
			value := Value{ImportMark: &ImportMark{Removed: []removedSource{removed}}}
			failure, _ := errors.AsType[*Error](value.ExplainAbsence(&catalog.Link{IsPrimary: isPrimary}, id, AbsentSelector))
			if failure.IsExpired != isPrimary || (failure.DeletedAt == removed.DeletedAt) != isPrimary {
				t.Errorf("version_id=%s is_primary=%t: error=%#v", id, isPrimary, failure)
			}
		}
	}
}

func TestRestoreReturnsNullVersionThatWasFetchedAgain(t *testing.T) {
	current := Descriptor{Timestamp: 9_000_000}
	written := Descriptor{Timestamp: 1_000_500, IsNull: true, NoncurrentSince: current.Timestamp, TrashedBy: ExpireVersion, TrashedAt: 1}
	fetched := written
	fetched.Timestamp, fetched.TrashedAt, fetched.Attributes.Source = 1_000_000, 2, &Source{ModifiedAt: 1000, IsReplica: true}
	value := &Value{Versions: []Descriptor{current}, Trash: []Descriptor{written, fetched}}
	value.AddDeletedTimestamp(written.Timestamp)
	planner := RestorePlanner{
		Value: value, Versions: value.Versions, Trash: value.Trash, FindDueRule: func(*Descriptor, int, bool) (string, bool) { return "", false },
	}
	if plan := planner.PlanRestore(); len(plan.Restored) != 1 || plan.Restored[0].Timestamp != fetched.Timestamp {
		t.Errorf("restored=%+v, expected only the entry with timestamp=%d", plan.Restored, fetched.Timestamp)
	}
}

func TestMirroredDeleteWithLaterDateIsNoUndelete(t *testing.T) {
	value := Value{ImportMark: &ImportMark{Removed: []removedSource{
		{Digest: 1, DeletedAt: 900, Cause: removedByClient, IsMirrored: true},
		{Digest: 2, DeletedAt: 100, Expiry: expiredLocalWrite},
	}}}
	if write := value.DescribeLatestWrite(ExpiredWrite{Digest: 2}); write.UndeletedAt != 0 {
		t.Errorf("undeleted_at=%d is from the clock of the other site, expected 0", write.UndeletedAt)
	}
}
