package importer

import (
	"slices"
	"testing"

	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

func TestDeniedChangesAreDeferredWithoutDelayingOthers(t *testing.T) {
	versions, deleted := []object.SourceVersion{{ID: "new"}}, []Deletion{{ID: "old"}}
	// Each key is named after the action that is denied for it.
	changes := Changes{Protocol: Protocol1, Keys: []KeyChanges{
		{Name: replicateObjectAction, Versions: versions, Deleted: deleted},
		{Name: replicateDeleteAction, Versions: versions, Deleted: deleted},
		{Name: replicateDeleteAction, Versions: []object.SourceVersion{{IsDeleteMarker: true}}},
		{Name: replicateTagsAction, Versions: versions, Edited: []object.VersionID{"new"}},
		{Name: "permitted", Versions: versions, Deleted: deleted},
		{Name: replicateDeleteAction, Versions: []object.SourceVersion{{IsDeleteMarker: true}, versions[0]}},
	}}
	check := func(name, action string) error {
		if name == action {
			return machine.NewError(object.CodeAccessDenied, "action=%s is denied", action)
		}
		return nil
	}
	var applied Changes
	apply := func(message []byte) ([]byte, error) {
		testutil.MustSucceed(applied.UnmarshalMsg(message))
		return (&batchReply{IsDone: true, IncompleteKeys: []int{len(applied.Keys) - 2}}).MarshalMsg(nil)
	}
	var reply batchReply
	testutil.MustSucceed(reply.UnmarshalMsg(testutil.MustSucceed(ApplyPermittedChanges(testutil.MustSucceed(changes.MarshalMsg(nil)), true, check, apply))))
	if keys := applied.Keys; len(keys) != 4 || len(keys[0].Versions) != 1 || len(keys[0].Deleted) != 0 || len(keys[1].Versions) != 1 ||
		len(keys[1].Edited) != 0 || len(keys[2].Deleted) != 1 || !slices.Equal(keys[3].Versions, versions) {
		t.Errorf("applied=%+v, expected all of the permitted key, and of three others only the versions", keys)
	}
	expectedDeletions := []change{{replicateObjectAction, "old"}, {replicateDeleteAction, "old"}}
	if !slices.Equal(reply.IncompleteKeys, []int{4, 0, 2, 3, 5}) || !slices.Equal(reply.FailedDeletions, expectedDeletions) ||
		len(reply.Report.listCauses()) != 5 {
		t.Errorf("reply=%+v, expected the 5 refusals and the failure of the permitted key", reply)
	}

	testutil.MustSucceed(ApplyPermittedChanges(testutil.MustSucceed(changes.MarshalMsg(nil)), false, check, apply))
	if len(applied.Keys) != 2 {
		t.Errorf("applied=%+v at a primary, expected only the two keys with whole histories", applied.Keys)
	}
}
