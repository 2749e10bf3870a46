package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// MarkUnconfirmed precedes the PrepareRestore of a catalog that the nodes have not confirmed as the latest. Such a catalog
// keeps its restrictions, but permits no background job to add or remove a version. The Command must activate
// rpc.GateRestoreConfirmation.
func (s *State) MarkUnconfirmed() { s.isUnconfirmed = true }

// suspendOrders edits snapshot, which has the revision of the restore.
func (s *State) suspendOrders(snapshot *catalog.Delta) {
	for index, tenant := range snapshot.Tenants {
		if tenant.IsPurging {
			snapshot.Tenants[index] = new(*tenant)
			snapshot.Tenants[index].IsPurging = false
		}
	}
	for index, bucket := range snapshot.Buckets {
		if !bucket.IsFinished() {
			snapshot.Buckets[index] = suspendBucket(*bucket, snapshot.Revision)
		}
	}
	clear(s.persistent.AllowedPurges)
	// Those buckets may have been recovered since. The devices report the others again.
	snapshot.FinishedDroppedBuckets = nil
	// A replaced disk may have returned and voted since, and a copy of it would then pass for it.
	for index, device := range snapshot.Devices {
		if device.Replaced != nil {
			snapshot.Devices[index] = new(*device)
			snapshot.Devices[index].Replaced = nil
		}
	}
}

func suspendBucket(bucket catalog.Bucket, revision catalog.Revision) *catalog.Bucket {
	orders := bucket.GetUnconfirmed()
	orders.HasLifecycle = bucket.Configurations[catalog.LifecycleDocument] != nil
	orders.HasVersioning = bucket.Configurations[catalog.VersioningDocument] != nil
	if bucket.State == catalog.BucketPurging {
		orders.HasPurge, bucket.State, bucket.PurgeAfter = true, catalog.BucketActive, 0
	}
	if bucket.Import.IsOpen() {
		// The import stays open, so the records keep their marks.
		orders.ResumesImport = orders.ResumesImport || !bucket.Import.IsPaused
		bucket.Import = new(*bucket.Import)
		orders.HasImport, bucket.Import.IsPaused, bucket.Import.Run = true, true, revision
	}
	bucket.Unconfirmed, bucket.Revision = &orders, revision
	return &bucket
}

// confirmBuckets ends the suspensions of the buckets with ids, and skips those that have none. It orders no purge.
func (t *transaction) confirmBuckets(ids []catalog.BucketID) error {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		bucket, err := t.getBucket(id)
		if err != nil {
			return err
		}
		if bucket.Unconfirmed == nil {
			continue
		}
		confirmed := *bucket
		confirmed.Unconfirmed = nil
		if bucket.Unconfirmed.ResumesImport {
			confirmed.Import = new(*bucket.Import)
			confirmed.Import.IsPaused = false
		}
		t.putBucket(&confirmed)
	}
	return nil
}

// checkImportIsConfirmed permits only the changes that end an unconfirmed import or link, or fence the other site.
func checkImportIsConfirmed(bucket *catalog.Bucket, change *controlapi.ImportChange) error {
	isFence := change.LinkMode != nil && change.LinkMode.IsPaused
	if !bucket.GetUnconfirmed().HasImport || change.Start == nil && (isFence || change.LinkMode == nil && change.Finishes) {
		return nil
	}
	return rpc.Errorf(rpc.CodeConflict, "the import or link of bucket=%q is from a restored backup, and may have ended since: "+
		"review it with `ringstore controller confirm %s --dry-run`", bucket.Name, bucket.Name)
}

// dropSupersededOrders removes from updated, which replaces previous, the suspension of each order that a new command has replaced.
func dropSupersededOrders(previous, updated *catalog.Bucket) {
	if updated.Unconfirmed == nil {
		return
	}
	orders := *updated.Unconfirmed
	if orders.HasImport && (!updated.Import.IsOpen() || updated.Import.Run != previous.Import.Run) {
		orders.HasImport, orders.ResumesImport = false, false
	}
	orders.HasPurge = orders.HasPurge && updated.State != catalog.BucketPurging
	updated.Unconfirmed = &orders
	if updated.IsFinished() {
		updated.Unconfirmed = nil
	}
}

// confirmDocument ends the suspension of the document name of updated, which a client has replaced or deleted.
func confirmDocument(updated *catalog.Bucket, name string) {
	if updated.Unconfirmed == nil {
		return
	}
	orders := *updated.Unconfirmed
	orders.HasLifecycle = orders.HasLifecycle && name != catalog.LifecycleDocument
	orders.HasVersioning = orders.HasVersioning && name != catalog.VersioningDocument
	updated.Unconfirmed = &orders
}
