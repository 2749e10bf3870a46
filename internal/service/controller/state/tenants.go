package state

import (
	"cmp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	minSecretLength = 8
	maxSecretLength = 128
)

// copyTenant returns a copy that the caller may change.
func (s *State) copyTenant(id catalog.TenantID) (*catalog.Tenant, error) {
	tenant := s.current.FindTenant(id)
	if tenant == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "tenant_id=%d does not exist", id)
	}
	return new(*tenant), nil
}

func (s *State) checkTenantIsActive(id catalog.TenantID) error {
	tenant, err := s.copyTenant(id)
	if err == nil && tenant.IsPurging {
		return rpc.Errorf(rpc.CodeConflict, "tenant=%q is being purged", tenant.Name)
	}
	return err
}

// restrictTenant stores tenant at a revision that voids the requests authorized before it.
func (t *transaction) restrictTenant(tenant *catalog.Tenant) {
	delta := t.editCatalog()
	tenant.Revision = delta.Revision
	delta.Tenants = append(delta.Tenants, tenant)
	t.result.IsRestricting = true
}

func (t *transaction) setTenantSuspended(id catalog.TenantID, isSuspended bool) error {
	tenant, err := t.copyTenant(id)
	if err := cmp.Or(catalog.CheckCredentialsGate(t.current.ClusterVersion), err); err != nil {
		return err
	}
	tenant.IsSuspended = isSuspended
	t.restrictTenant(tenant)
	return nil
}

func (t *transaction) createTenant(creation *controlapi.TenantCreation) error {
	if err := checkName("tenant", creation.Name); err != nil {
		return err
	}
	if t.current.FindTenantByName(creation.Name) != nil {
		return rpc.Errorf(rpc.CodeConflict, "tenant=%q already exists", creation.Name)
	}
	accessKey := creation.AccessKey
	accessKey.Tenant, accessKey.IsRoot = t.persistent.LastTenant+1, true
	// Without an earlier tenant there is no bucket whose objects could grant access to a lost one.
	if t.persistent.LastTenant > 0 {
		accessKey.Tenant += catalog.TenantID(t.command.SkippedIDCount)
	}
	if err := t.addAccessKey(&accessKey); err != nil {
		return err
	}
	t.persistent.LastTenant = accessKey.Tenant
	t.delta.Tenants = []*catalog.Tenant{
		{ID: accessKey.Tenant, Name: creation.Name, Revision: t.delta.Revision, CreationRevision: t.delta.Revision},
	}
	return nil
}

func (t *transaction) createAccessKey(accessKey *catalog.AccessKey) error {
	if err := t.checkTenantIsActive(accessKey.Tenant); err != nil {
		return err
	}
	return t.addAccessKey(accessKey)
}

// CheckSecret checks the length of a secret that is not sealed.
func CheckSecret(accessKey *catalog.AccessKey) error {
	if accessKey.SealedSecret == nil && (len(accessKey.Secret) < minSecretLength || len(accessKey.Secret) > maxSecretLength) {
		return rpc.Errorf(rpc.CodeInvalid, "secret_length=%d is not between %d and %d", len(accessKey.Secret), minSecretLength, maxSecretLength)
	}
	return nil
}

