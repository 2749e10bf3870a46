package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func makeLinkStart(bucket catalog.BucketID, link catalog.Link) controlapi.AdminChange {
	change := makeImportStart(bucket, "address")
	change.ChangeImport.Start.Link = &link
	return change
}

func TestLinkOwnsItsTargetAndRole(t *testing.T) {
	d := statetest.NewDriver(t, 5, 4)
	bucket := createImportedBucket(d)
	d.Administer(makeLinkStart(bucket, catalog.Link{ID: "first"}), 0)
	first := d.Map().FindBucket(bucket).Import
	target := *d.Map().FindTarget(first.Link.Target)
	target.LinkedBucket = 0
	d.Administer(controlapi.AdminChange{PutTarget: &target}, rpc.CodeConflict)
	d.Administer(controlapi.AdminChange{RemoveTarget: target.Name}, rpc.CodeConflict)
	d.Administer(makeImportStart(bucket, "address"), rpc.CodeConflict)
	d.Administer(makeLinkStart(bucket, catalog.Link{ID: "first", IsPrimary: true}), rpc.CodeConflict)

	failover := controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{
		Bucket: bucket, LinkMode: &controlapi.LinkMode{PreviousRun: first.Run, IsPrimary: true, IsPaused: true},
	}}
	if result := d.Administer(failover, 0); !result.IsRestricting {
		t.Error("a failover returns before the writes of the other site have ended")
	}
	d.Administer(failover, rpc.CodeConflict)
	d.Administer(makeLinkStart(bucket, catalog.Link{ID: "second", IsPrimary: true}), 0)
	d.Restart()
	second := d.Map().FindBucket(bucket).Import
	if second.Link.Target != target.ID || !first.SuspendsLifecycle() || second.SuspendsLifecycle() {
		t.Errorf("link=%+v, expected target_id=%d, and lifecycle rules only at a primary", second.Link, target.ID)
	}
	d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, Finishes: true}}, 0)
	if !d.Map().IsTargetRemoved(target.ID) {
		t.Error("the target has outlived its link")
	}
}
