package format1

import (
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
)

func (s *State) administer(change *adminChange, now int64) error {
	setPaused := func(bool) error {
		s.editCatalog().AreRemovalsPaused = &change.PauseRemovals
		return nil
	}
	return executeSelected(
		bindOperation(change.ChangeMembership, s.changeMembership),
		bindOperation(len(change.ChangeSettings) > 0, func(bool) error { return s.changeSettings(change.ChangeSettings) }),
		bindOperation(change.RevokeIdentity, func(identity string) error {
			s.editCatalog().RevokedIdentities = []string{identity}
			return nil
		}),
		bindOperation(change.CreateTenant, s.createTenant),
		bindOperation(change.CreateAccessKey, func(accessKey *catalog.AccessKey) error {
			if !s.isTenantActive(accessKey.Tenant) {
				return errRefused
			}
			return s.addAccessKey(accessKey)
		}),
		bindOperation(change.RevokeAccessKey, s.revokeAccessKey),
		bindOperation(change.SetQuota, s.setQuota),
		bindOperation(change.AbortMoves, s.abortMoves),
		bindOperation(change.ResumeMoves, func(bool) error { return s.setHolds(holds{}) }),
		bindOperation(change.PauseRemovals, setPaused),
		bindOperation(change.ResumeRemovals, setPaused),
		bindOperation(change.ResetBreaker, s.resetBreaker),
		bindOperation(change.OrderPurge, func(selector *purgeSelector) error { return s.setPurgeState(selector, catalog.BucketPurging) }),
		bindOperation(change.CancelPurge, func(selector *purgeSelector) error { return s.setPurgeState(selector, catalog.BucketActive) }),
		bindOperation(change.StepClusterTime, func(step time.Duration) error {
			s.persistent.ClusterTime += max(0, min(step.Milliseconds(), now-s.persistent.ClusterTime))
			s.editCatalog()
			return require(step > 0)
		}),
		bindOperation(change.OrderRebuild, s.orderRebuild),
	)
}

func (s *State) changeSettings(assignments []string) error {
	for _, assignment := range assignments {
		if name, _, _ := strings.Cut(assignment, "="); !slices.Contains(settingNames, name) {
			return errRefused
		}
	}
	settings, err := s.current.Settings.WithAssignments(assignments)
	s.editCatalog().Settings = &settings
	return err
}

var settingNames = strings.Fields(`node-down-after node-out-after revoke-after repair-after checkpoint-interval tombstone-retention
	trash-retention purge-grace lifecycle-day orphan-age move-limit device-move-limit max-out-percent
	tenant-breaker-percent tenant-breaker-minimum cluster-breaker-percent cluster-breaker-minimum`)

func (s *State) isTenantActive(id catalog.TenantID) bool {
	tenant := s.current.FindTenant(id)
	return tenant != nil && !tenant.IsPurging
}

func (s *State) putTenant(tenant catalog.Tenant) {
	delta := s.editCatalog()
	tenant.Revision = delta.Revision
	delta.Tenants = append(delta.Tenants, &tenant)
}

func (s *State) createTenant(creation *tenantCreation) error {
	creation.AccessKey.Tenant = s.persistent.LastTenant + 1
	if !namePattern.MatchString(creation.Name) || s.current.FindTenantByName(creation.Name) != nil {
		return errRefused
	}
	if err := s.addAccessKey(&creation.AccessKey); err != nil {
		return err
	}
	s.persistent.LastTenant++
	s.putTenant(catalog.Tenant{ID: s.persistent.LastTenant, Name: creation.Name})
	return nil
}

func (s *State) addAccessKey(accessKey *catalog.AccessKey) error {
	s.editCatalog().AccessKeys = []*catalog.AccessKey{accessKey}
	isForeign := func(id catalog.BucketID) bool {
		bucket := s.current.FindBucket(id)
		return bucket == nil || bucket.Tenant != accessKey.Tenant
	}
	return require(namePattern.MatchString(accessKey.ID) && len(accessKey.Secret) >= 8 && len(accessKey.Secret) <= 128 &&
		s.current.FindAccessKey(accessKey.ID) == nil && len(accessKey.Buckets) <= 1000 && !slices.ContainsFunc(accessKey.Buckets, isForeign))
}

func (s *State) revokeAccessKey(id string) error {
	accessKey := s.current.FindAccessKey(id)
	if accessKey == nil {
		return errRefused
	}
	s.editCatalog().RevokedAccessKeys = []string{id}
	s.putTenant(*s.current.FindTenant(accessKey.Tenant))
	return nil
}