func (t *transaction) addAccessKey(accessKey *catalog.AccessKey) error {
	if err := checkName("access_key", accessKey.ID); err != nil {
		return err
	}
	if err := CheckSecret(accessKey); err != nil {
		return err
	}
	if t.current.FindAccessKey(accessKey.ID) != nil {
		return rpc.Errorf(rpc.CodeConflict, "access_key=%q already exists", accessKey.ID)
	}
	if t.persistent.RevokedKeys[accessKey.ID] && t.current.ClusterVersion.Permits(rpc.GateImport) {
		return rpc.Errorf(rpc.CodeConflict, "access_key=%q was revoked, and its signed requests must stay invalid", accessKey.ID)
	}
	if change := t.command.Administer; t.current.IsTenantKeyID(accessKey.ID) && (change == nil || change.RootKeyID == "") {
		return rpc.Errorf(rpc.CodeConflict, "access_key=%q was created by a root key of this cluster, and must stay invalid", accessKey.ID)
	}
	if err := cmp.Or(accessKey.CheckScope(), accessKey.CheckProperties(t.current.ClusterVersion)); err != nil {
		return err
	}
	for _, id := range accessKey.Buckets {
		if bucket := t.current.FindBucket(id); bucket == nil || bucket.Tenant != accessKey.Tenant {
			return rpc.Errorf(rpc.CodeNotFound, "tenant_id=%d has no bucket_id=%d", accessKey.Tenant, id)
		}
	}
	t.editCatalog().AccessKeys = []*catalog.AccessKey{accessKey}
	t.result.Tenant = accessKey.Tenant
	return nil
}

func (t *transaction) revokeAccessKey(id string) error {
	accessKey := t.current.FindAccessKey(id)
	isTenantKey := t.current.IsTenantKeyID(id)
	if accessKey == nil && (t.persistent.RevokedKeys[id] || isTenantKey) {
		// The caller may not have learned that the first revocation is in force.
		t.result.IsRestricting = true
		return nil
	}
	if accessKey == nil {
		return rpc.Errorf(rpc.CodeNotFound, "access_key=%.140q does not exist", id)
	}
	// A tenant could grow RevokedKeys without a bound.
	if !isTenantKey {
		t.persistent.RevokedKeys[id] = true
	}
	t.editCatalog().RevokedAccessKeys = []string{id}
	t.restrictTenant(new(*t.current.FindTenant(accessKey.Tenant)))
	return nil
}

func (t *transaction) validateQuota(quota catalog.Quota) error {
	switch {
	case min(quota.MaxByteCount, quota.MaxObjectCount, quota.MaxRequestsPerSecond) < 0:
		return rpc.Errorf(rpc.CodeInvalid, "quota with max_byte_count=%d max_object_count=%d max_requests_per_second=%d is negative",
			quota.MaxByteCount, quota.MaxObjectCount, quota.MaxRequestsPerSecond)
	case quota.MaxBytesPerSecond != 0 && quota.MaxBytesPerSecond < catalog.MinBytesPerSecond:
		return rpc.Errorf(rpc.CodeInvalid, "max_bytes_per_second=%d is below %d", quota.MaxBytesPerSecond, catalog.MinBytesPerSecond)
	case quota.LimitsRate() && !t.current.ClusterVersion.Permits(rpc.GateRateLimits):
		return rpc.Errorf(rpc.CodeConflict, "rate limits need cluster_version=%d, but %d is active", rpc.GateRateLimits, t.current.ClusterVersion)
	}
	return nil
}

func (t *transaction) checkReplacedQuota(current catalog.Quota) error {
	if replaced := t.command.Administer.ReplacedQuota; replaced != nil && *replaced != current {
		return rpc.Errorf(rpc.CodeStaleMap, "another command has changed the quota to %+v", current)
	}
	return nil
}

func (t *transaction) setQuota(change *controlapi.QuotaChange) error {
	if err := checkSelector(change.Bucket, change.Tenant); err != nil {
		return err
	}
	if err := t.validateQuota(change.Quota); err != nil {
		return err
	}
	if change.Tenant != 0 {
		tenant, err := t.copyTenant(change.Tenant)
		if err == nil {
			err = t.checkReplacedQuota(tenant.Quota)
		}
		if err == nil {
			tenant.Quota = change.Quota
			t.restrictTenant(tenant)
		}
		return err
	}
	bucket, err := t.getBucket(change.Bucket)
	if err == nil {
		err = t.checkReplacedQuota(bucket.Quota)
	}
	if err == nil {
		updated := *bucket
		updated.Quota = change.Quota
		t.putBucket(&updated)
		t.result.IsRestricting = true
	}
	return err
}
