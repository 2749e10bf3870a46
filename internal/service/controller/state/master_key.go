package state

import (
	"math"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/transport/rpc"
)

// PlanRotation returns the change that makes key current in m and seals up to maxSecretCount secrets under it. It returns
// nil if nothing is left to do. It skips a secret that key cannot open, until the recovery key of that one is supplied.
func PlanRotation(m *catalog.Map, key keyring.MasterKey, maxSecretCount int) *Rotation {
	rotation := &Rotation{MasterKey: key.ID()}
	if rotation.MasterKey == 0 || rotation.MasterKey < m.MasterKey {
		return nil
	}
	for accessKey := range m.AllAccessKeys() {
		if len(rotation.AccessKeys) == maxSecretCount {
			break
		}
		if accessKey.SealedSecret != nil && accessKey.SealedSecret.MasterKey == rotation.MasterKey {
			continue
		}
		if sealed, err := key.SealSecret(rotation.MasterKey, accessKey); err == nil {
			rotation.AccessKeys = append(rotation.AccessKeys, sealed)
		}
	}
	rotation.Targets, rotation.Imports = sealTargets(m, key), sealImports(m, key)
	if rotation.MasterKey == m.MasterKey && len(rotation.AccessKeys)+len(rotation.Targets)+len(rotation.Imports) == 0 {
		return nil
	}
	return rotation
}

func (t *transaction) rotateMasterKey(rotation *Rotation) error {
	if err := t.current.CheckEncryptionGate(); err != nil {
		return err
	}
	if rotation.MasterKey < t.current.MasterKey {
		return rpc.Errorf(rpc.CodeConflict, "master_key_id=%v precedes the current %v", rotation.MasterKey, t.current.MasterKey)
	}
	delta := t.editCatalog()
	delta.MasterKey = uint64(rotation.MasterKey)
	if t.current.MasterKey == 0 {
		// The voters then refuse the requests of a gateway whose catalog still permits plaintext.
		for tenant := range t.current.AllTenants() {
			t.restrictTenant(new(*tenant))
		}
	}
	if t.current.ClusterVersion.Permits(rpc.GateLostMasterKey) && len(rotation.LostKeys) > 0 {
		t.persistent.LostMasterKeys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.persistent.LostMasterKeys, rotation.LostKeys))))
	}
	t.adoptSealedTargets(rotation.Targets)
	t.adoptSealedImports(rotation.Imports)
	for _, sealed := range rotation.AccessKeys {
		// The key may have been revoked since the plan.
		if accessKey := t.current.FindAccessKey(sealed.ID); accessKey != nil {
			delta.AccessKeys = append(delta.AccessKeys, accessKey.WithSealedSecret(sealed.SealedSecret))
		}
	}
	return nil
}

// IsMasterKeyLost reports whether an administrator has declared id, or a later key of the same recovery key, lost.
func (s *State) IsMasterKeyLost(id catalog.MasterKeyID) bool {
	return slices.ContainsFunc(s.persistent.LostMasterKeys, func(lost catalog.MasterKeyID) bool {
		return lost.Fingerprint() == id.Fingerprint() && lost >= id
	})
}

// SealRestore applies key to a result of PrepareRestore. So a backup from before encryption was enabled permits no
// plaintext write, and adds no plaintext secret to the Raft log.
func SealRestore(encoded []byte, key keyring.MasterKey) ([]byte, error) {
	restored, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	rotation := PlanRotation(restored.current, key, math.MaxInt)
	if rotation == nil {
		return encoded, nil
	}
	snapshot := restored.current.Snapshot()
	snapshot.MasterKey, snapshot.AccessKeys = uint64(rotation.MasterKey), append(snapshot.AccessKeys, rotation.AccessKeys...)
	snapshot.Targets, snapshot.Buckets = slices.Concat(snapshot.Targets, rotation.Targets), append(snapshot.Buckets, rotation.Imports...)
	if restored.current, err = catalog.NewMapFromSnapshot(snapshot); err != nil {
		return nil, err
	}
	return restored.Snapshot().Encode(), nil
}
