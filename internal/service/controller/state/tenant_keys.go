package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// maxTenantKeyCount is the number of keys from which a root key creates no more. It does not limit administrators.
const maxTenantKeyCount = 1000

// changeTenantKey authorizes the root key again at the commit, and lets it create or revoke a key of its tenant that is not a root key.
func (t *transaction) changeTenantKey(change *controlapi.AdminChange) error {
	if err := catalog.CheckCredentialsGate(t.current.ClusterVersion); err != nil {
		return err
	}
	root := t.current.FindAccessKey(change.RootKeyID)
	if root == nil || !root.IsRoot || t.current.FindTenant(root.Tenant).IsSuspended {
		return rpc.Errorf(rpc.CodeForbidden, "access_key=%.140q is not a root key of a tenant that may use it", change.RootKeyID)
	}
	return executeSelected(
		bindOperation(change.CreateAccessKey, func(key *catalog.AccessKey) error { return t.createTenantKey(root, key) }),
		bindOperation(change.RevokeAccessKey, func(id string) error { return t.revokeTenantKey(root, id) }),
	)
}

func (t *transaction) createTenantKey(root, key *catalog.AccessKey) error {
	if key.Tenant != root.Tenant || key.IsRoot || key.WebIdentity != nil || key.ExpiresAt != root.ExpiresAt {
		return rpc.Errorf(rpc.CodeForbidden, "access_key=%q creates only ordinary keys with its own tenant and expiry", root.ID)
	}
	keyCount := 0
	for other := range t.current.AllAccessKeys() {
		if other.Tenant == root.Tenant {
			keyCount++
		}
	}
	if keyCount >= maxTenantKeyCount {
		return rpc.Errorf(rpc.CodeConflict, "the tenant has key_count=%d, and the limit is %d", keyCount, maxTenantKeyCount)
	}
	return t.createAccessKey(key)
}

func (t *transaction) revokeTenantKey(root *catalog.AccessKey, id string) error {
	switch key := t.current.FindAccessKey(id); {
	case key != nil && key.Tenant != root.Tenant:
		return rpc.Errorf(rpc.CodeNotFound, "access_key=%.140q does not exist", id)
	case key != nil && key.IsRoot:
		return rpc.Errorf(rpc.CodeForbidden, "access_key=%q is a root key, which only an administrator revokes", id)
	}
	return t.revokeAccessKey(id)
}
