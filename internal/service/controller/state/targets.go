package state

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/transport/rpc"
)

const (
	maxTargetCount          = 256
	maxTargetBatchSize      = 1000
	maxTargetCredentialSize = 16 << 10
)

// CheckTargetCredential checks the size of a credential that is not sealed.
func CheckTargetCredential(credential *catalog.AccessKey) error {
	if size := len(credential.Secret); size > maxTargetCredentialSize {
		return rpc.Errorf(rpc.CodeInvalid, "the URL, secrets and certificates have size=%d, above %d bytes", size, maxTargetCredentialSize)
	}
	return nil
}

func (t *transaction) checkTarget(target *catalog.Target) error {
	switch {
	case !t.current.ClusterVersion.Permits(rpc.GateEvents):
		return rpc.Errorf(rpc.CodeConflict, "a target needs cluster_version=%d, and %d is active: finish the upgrade",
			rpc.GateEvents, t.current.ClusterVersion)
	case len(target.Tenants) == 0 || target.Credential == nil || target.IsRemoved:
		return rpc.Errorf(rpc.CodeInvalid, "target=%.140q needs a tenant and an address", target.Name)
	case target.MaxBacklog < 1:
		return rpc.Errorf(rpc.CodeInvalid, "max_backlog=%d is not positive", target.MaxBacklog)
	case target.BatchSize < 1 || target.BatchSize > maxTargetBatchSize:
		return rpc.Errorf(rpc.CodeInvalid, "batch_size=%d is not between 1 and %d", target.BatchSize, maxTargetBatchSize)
	}
	for _, tenant := range target.Tenants {
		if _, err := t.copyTenant(tenant); err != nil {
			return err
		}
	}
	return cmp.Or(checkName("target", target.Name), CheckTargetCredential(target.Credential))
}

// putTarget adds target if its ID is 0. Otherwise it replaces the target with its ID and name, and may omit the address.
func (t *transaction) putTarget(target *catalog.Target) error {
	existing := t.current.FindTargetByName(target.Name)
	if existing != nil && target.Credential == nil {
		target = target.WithCredential(existing.Credential)
		target.Endpoint = existing.Endpoint
	}
	if err := t.checkTarget(target); err != nil {
		return err
	}
	switch replaced := t.command.Administer.ReplacedTarget; {
	case replaced != nil && existing != nil && (!slices.Equal(replaced.Tenants, existing.Tenants) ||
		replaced.MaxBacklog != existing.MaxBacklog || replaced.BatchSize != existing.BatchSize):
		return rpc.Errorf(rpc.CodeStaleMap, "another command has changed target=%q", target.Name)
	case target.LinkedBucket != 0 || existing != nil && existing.LinkedBucket != 0:
		return newLinkTargetError(target.Name)
	case existing != nil && existing.ID != target.ID:
		return rpc.Errorf(rpc.CodeConflict, "target=%q already exists", target.Name)
	case existing == nil && target.ID != 0:
		return rpc.Errorf(rpc.CodeNotFound, "target=%q does not exist", target.Name)
	case existing == nil && len(t.current.ListActiveTargets()) >= maxTargetCount:
		return rpc.Errorf(rpc.CodeInvalid, "the cluster has reached its limit of %d targets", maxTargetCount)
	}
	stored, delta := *target, t.editCatalog()
	if stored.ID == 0 {
		stored.ID = catalog.TargetID(delta.Revision)
	}
	delta.Targets, t.result.IsRestricting = []*catalog.Target{&stored}, true
	return nil
}

func (t *transaction) removeTarget(name string) error {
	target := t.current.FindTargetByName(name)
	if target == nil {
		return rpc.Errorf(rpc.CodeNotFound, "target=%.140q does not exist", name)
	}
	if bucket := t.current.FindBucket(target.LinkedBucket); bucket != nil && bucket.Import.FindLink() != nil {
		return newLinkTargetError(name)
	}
	t.editCatalog().Targets, t.result.IsRestricting = []*catalog.Target{{ID: target.ID, Name: name, IsRemoved: true}}, true
	return nil
}

// sealTargets returns the targets whose credentials it has sealed under key, as PlanRotation does for access keys.
func sealTargets(m *catalog.Map, key keyring.MasterKey) (targets []*catalog.Target) {
	for _, target := range m.ListActiveTargets() {
		if current := target.Credential.SealedSecret; current != nil && current.MasterKey == key.ID() {
			continue
		}
		if sealed, err := key.SealSecret(key.ID(), target.Credential); err == nil {
			targets = append(targets, target.WithCredential(sealed))
		}
	}
	return targets
}

// adoptSealedTargets skips a target that was removed or replaced since sealTargets: each credential has a random ID.
func (t *transaction) adoptSealedTargets(targets []*catalog.Target) {
	delta := t.editCatalog()
	for _, sealed := range targets {
		if target := t.current.FindTargetByName(sealed.Name); target != nil && target.Credential.ID == sealed.Credential.ID {
			delta.Targets = append(delta.Targets, target.WithCredential(sealed.Credential))
		}
	}
}
