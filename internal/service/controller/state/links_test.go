package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func makeLinkStart(bucket catalog.BucketID, link catalog.Link) controlapi.AdminChange {
	change := makeImportStart(bucket, "address")
	change.ChangeImport.Start.Link = &link
	return change
}

func TestLinkOwnsItsTargetAndRole(t *testing.T) {
	t.Parallel()
	t.Run("paused relink", func(t *testing.T) { testLinkOwnership(t, true) })
	t.Run("unpaused relink", func(t *testing.T) { testLinkOwnership(t, false) })
}

func testLinkOwnership(t *testing.T, isRelinkPaused bool) {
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
	relink := makeLinkStart(bucket, catalog.Link{ID: "second", IsPrimary: true})
	relink.ChangeImport.Start.IsPaused = isRelinkPaused
	d.Administer(relink, 0)
	d.Restart()
	second := d.Map().FindBucket(bucket).Import
	if second.Link.Target != target.ID || !first.SuspendsLifecycle() || second.SuspendsLifecycle() == isRelinkPaused {
		t.Errorf("link=%+v, expected target_id=%d, and lifecycle rules only at a primary that adopts nothing", second.Link, target.ID)
	}
	d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{
		Bucket: bucket, LinkMode: &controlapi.LinkMode{PreviousRun: second.Run, IsPrimary: true, IsPaused: true},
	}}, 0)
	if d.Map().FindBucket(bucket).Import.SuspendsLifecycle() {
		t.Error("the lifecycle rules of the primary stay suspended after the end of its adoption")
	}
	d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, Finishes: true}}, 0)
	if !d.Map().IsTargetRemoved(target.ID) {
		t.Error("the target has outlived its link")
	}
}

func TestMirroredRemovalNeedsCurrentLinkAndNoLease(t *testing.T) {
	t.Parallel()
	f := newBreakerFixture(t, 10_000_000, 0)
	requestPermit := func(class controlapi.RemovalClass, objectCount uint32, revision catalog.Revision, expected rpc.Code) {
		t.Helper()
		request := makePermitRequest(f.Driver, class, objectCount, f.bucket)
		request.Lease, request.Removals[0].Revision = controlapi.Lease{}, revision
		f.Execute(state.Command{Permit: request}, expected)
	}
	unlinked := f.Map().Revision
	requestPermit(controlapi.RemovalMirroredDelete, 1, unlinked, rpc.CodeConflict)
	f.Administer(makeLinkStart(f.bucket, catalog.Link{ID: "link"}), 0)
	requestPermit(controlapi.RemovalMirroredDelete, 1, unlinked, rpc.CodeStaleMap)
	requestPermit(controlapi.RemovalExpiry, 1, f.Map().Revision, rpc.CodeConflict)
	// The cluster's hourly limit is 2%, and its daily limit 10%.
	for _, limit := range []struct {
		class       controlapi.RemovalClass
		objectCount uint32
	}{{controlapi.RemovalMirroredDelete, 200_000}, {controlapi.RemovalMirroredExpiry, 1_000_000}} {
		requestPermit(limit.class, limit.objectCount, f.Map().Revision, 0)
		requestPermit(limit.class, 1, f.Map().Revision, rpc.CodeConflict)
		f.resetBreaker(controlapi.BreakerReset{})
		f.resetBreaker(controlapi.BreakerReset{Tenant: 1})
	}
	f.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: f.bucket, LinkMode: &controlapi.LinkMode{
		PreviousRun: f.Map().FindBucket(f.bucket).Import.Run, IsPrimary: true, IsPaused: true,
	}}}, 0)
	requestPermit(controlapi.RemovalMirroredDelete, 1, f.Map().Revision, rpc.CodeConflict)
}
