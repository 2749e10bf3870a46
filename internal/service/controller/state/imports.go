package state

import (
	"cmp"
	"maps"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/transport/rpc"
)

// MaxImportConcurrency bounds catalog.Import.Concurrency.
const MaxImportConcurrency = 16384

func (t *transaction) changeImport(change *controlapi.ImportChange) error {
	if !t.current.ClusterVersion.Permits(rpc.GateImport) {
		return rpc.Errorf(rpc.CodeConflict, "an import needs cluster_version=%d, and %d is active: finish the upgrade",
			rpc.GateImport, t.current.ClusterVersion)
	}
	bucket, err := t.getBucket(change.Bucket)
	if err != nil {
		return err
	}
	if err := checkImportIsConfirmed(bucket, change); err != nil {
		return err
	}
	existing := bucket.Import
	switch {
	case bucket.State != catalog.BucketActive:
		return rpc.Errorf(rpc.CodeConflict, "bucket=%q has state=%v, expected active", bucket.Name, bucket.State)
	case change.Start != nil && change.Start.Link != nil:
		if bucket, err = t.linkBucket(bucket, change); err != nil {
			return err
		}
	case change.LinkMode != nil:
		if bucket, err = t.setLinkMode(bucket, *change.LinkMode); err != nil {
			return err
		}
	case existing.FindLink() != nil && !change.Finishes:
		return rpc.Errorf(rpc.CodeConflict, "bucket=%q is replicated: use `ringstore replication`", bucket.Name)
	case existing == nil && change.Start == nil:
		return rpc.Errorf(rpc.CodeNotFound, "bucket=%q has no import", bucket.Name)
	case existing != nil && !existing.IsOpen() && !change.Finishes:
		return rpc.Errorf(rpc.CodeConflict, "the import of bucket=%q has ended, and another could revive deleted objects", bucket.Name)
	case change.Finishes:
		t.removeLinkTarget(existing.Link)
		bucket = endImport(bucket, catalog.ImportFinished)
	case change.Start != nil:
		if bucket, err = t.startImport(bucket, change); err != nil {
			return err
		}
	default:
		bucket = bucket.WithImport(new(*existing))
		bucket.Import.IsPaused = change.IsPaused
	}
	t.putBucket(bucket)
	t.result.IsRestricting = true
	return nil
}

// startImport returns a copy of bucket with a new run.
func (t *transaction) startImport(bucket *catalog.Bucket, change *controlapi.ImportChange) (*catalog.Bucket, error) {
	started, existing := *change.Start, bucket.Import
	switch {
	case started.Credential == nil || started.SourceBucket == "" || started.State != catalog.ImportOpen:
		return nil, rpc.Errorf(rpc.CodeInvalid, "the import of bucket=%q needs a source bucket and credentials", bucket.Name)
	case started.Concurrency < 1 || started.Concurrency > MaxImportConcurrency:
		return nil, rpc.Errorf(rpc.CodeInvalid, "concurrency=%d is not between 1 and %d", started.Concurrency, MaxImportConcurrency)
	case existing != nil && existing.SourceBucket != started.SourceBucket:
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q imports source_bucket=%q, not %.64q", bucket.Name, existing.SourceBucket,
			started.SourceBucket)
	case existing == nil && started.IsDryRun:
		return nil, rpc.Errorf(rpc.CodeNotFound, "bucket=%q has no import to verify", bucket.Name)
	}
	started.Run = t.current.Revision + 1
	started.ID = cmp.Or(existing, &catalog.Import{ID: started.Run}).ID
	updated := bucket.WithImport(&started)
	updated.Configurations = maps.Collect(maps.All(change.MissingDocuments))
	maps.Copy(updated.Configurations, bucket.Configurations)
	return updated, cmp.Or(CheckTargetCredential(started.Credential), checkConfigurations(updated.Configurations))
}

// endImport returns a copy of bucket whose import has state and no credential.
func endImport(bucket *catalog.Bucket, state catalog.ImportState) *catalog.Bucket {
	ended := bucket.Import.WithCredential(nil)
	ended.State = state
	return bucket.WithImport(ended)
}

// sealImports returns the buckets whose import credentials it has sealed under key, as PlanRotation does for access keys.
func sealImports(m *catalog.Map, key keyring.MasterKey) (buckets []*catalog.Bucket) {
	for bucket := range m.AllBuckets() {
		if !bucket.Import.IsOpen() {
			continue
		}
		if current := bucket.Import.Credential.SealedSecret; current != nil && current.MasterKey == key.ID() {
			continue
		}
		if sealed, err := key.SealSecret(key.ID(), bucket.Import.Credential); err == nil {
			buckets = append(buckets, bucket.WithImport(bucket.Import.WithCredential(sealed)))
		}
	}
	return buckets
}

// adoptSealedImports takes only the credentials, and skips one that was dropped or replaced since sealImports.
func (t *transaction) adoptSealedImports(buckets []*catalog.Bucket) {
	delta := t.editCatalog()
	for _, sealed := range buckets {
		credential := sealed.Import.Credential
		if bucket := t.current.FindBucket(sealed.ID); bucket.Import.IsOpen() && bucket.Import.Credential.ID == credential.ID {
			delta.Buckets = append(delta.Buckets, bucket.WithImport(bucket.Import.WithCredential(credential)))
		}
	}
}