func (s *State) setQuota(change *quotaChange) error {
	switch tenant, bucket := s.current.FindTenant(change.Tenant), s.current.FindBucket(change.Bucket); {
	case change.Quota.MaxByteCount < 0 || change.Quota.MaxObjectCount < 0:
		return errRefused
	case tenant != nil && change.Bucket == 0:
		updated := *tenant
		updated.Quota = change.Quota
		s.putTenant(updated)
	case bucket != nil && change.Tenant == 0:
		updated := *bucket
		updated.Quota = change.Quota
		s.putBucket(updated)
	default:
		return errRefused
	}
	return nil
}

func (s *State) putBucket(bucket catalog.Bucket) {
	delta := s.editCatalog()
	bucket.Revision = delta.Revision
	delta.Buckets = append(delta.Buckets, &bucket)
}

func areWithinLimits(documents map[string][]byte) bool {
	size := 0
	for name, document := range documents {
		size += len(name) + len(document)
	}
	return len(documents) <= 32 && size <= 2<<20
}

func (s *State) createBucket(creation *bucketCreation, now int64) error {
	if catalog.ValidateBucketName(creation.Name) != nil || !s.isTenantActive(creation.Tenant) || !areWithinLimits(creation.Configurations) ||
		s.current.FindBucketByName(creation.Name) != nil || !s.current.HasRing(creation.Policy) {
		return errRefused
	}
	s.persistent.LastBucket++
	s.putBucket(catalog.Bucket{
		ID: s.persistent.LastBucket, Name: creation.Name, Tenant: creation.Tenant, Policy: creation.Policy,
		CreatedAt: now, StateSince: s.persistent.ClusterTime, Configurations: creation.Configurations,
	})
	return nil
}

func (s *State) configureBucket(change *bucketConfiguration) error {
	bucket := s.current.FindBucket(change.Bucket)
	if bucket == nil || bucket.Revision != change.IfRevision || bucket.State != catalog.BucketActive {
		return errRefused
	}
	updated := *bucket
	updated.Configurations = maps.Collect(maps.All(bucket.Configurations))
	updated.Configurations[change.Name] = change.Document
	if len(change.Document) == 0 {
		delete(updated.Configurations, change.Name)
	}
	s.putBucket(updated)
	return require(areWithinLimits(updated.Configurations))
}

func (s *State) transitionBucket(change *bucketTransition) error {
	bucket, requiredState := s.current.FindBucket(change.Bucket), catalog.BucketDeleting
	if change.State == catalog.BucketDeleting {
		requiredState = catalog.BucketActive
	}
	if change.State > catalog.BucketDeleted || bucket == nil || bucket.Revision != change.IfRevision || bucket.State != requiredState {
		return errRefused
	}
	s.setBucketState(*bucket, change.State)
	return nil
}

func (s *State) setBucketState(bucket catalog.Bucket, state catalog.BucketState) {
	bucket.State, bucket.StateSince, bucket.PurgeAfter = state, s.persistent.ClusterTime, 0
	if state == catalog.BucketPurging {
		bucket.PurgeAfter = s.persistent.ClusterTime + s.current.Settings.PurgeGrace.Milliseconds()
	}
	delete(s.persistent.Purges, bucket.ID)
	s.putBucket(bucket)
}

func (s *State) setPurgeState(selector *purgeSelector, state catalog.BucketState) error {
	isPurging := state == catalog.BucketPurging
	switch tenant, bucket := s.current.FindTenant(selector.Tenant), s.current.FindBucket(selector.Bucket); {
	case bucket != nil && selector.Tenant == 0:
		if bucket.IsFinished() || !s.isTenantActive(bucket.Tenant) || (bucket.State == catalog.BucketPurging) == isPurging {
			return errRefused
		}
		s.setBucketState(*bucket, state)
	case tenant != nil && selector.Bucket == 0 && tenant.IsPurging != isPurging:
		updated := *tenant
		updated.IsPurging = isPurging
		s.putTenant(updated)
		for bucket := range s.current.AllBucketsByName() {
			if bucket.Tenant == tenant.ID && (bucket.State == catalog.BucketPurging) != isPurging {
				s.setBucketState(*bucket, state)
			}
		}
	default:
		return errRefused
	}
	return nil
}
