package state_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestNewerBackupReturnsDroppedBuckets(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	deleted := d.CreateBucket(1, "deleted")
	older := d.Snapshot().Encode()
	tenant := d.CreateTenant("later")
	dropped, replaced := d.CreateBucket(tenant, "dropped"), d.CreateBucket(1, "reused")
	newer := d.Snapshot().Encode()
	restoreUnconfirmed(d, older, time.Hour)
	successor := d.CreateBucket(1, "reused")
	d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: deleted}}, 0)
	expectedState := d.Map().FindBucket(deleted).State

	restoreConfirmed(d, newer)
	m := d.Map()
	if bucket := m.FindBucket(dropped); bucket == nil || bucket.Unconfirmed == nil || bucket.RecoveredEpoch == 0 || m.FindTenant(tenant) == nil {
		t.Errorf("bucket=%+v tenant=%+v, expected an unconfirmed bucket with a stale index, and its tenant", bucket, m.FindTenant(tenant))
	}
	if !m.IsBucketDropped(replaced) || m.FindBucketByName("reused").ID != successor || m.FindBucket(deleted).State != expectedState {
		t.Error("the backup has replaced a bucket of the nodes' catalog")
	}
}

func TestOnlyDroppedBucketIsRecovered(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	kept := d.CreateBucket(1, "kept")
	backup := d.Snapshot().Encode()
	recovery := controlapi.BucketRecovery{Bucket: d.CreateBucket(1, "dropped"), Name: "recovered", Tenant: 1}
	restoreUnconfirmed(d, backup, time.Hour)
	for _, modify := range []func(*controlapi.BucketRecovery){
		func(r *controlapi.BucketRecovery) { r.Bucket = kept },
		func(r *controlapi.BucketRecovery) { r.Bucket = d.Map().LastDroppedBucket + 1 },
		func(r *controlapi.BucketRecovery) { r.Name = "kept" },
		func(r *controlapi.BucketRecovery) { r.Policy = ring.Cold },
	} {
		invalid := recovery
		modify(&invalid)
		d.Administer(controlapi.AdminChange{RecoverBucket: &invalid}, rpc.CodeConflict)
	}
	d.Administer(controlapi.AdminChange{RecoverBucket: &recovery}, 0)
	if bucket := d.Map().FindBucketByName("recovered"); bucket.ID != recovery.Bucket || d.CreateBucket(1, "later") <= d.Map().LastDroppedBucket {
		t.Errorf("bucket=%+v, expected bucket_id=%d, and later IDs above all dropped ones", bucket, recovery.Bucket)
	}
}

func TestDroppedBucketReturnsWithItsVersioning(t *testing.T) {
	t.Parallel()
	for _, usesBackup := range []bool{false, true} {
		d := statetest.NewDriver(t, 5, 4)
		older := d.Snapshot().Encode()
		buckets := []catalog.BucketID{d.CreateBucket(1, "bucket-0"), d.CreateBucket(1, "bucket-1"), d.CreateBucket(1, "bucket-2")}
		newer := d.Snapshot().Encode()
		restoreUnconfirmed(d, older, time.Hour)
		evidence := []catalog.BucketEvidence{{Bucket: buckets[2]}, {Bucket: buckets[0]}}
		if !reportEvidence(d, "enabled", evidence...) || reportEvidence(d, "other", evidence...) {
			t.Fatal("the evidence of dropped buckets must change the catalog exactly once")
		}
		if usesBackup {
			restoreConfirmed(d, newer)
		}
		for index, expected := range []string{"enabled", "", "enabled"} {
			if !usesBackup {
				recovery := &controlapi.BucketRecovery{Bucket: buckets[index], Name: fmt.Sprint("bucket-", index), Tenant: 1}
				d.Administer(controlapi.AdminChange{RecoverBucket: recovery}, 0)
			}
			if document := d.Map().FindBucket(buckets[index]).Configurations[catalog.VersioningDocument]; string(document) != expected {
				t.Errorf("uses_backup=%t index=%d: versioning=%q, expected %q", usesBackup, index, document, expected)
			}
		}
	}
}
