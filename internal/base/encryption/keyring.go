// Package encryption encrypts the contents of objects with AES-256-GCM, and wraps their data keys.
// docs/encryption.md describes the stored format.
package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

// KeySize is the size of every key, in bytes.
const KeySize = 32

// Key is a secret key.
type Key [KeySize]byte

// String keeps the key out of logs and error messages.
func (Key) String() string { return "[redacted]" }

// WrappingKey is the expanded form of a Key that wraps data keys. The expansion costs more than one use, so a Keyring keeps
// the result. It is safe for concurrent use.
type WrappingKey struct{ cipher cipher.AEAD }

// NewWrappingKey expands key.
func NewWrappingKey(key *Key) WrappingKey {
	return WrappingKey{mustSucceed(cipher.NewGCMWithNonceSize(mustSucceed(aes.NewCipher(key[:])), wrapNonceSize))}
}

// String keeps the key out of logs and error messages.
func (WrappingKey) String() string { return Key{}.String() }

// KeyID identifies one generation of the wrapping keys. It is not secret. Every version that the key protects
// stores it, so it must never name another key, also not after a restore.
type KeyID [8]byte

// ErrNoKeys means that encryption with the cluster's keys has not been enabled.
var ErrNoKeys = errors.New("the cluster has no encryption keys")

// Keyring supplies the keys that wrap the data keys of a tenant. Its methods run once for each request, and are
// safe for concurrent use.
type Keyring interface {
	// GetCurrentKey returns the key for new writes. After ErrNoKeys, a write that requests no encryption stores
	// plaintext. Any other error fails the write.
	GetCurrentKey(tenant uint64) (KeyID, WrappingKey, error)
	// GetKey returns the key that GetCurrentKey has returned with id at any time. tenant may no longer exist.
	GetKey(tenant uint64, id KeyID) (WrappingKey, error)
}
