// Package encryptiontest provides an encryption.Keyring for tests.
package encryptiontest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"ringstore/internal/base/encryption"
)

// Keyring derives its keys from Secret, the tenant and the key ID. Its fields must not change during a call.
type Keyring struct {
	Secret string
	// Generation is the ID of the current key.
	Generation uint64
	// Err, unless it is nil, is the result of every call.
	Err error
}

// GetCurrentKey implements encryption.Keyring.
func (k *Keyring) GetCurrentKey(tenant uint64) (id encryption.KeyID, key encryption.WrappingKey, err error) {
	binary.BigEndian.PutUint64(id[:], k.Generation)
	key, err = k.GetKey(tenant, id)
	return id, key, err
}

// GetKey implements encryption.Keyring.
func (k *Keyring) GetKey(tenant uint64, id encryption.KeyID) (encryption.WrappingKey, error) {
	if k.Err != nil {
		return encryption.WrappingKey{}, k.Err
	}
	key := encryption.Key(sha256.Sum256(fmt.Appendf(nil, "%s %d %x", k.Secret, tenant, id)))
	return encryption.NewWrappingKey(&key), nil
}
