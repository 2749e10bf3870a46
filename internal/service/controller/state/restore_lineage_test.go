package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestAccessOfAnotherRestoreIsRefusedAtEqualRevisions(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	tenant := d.CreateTenant("studio")
	key := catalog.MakeObjectKey(d.CreateBucket(tenant, "footage"), "master")
	earlier, backup := d.Map().MakeAccess(tenant), testutil.MustSucceed(state.Decode(d.Snapshot().Encode()))
	encoded := testutil.MustSucceed(state.PrepareRestore(backup, backup.Map()))
	restoreBackup := func(id controlapi.RequestID) catalog.Access {
		d.State = state.New()
		d.Execute(state.Command{ID: id, Restore: encoded}, 0)
		d.Restart()
		return d.Map().MakeAccess(tenant)
	}
	discarded, current := restoreBackup(controlapi.RequestID{1}), restoreBackup(controlapi.RequestID{2})
	if discarded.Revision != current.Revision {
		t.Fatalf("revisions=%d and %d, expected equal ones", discarded.Revision, current.Revision)
	}
	route := catalog.Route{Partition: testutil.MustSucceed(d.Map().Locate(key)).Partition}
	for access, expected := range map[catalog.Access]rpc.Code{discarded: rpc.CodeStaleMap, current: 0, earlier: 0} {
		if err := d.Map().CheckKey(route, key, access); rpc.GetCode(err) != expected {
			t.Errorf("access=%+v has error=%v, expected code=%v", access, err, expected)
		}
	}
	creation := &controlapi.BucketCreation{Tenant: tenant, Name: "next"}
	d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: creation, Access: discarded}}, rpc.CodeStaleMap)
	d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: creation, Access: current}}, 0)
}
