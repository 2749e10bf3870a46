package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// restoreUnconfirmed restores the encoded backup at the given age, without the nodes' catalogs.
func restoreUnconfirmed(d *statetest.Driver, encoded []byte, age time.Duration) {
	backup := testutil.MustSucceed(state.Decode(encoded))
	backup.SkipIssuedIDs(time.UnixMilli(backup.ClusterTime()).Add(age))
	backup.MarkUnconfirmed()
	d.State = state.New()
	d.Execute(state.Command{Restore: testutil.MustSucceed(state.PrepareRestore(backup, backup.Map()))}, 0)
	d.Administer(controlapi.AdminChange{ResumeRemovals: true}, 0)
}

func confirmBucket(d *statetest.Driver, bucket catalog.BucketID) *catalog.Bucket {
	d.Administer(controlapi.AdminChange{ConfirmBuckets: []catalog.BucketID{bucket, bucket}}, 0)
	return d.Map().FindBucket(bucket)
}

func TestRestoredImportWaitsForConfirmation(t *testing.T) {
	t.Parallel()
	for _, wasPaused := range []bool{false, true} {
		d := statetest.NewDriver(t, 5, 4)
		bucket := createImportedBucket(d)
		d.Administer(makeImportStart(bucket, "old-address"), 0)
		d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, IsPaused: wasPaused}}, 0)
		lostRun := d.Map().Revision + 1000
		restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
		restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
		d.Administer(makeImportStart(bucket, "new-address"), rpc.CodeConflict)
		d.Administer(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket}}, rpc.CodeConflict)
		if imported := d.Map().FindBucket(bucket).Import; !imported.IsOpen() || imported.AcceptsWrites() {
			t.Errorf("import=%+v, expected an open one that accepts no write", imported)
		}
		if confirmed := confirmBucket(d, bucket); confirmed.Unconfirmed != nil || confirmed.Import.IsPaused != wasPaused || confirmed.Import.Run <= lostRun {
			t.Errorf("bucket=%+v import=%+v, expected is_paused=%t and a run above %d", confirmed, confirmed.Import, wasPaused, lostRun)
		}
	}
}

func TestConfirmationUndoesNoLaterDecisionOnALink(t *testing.T) {
	t.Parallel()
	for name, decision := range map[string]controlapi.ImportChange{
		"failover": {LinkMode: &controlapi.LinkMode{IsPrimary: true, IsPaused: true}},
		"unlink":   {Finishes: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := statetest.NewDriver(t, 5, 4)
			bucket := createImportedBucket(d)
			link := makeImportStart(bucket, "old-address")
			link.ChangeImport.Start.Link = &catalog.Link{ID: "link"}
			d.Administer(link, 0)
			restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
			restored := d.Map().FindBucket(bucket).Import
			backfill := &controlapi.ImportChange{Bucket: bucket, LinkMode: &controlapi.LinkMode{PreviousRun: restored.Run}}
			d.Administer(controlapi.AdminChange{ChangeImport: backfill}, rpc.CodeConflict)
			d.Administer(link, rpc.CodeConflict)
			decision.Bucket = bucket
			if decision.LinkMode != nil {
				decision.LinkMode.PreviousRun = restored.Run
			}
			d.Administer(controlapi.AdminChange{ChangeImport: &decision}, 0)
			if d.Map().FindBucket(bucket).GetUnconfirmed().HasImport || restored.AcceptsWrites() || confirmBucket(d, bucket).Import.AcceptsWrites() {
				t.Errorf("import=%+v, expected a decided one that has never accepted a write", d.Map().FindBucket(bucket).Import)
			}
		})
	}
}

func TestRestoredPurgeNeedsANewOrder(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	bucket, order := d.CreateBucket(1, "purged"), controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Tenant: 1}}
	d.Administer(order, 0)
	restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
	if restored := d.Map().FindBucket(bucket); !restored.GetUnconfirmed().HasPurge || restored.State != catalog.BucketActive {
		t.Errorf("bucket=%+v, expected an active one that names its purge order", restored)
	}
	d.Administer(order, 0)
	if ordered := d.Map().FindBucket(bucket); ordered.GetUnconfirmed().HasPurge || ordered.IsTrashRetained() {
		t.Errorf("bucket=%+v, expected a purge that can finish", ordered)
	}
}

func TestRestoredLifecycleRulesWaitForTheirTenant(t *testing.T) {
	t.Parallel()
	checkDocumentAwaitsTenant(t, catalog.LifecycleDocument, func(orders catalog.UnconfirmedOrders) bool { return orders.HasLifecycle })
}

func TestRestoredVersioningWaitsForItsTenant(t *testing.T) {
	t.Parallel()
	checkDocumentAwaitsTenant(t, catalog.VersioningDocument, func(orders catalog.UnconfirmedOrders) bool { return orders.HasVersioning })
}

func checkDocumentAwaitsTenant(t *testing.T, documentName string, isSuspended func(catalog.UnconfirmedOrders) bool) {
	d := statetest.NewDriver(t, 5, 4)
	bucket := d.CreateBucket(1, "expiring")
	storeDocument := func(name string) bool {
		configuration := &controlapi.BucketConfiguration{Bucket: bucket, IfRevision: d.Map().FindBucket(bucket).Revision, Name: name, Document: []byte{1}}
		d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Configure: configuration}}, 0)
		return isSuspended(d.Map().FindBucket(bucket).GetUnconfirmed())
	}
	storeDocument(documentName)
	restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
	if !storeDocument("policy") || storeDocument(documentName) {
		t.Error("expected the suspension to end with a new document of that name, and not with another")
	}
}

func TestRestorePassesTheRevisionsOfEarlierRestores(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	older := d.Snapshot().Encode()
	d.RaiseClusterTime(d.ClusterTime() + (24 * time.Hour).Milliseconds())
	newer := d.Snapshot().Encode()
	restoreUnconfirmed(d, older, 25*time.Hour)
	restoreAtTime(d, older, d.Map(), 25*time.Hour+10*time.Second)
	issued := d.Map().Revision
	restoreUnconfirmed(d, newer, time.Hour+time.Minute)
	if d.Map().Revision <= issued {
		t.Errorf("revision=%d, expected one above %d", d.Map().Revision, issued)
	}
}

func TestUnconfirmedRestoreAssumesThatEveryDeviceHasStarted(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6), statetest.MakeNodeSpec(7)}}, 0)
	restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
	for device, found := range map[ring.DeviceID]controlapi.Position{6: {}, 7: {Incarnation: 1, Sequence: 9}} {
		if d.Map().FindDevice(device).Incarnation == 0 {
			t.Errorf("device=%d has incarnation=0, so no recovery waits for it", device)
		}
		if started := d.StartDevice(device, found); started.IsFirst || started.HasLostData != (found.Incarnation == 0) {
			t.Errorf("device=%d found=%+v started=%+v, expected a loss only for an empty disk", device, found, started)
		}
	}
}
