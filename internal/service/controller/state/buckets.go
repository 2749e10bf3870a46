package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	maxDocumentCount = 32
	// DeletionTimeout is the cluster time after which a deleting bucket becomes active again, so that
	// a gateway that dies during DeleteBucket does not block writes permanently.
	DeletionTimeout = 2 * time.Minute
)

func (t *transaction) changeBucket(change *controlapi.BucketChange) error {
	if tenant := t.current.FindTenant(change.Access.Tenant); tenant != nil && change.Access.Revision < tenant.Revision {
		return rpc.Errorf(rpc.CodeStaleMap, "the change was authorized at revision=%d, and the keys of tenant=%q changed at revision=%d",
			change.Access.Revision, tenant.Name, tenant.Revision)
	}
	if err := t.current.CheckLineage(change.Access); err != nil {
		return err
	}
	return executeSelected(
		bindOperation(change.Create, t.createBucket),
		bindOperation(change.Configure, t.configureBucket),
		bindOperation(change.SetState, t.transitionBucket),
	)
}

// CheckBucketChange returns the error with which Apply would refuse a change that carries documents. It changes nothing.
func (s *State) CheckBucketChange(change *controlapi.BucketChange) error {
	if _, isRepeated := s.results[change.ID]; isRepeated || change.SetState != nil {
		return nil
	}
	// A creation and a configuration write to no map of the state, so a shallow copy isolates them.
	t := transaction{State: new(*s), command: &Command{ChangeBucket: change}}
	return t.execute()
}

func checkConfigurations(configurations map[string][]byte) error {
	size := measureDocuments(configurations)
	if len(configurations) > maxDocumentCount || size > controlapi.MaxConfigurationSize {
		return rpc.Errorf(rpc.CodeInvalid, "bucket configuration with document_count=%d size=%d exceeds %d documents or %d bytes",
			len(configurations), size, maxDocumentCount, controlapi.MaxConfigurationSize)
	}
	return nil
}

func (t *transaction) createBucket(creation *controlapi.BucketCreation) error {
	if err := cmp.Or(catalog.ValidateBucketName(creation.Name), t.checkTenantIsActive(creation.Tenant),
		checkConfigurations(creation.Configurations)); err != nil {
		return err
	}
	if t.current.FindBucketByName(creation.Name) != nil {
		return rpc.Errorf(rpc.CodeConflict, "bucket=%q already exists", creation.Name)
	}
	if !t.current.HasRing(creation.Policy) {
		return rpc.Errorf(rpc.CodeInvalid, "policy=%d has no ring: it is unknown or the cluster has too few nodes", creation.Policy)
	}
	bucket := &catalog.Bucket{
		ID:   t.persistent.LastBucket + 1 + catalog.BucketID(t.command.SkippedIDCount),
		Name: creation.Name, Tenant: creation.Tenant, Policy: creation.Policy,
		CreatedAt: t.command.ReferenceTime, StateSince: t.persistent.ClusterTime, Configurations: creation.Configurations,
		HasSequencerPrefix: t.current.ClusterVersion.Permits(rpc.GateEventDetails),
	}
	if err := t.checkCatalogLimits(bucket); err != nil {
		return err
	}
	t.persistent.LastBucket = bucket.ID
	t.putBucket(bucket)
	t.result.IsRestricting = t.isBucketListConfirmed()
	return nil
}

// isBucketListConfirmed reports whether gateways confirm the buckets of a tenant with a quorum, which must then know each added one.
func (t *transaction) isBucketListConfirmed() bool {
	return t.current.ClusterVersion >= rpc.ClusterVersion3
}

func (t *transaction) putBucket(bucket *catalog.Bucket) {
	delta := t.editCatalog()
	bucket.Revision = delta.Revision
	dropSupersededOrders(t.current.FindBucket(bucket.ID), bucket)
	delta.Buckets = append(delta.Buckets, bucket)
	t.result.Bucket = bucket.ID
}

// setBucketState stores a copy of bucket in state.
func (t *transaction) setBucketState(bucket *catalog.Bucket, state catalog.BucketState) {
	if bucket.Import.IsOpen() && state != catalog.BucketActive && state != catalog.BucketDeleting {
		bucket = endImport(bucket, catalog.ImportAborted)
	}
	updated := *bucket
	updated.State, updated.StateSince, updated.PurgeAfter = state, t.persistent.ClusterTime, 0
	if state == catalog.BucketPurging {
		updated.PurgeAfter = t.persistent.ClusterTime + t.current.Settings.PurgeGrace.Milliseconds()
	}
	if updated.IsFinished() {
		updated.Configurations = nil
	}
	delete(t.persistent.Purges, bucket.ID)
	t.putBucket(&updated)
	t.result.IsRestricting = state != catalog.BucketActive || bucket.State == catalog.BucketPurging && t.isBucketListConfirmed()
}

func (s *State) getBucket(id catalog.BucketID) (*catalog.Bucket, error) {
	bucket := s.current.FindBucket(id)
	if bucket == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "bucket_id=%d does not exist", id)
	}
	return bucket, nil
}

func (s *State) getBucketIfUnchanged(id catalog.BucketID, revision catalog.Revision, state catalog.BucketState) (*catalog.Bucket, error) {
	bucket, err := s.getBucket(id)
	if err == nil && (bucket.Revision != revision || bucket.State != state) {
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q has revision=%d state=%v, expected revision=%d state=%v",
			bucket.Name, bucket.Revision, bucket.State, revision, state)
	}
	return bucket, err
}

func (t *transaction) configureBucket(configuration *controlapi.BucketConfiguration) error {
	bucket, err := t.getBucketIfUnchanged(configuration.Bucket, configuration.IfRevision, catalog.BucketActive)
	if err != nil {
		return err
	}
	updated := *bucket
	updated.Configurations = maps.Collect(maps.All(bucket.Configurations))
	updated.Configurations[configuration.Name] = configuration.Document
	if len(configuration.Document) == 0 {
		delete(updated.Configurations, configuration.Name)
	}
	confirmDocument(&updated, configuration.Name)
	t.putBucket(&updated)
	t.result.IsRestricting = true
	return cmp.Or(checkConfigurations(updated.Configurations), t.checkCatalogLimits(&updated))
}

func (t *transaction) transitionBucket(transition *controlapi.BucketTransition) error {
	var requiredState catalog.BucketState
	switch transition.State {
	case catalog.BucketDeleting:
		requiredState = catalog.BucketActive
	case catalog.BucketActive, catalog.BucketDeleted:
		requiredState = catalog.BucketDeleting
	default:
		return rpc.Errorf(rpc.CodeInvalid, "state=%v: expected active, deleting or deleted", transition.State)
	}
	bucket, err := t.getBucketIfUnchanged(transition.Bucket, transition.IfRevision, requiredState)
	if err == nil {
		t.setBucketState(bucket, transition.State)
	}
	return err
}

func (s *State) indexBuckets(buckets ...*catalog.Bucket) {
	for _, bucket := range buckets {
		if bucket.State == catalog.BucketDeleting {
			s.deletingBuckets[bucket.ID] = true
		} else {
			delete(s.deletingBuckets, bucket.ID)
		}
	}
}

func (t *transaction) cancelAbandonedDeletions() {
	for _, id := range slices.Sorted(maps.Keys(t.deletingBuckets)) {
		if bucket := t.current.FindBucket(id); t.persistent.ClusterTime-bucket.StateSince >= DeletionTimeout.Milliseconds() {
			t.setBucketState(bucket, catalog.BucketActive)
		}
	}
}
