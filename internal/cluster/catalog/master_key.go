package catalog

import (
	"fmt"

	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file master_key.go -io=false -tests=false

// MasterKeyID names one generation of the encryption keys, and is not secret. A later one is higher. 0 names none.
type MasterKeyID uint64

// MakeMasterKeyID is the inverse of Generation and Fingerprint.
func MakeMasterKeyID(generation, fingerprint uint32) MasterKeyID {
	return MasterKeyID(generation)<<32 | MasterKeyID(fingerprint)
}

// Generation is the time of the rotation in Unix seconds, so that it rises even if all state has been lost.
func (id MasterKeyID) Generation() uint32 { return uint32(id >> 32) }

// Fingerprint identifies the recovery key.
func (id MasterKeyID) Fingerprint() uint32 { return uint32(id) }

func (id MasterKeyID) String() string {
	return fmt.Sprintf("%08x-%d", id.Fingerprint(), id.Generation())
}

// SealedSecret is the encrypted secret of an AccessKey.
type SealedSecret struct {
	MasterKey  MasterKeyID
	Ciphertext []byte
}

// WithSealedSecret returns a copy of k that has sealed in place of its secret.
func (k *AccessKey) WithSealedSecret(sealed *SealedSecret) *AccessKey {
	updated := *k
	updated.Secret, updated.SealedSecret = "", sealed
	return &updated
}

// CheckEncryptionGate returns an error unless m may name a master key.
func (m *Map) CheckEncryptionGate() error {
	if !m.ClusterVersion.Permits(rpc.GateEncryption) {
		return rpc.Errorf(rpc.CodeConflict, "encryption needs cluster_version=%d, and %d is active: finish the upgrade",
			rpc.GateEncryption, m.ClusterVersion)
	}
	return nil
}
