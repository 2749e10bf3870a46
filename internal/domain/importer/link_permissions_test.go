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
		return (&batchReply{IsDone: true, IncompleteKeys: []int{1}}).MarshalMsg(nil)
	}
	var reply batchReply
	testutil.MustSucceed(reply.UnmarshalMsg(testutil.MustSucceed(ApplyPermittedChanges(testutil.MustSucceed(changes.MarshalMsg(nil)), check, apply))))
	if keys := applied.Keys; len(keys) != 2 || len(keys[0].Versions) != 1 || len(keys[0].Deleted) != 0 || len(keys[1].Deleted) != 1 {
		t.Errorf("applied=%+v, expected the versions of the second key, and all of the last", keys)
	}
	expectedDeletions := []change{{replicateObjectAction, "old"}, {replicateDeleteAction, "old"}}
	if !slices.Equal(reply.IncompleteKeys, []int{4, 0, 2, 3}) || !slices.Equal(reply.FailedDeletions, expectedDeletions) ||
		len(reply.Report.listCauses()) != 4 {
		t.Errorf("reply=%+v, expected the 4 refusals and the failure of the last key", reply)
	}

	changes.Protocol = BaseProtocol
	if _, err := ApplyPermittedChanges(testutil.MustSucceed(changes.MarshalMsg(nil)), check, apply); object.GetCode(err) != object.CodeAccessDenied {
		t.Errorf("error=%v for BaseProtocol, expected AccessDenied", err)
	}
}
