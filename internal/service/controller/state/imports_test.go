package state_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func createImportedBucket(d *statetest.Driver) catalog.BucketID {
	creation := &controlapi.BucketCreation{Tenant: 1, Name: "imported", Policy: ring.Hot, Configurations: map[string][]byte{"kept": {1}}}
	return d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: creation}}, 0).Bucket
}

func makeImportStart(bucket catalog.BucketID, secret string) controlapi.AdminChange {
	return controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{
		Bucket: bucket, MissingDocuments: map[string][]byte{"kept": {2}, "added": {3}},
		Start: &catalog.Import{SourceBucket: "source", Concurrency: 1, Credential: &catalog.AccessKey{ID: secret[:3], Secret: secret}},
	}}
}

func TestImportNeverReopens(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	bucket := createImportedBucket(d)
	finish := controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: bucket, Finishes: true}}
	d.Administer(finish, rpc.CodeNotFound)
	d.Administer(makeImportStart(bucket, "old-address"), 0)
	first := d.Map().FindBucket(bucket).Import
	other := makeImportStart(bucket, "new-address")
	other.ChangeImport.Start.SourceBucket = "other"
	d.Administer(other, rpc.CodeConflict)
	if result := d.Administer(makeImportStart(bucket, "new-address"), 0); !result.IsRestricting {
		t.Error("a new run returns before the writes of the previous one have ended")
	}
	d.Restart()
	stored := d.Map().FindBucket(bucket)
	if stored.Import.ID != first.ID || stored.Import.PermitsRun(first.Run) || stored.Configurations["kept"][0] != 1 || len(stored.Configurations) != 2 {
		t.Errorf("bucket=%+v import=%+v, expected the same ID, a new run, and only the missing document added", stored, stored.Import)
	}
	if encoded := d.Map().Snapshot().WithoutSecrets().Encode(); bytes.Contains(encoded, []byte("-address")) {
		t.Error("the catalog without access keys holds the credential of an import")
	}
	d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
	d.Administer(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
	for _, suspendsLifecycle := range []bool{true, false} {
		d.Administer(makeImportStart(bucket, "new-address"), rpc.CodeConflict)
		if imported := d.Map().FindBucket(bucket).Import; imported.Credential != nil || imported.SuspendsLifecycle() != suspendsLifecycle {
			t.Errorf("import=%+v, expected no credential and suspends_lifecycle=%t", imported, suspendsLifecycle)
		}
		d.Administer(finish, 0)
	}
}

func TestRotationSealsOnlyTheCurrentCredentialOfAnImport(t *testing.T) {
	t.Parallel()
	d, key := statetest.NewDriver(t, 5, 4), new(keyring.RecoveryKey).DeriveMasterKey(1)
	bucket := createImportedBucket(d)
	d.Administer(makeImportStart(bucket, "old-address"), 0)
	outdated := state.PlanRotation(d.Map(), key, 10)
	d.Administer(makeImportStart(bucket, "new-address"), 0)
	backup := d.Snapshot().Encode()
	d.Execute(state.Command{Rotate: outdated}, 0)
	d.Execute(state.Command{Rotate: state.PlanRotation(d.Map(), key, 10)}, 0)
	for _, encoded := range [][]byte{d.Snapshot().Encode(), testutil.MustSucceed(state.SealRestore(backup, key))} {
		secret, err := key.OpenSecret(testutil.MustSucceed(state.Decode(encoded)).Map().FindBucket(bucket).Import.Credential)
		if secret != "new-address" || bytes.Contains(encoded, []byte(secret)) {
			t.Errorf("secret=%q error=%v, expected only the sealed new-address", secret, err)
		}
	}
}

func TestRevokedAccessKeyIsNotCreatedAgain(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	creation := controlapi.AdminChange{CreateAccessKey: &catalog.AccessKey{ID: "existing", Secret: "existing-secret", Tenant: 1}}
	d.Administer(creation, 0)
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "existing"}, 0)
	d.Administer(creation, rpc.CodeConflict)
}

func TestRevocationOutlastsRestoreOfOlderBackup(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	creation := controlapi.AdminChange{CreateAccessKey: &catalog.AccessKey{ID: "existing", Secret: "existing-secret", Tenant: 1}}
	d.Administer(creation, 0)
	backup := testutil.MustSucceed(state.Decode(d.Snapshot().Encode()))
	d.Administer(controlapi.AdminChange{RevokeAccessKey: "existing"}, 0)
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, d.Map()))))
	d.Administer(creation, rpc.CodeConflict)
}
