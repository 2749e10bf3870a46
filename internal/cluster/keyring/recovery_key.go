package keyring

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/pki"
)

const recoveryKeyBlockType = "RINGSTORE RECOVERY KEY"

// RecoveryKey derives the MasterKey of every generation. Only an administrator's command reads it.
type RecoveryKey struct{ Root encryption.Key }

// CreateRecoveryKey writes a random key to path. It never replaces a file.
func CreateRecoveryKey(path, clusterID string) (*RecoveryKey, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("create a recovery key at path=%q: %w", path, os.ErrExist)
	}
	key := new(RecoveryKey)
	rand.Read(key.Root[:])
	return key, pki.WriteSecretFile(path, encodeBlock(recoveryKeyBlockType, clusterID, key.Root[:]))
}

// LoadRecoveryKey refuses a file that is corrupt or belongs to another cluster.
func LoadRecoveryKey(path, clusterID string) (*RecoveryKey, error) {
	content, err := pki.ReadSecretFile(path)
	if err == nil {
		content, err = decodeBlock(recoveryKeyBlockType, clusterID, content)
	}
	if err == nil && len(content) != encryption.KeySize {
		err = fmt.Errorf("key_size=%d, expected %d", len(content), encryption.KeySize)
	}
	if err != nil {
		return nil, fmt.Errorf("load the recovery key at path=%q: %w", path, err)
	}
	return &RecoveryKey{encryption.Key(content)}, nil
}

// Fingerprint is the catalog.MasterKeyID.Fingerprint of all keys that k derives.
func (k *RecoveryKey) Fingerprint() uint32 {
	digest := deriveKey(k.Root, "fingerprint")
	return binary.BigEndian.Uint32(digest[:])
}

// DeriveMasterKey returns the key for generation, which is positive, and all earlier ones.
func (k *RecoveryKey) DeriveMasterKey(generation uint32) MasterKey {
	return MasterKey{[]treePrefix{derivePrefix(k.Root, catalog.MakeMasterKeyID(generation, k.Fingerprint()))}}
}
