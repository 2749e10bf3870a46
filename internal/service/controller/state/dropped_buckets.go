package state

import (
	"cmp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// recoverBucket gives the records of a dropped bucket a catalog entry.
func (t *transaction) recoverBucket(recovery *controlapi.BucketRecovery) error {
	if err := cmp.Or(catalog.ValidateBucketName(recovery.Name), t.checkTenantIsActive(recovery.Tenant)); err != nil {
		return err
	}
	switch {
	case !t.current.IsBucketDropped(recovery.Bucket) || t.current.GetRestoreEpoch() == 0:
		return rpc.Errorf(rpc.CodeConflict, "no restore has dropped bucket_id=%d", recovery.Bucket)
	case t.current.FindBucketByName(recovery.Name) != nil:
		return rpc.Errorf(rpc.CodeConflict, "bucket=%q already exists", recovery.Name)
	case !t.current.HasRing(recovery.Policy):
		return rpc.Errorf(rpc.CodeConflict, "policy=%d has no ring: add nodes first", recovery.Policy)
	}
	bucket := &catalog.Bucket{
		ID: recovery.Bucket, Name: recovery.Name, Tenant: recovery.Tenant, Policy: recovery.Policy, CreatedAt: t.command.ReferenceTime,
		StateSince: t.persistent.ClusterTime, Unconfirmed: new(catalog.UnconfirmedOrders), RecoveredEpoch: uint32(t.current.GetRestoreEpoch()),
		HasSequencerPrefix: t.current.ClusterVersion.Permits(rpc.GateEventDetails),
	}
	if err := t.checkCatalogLimits(bucket); err != nil {
		return err
	}
	t.putBucket(addVersioning(bucket, t.current.FindDroppedVersioning(bucket.ID)))
	// The surveys have omitted its copies.
	t.persistent.Surveys, t.result.IsRestricting = t.persistent.Surveys.RetainComparisonTimes(t.current, t.persistent.ClusterTime), true
	return nil
}

// refuteSurveysOfDroppedBuckets precedes the activation of version. The surveys before rpc.GateBucketRecovery omit dropped buckets.
func (t *transaction) refuteSurveysOfDroppedBuckets(version rpc.ClusterVersion) {
	isRestored := t.persistent.IncarnationFloor > 0
	if isRestored && version.Permits(rpc.GateBucketRecovery) && !t.current.ClusterVersion.Permits(rpc.GateBucketRecovery) {
		for policy := range t.persistent.Surveys {
			t.persistent.Surveys.refuteSurveys(ring.Policy(policy))
		}
	}
}

// addDroppedBuckets adds to snapshot, which has the revision and the epoch of the restore, the buckets of the backup s that an
// earlier restore has dropped from newest, and their tenants. It omits one whose name, or whose tenant's name, is taken.
func (s *State) addDroppedBuckets(snapshot *catalog.Delta, newest *catalog.Map) {
	if !newest.ClusterVersion.Permits(rpc.GateBucketRecovery) {
		return
	}
	isAdded := map[catalog.TenantID]bool{}
	for bucket := range s.current.AllBucketsByName() {
		if !newest.IsBucketDropped(bucket.ID) || newest.FindBucketByName(bucket.Name) != nil || !newest.HasRing(bucket.Policy) {
			continue
		}
		if tenant := *s.current.FindTenant(bucket.Tenant); newest.FindTenant(tenant.ID) == nil && !isAdded[tenant.ID] {
			if newest.FindTenantByName(tenant.Name) != nil {
				continue
			}
			tenant.IsPurging, isAdded[tenant.ID] = false, true
			snapshot.Tenants = append(snapshot.Tenants, &tenant)
		}
		recovered := suspendBucket(*bucket, snapshot.Revision)
		recovered.RecoveredEpoch = uint32(snapshot.Epoch)
		if bucket.Import.FindLink() != nil {
			// newest lacks the queue of the link.
			recovered = endImport(recovered, catalog.ImportFinished)
			dropSupersededOrders(recovered, recovered)
		}
		snapshot.Buckets = append(snapshot.Buckets, addVersioning(recovered, newest.FindDroppedVersioning(bucket.ID)))
	}
}
