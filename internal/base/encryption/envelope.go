package encryption

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
)

// Mode states who holds the key that wraps a data key. The values are part of the stored format.
type Mode uint8

const (
	// ModeNone is plaintext.
	ModeNone Mode = iota
	// ModeCluster is SSE-S3. Its key reference is tenant(8, big-endian) key_id(8).
	ModeCluster
	// ModeCustomer is SSE-C. Its key reference is empty.
	ModeCustomer
	// ModeService is SSE-KMS. Its key reference is tenant(8, big-endian) name_size(1) name service_ciphertext.
	ModeService
)

// Envelope is a wrapped DataKey in its stored form, or empty for plaintext:
//
//	mode(1) key_reference(any size) nonce(16) ciphertext(32) tag(16)
//
// The cipher is AES-256-GCM, with the bytes before the nonce as additional data.
type Envelope []byte

const (
	// With random nonces of the usual 12 bytes, one key could wrap only 2^32 data keys.
	wrapNonceSize        = 16
	wrappedKeySize       = wrapNonceSize + KeySize + tagSize
	tenantSize           = 8
	clusterReferenceSize = tenantSize + len(KeyID{})
)

// ErrWrongKey means that another key has wrapped the data key.
var ErrWrongKey = errors.New("the key differs from the one that encrypted the object")

// Mode returns ModeNone for an empty Envelope.
func (e Envelope) Mode() Mode {
	if len(e) == 0 {
		return ModeNone
	}
	return Mode(e[0])
}

// GenerateWithKeyring returns a new data key, wrapped by the current key of tenant.
func GenerateWithKeyring(keyring Keyring, tenant uint64) (*DataKey, Envelope, error) {
	return WrapWithKeyring(keyring, tenant, generateKeyMaterial())
}

// KeyMaterial is a data key and the nonce of its Envelope. Two values must differ in both, or in neither.
type KeyMaterial struct {
	Key   Key
	Nonce [wrapNonceSize]byte
}

func generateKeyMaterial() (material KeyMaterial) {
	rand.Read(material.Nonce[:])
	rand.Read(material.Key[:])
	return material
}

// WrapWithKeyring is GenerateWithKeyring for several processes that must produce the same ciphertext.
func WrapWithKeyring(keyring Keyring, tenant uint64, material KeyMaterial) (*DataKey, Envelope, error) {
	id, wrappingKey, err := keyring.GetCurrentKey(tenant)
	if err != nil {
		return nil, nil, err
	}
	reference := append(binary.BigEndian.AppendUint64(make([]byte, 0, clusterReferenceSize), tenant), id[:]...)
	key, envelope := wrapDataKey(wrappingKey, ModeCluster, reference, material)
	return key, envelope, nil
}

// GenerateWithCustomerKey returns a new data key, wrapped by customerKey.
func GenerateWithCustomerKey(customerKey *Key) (*DataKey, Envelope) {
	return generateDataKey(NewWrappingKey(customerKey), ModeCustomer, nil)
}

func generateDataKey(wrappingKey WrappingKey, mode Mode, reference []byte) (*DataKey, Envelope) {
	return wrapDataKey(wrappingKey, mode, reference, generateKeyMaterial())
}

func wrapDataKey(wrappingKey WrappingKey, mode Mode, reference []byte, material KeyMaterial) (*DataKey, Envelope) {
	prefixSize, generated := 1+len(reference), &DataKey{material.Key}
	envelope := make([]byte, prefixSize+wrapNonceSize, prefixSize+wrappedKeySize)
	envelope[0] = byte(mode)
	copy(envelope[1:], reference)
	copy(envelope[prefixSize:], material.Nonce[:])
	return generated, wrappingKey.cipher.Seal(envelope, envelope[prefixSize:], generated.key[:], envelope[:prefixSize])
}

// OpenWithKeyring returns the data key in an Envelope of ModeCluster.
func (e Envelope) OpenWithKeyring(keyring Keyring) (*DataKey, error) {
	if err := e.checkFormat(ModeCluster, clusterReferenceSize); err != nil {
		return nil, err
	}
	tenant, id := binary.BigEndian.Uint64(e[1:]), KeyID(e[1+tenantSize:])
	var key *DataKey
	wrappingKey, err := keyring.GetKey(tenant, id)
	if err == nil {
		key, err = e.unwrapKey(wrappingKey)
	}
	if err != nil {
		return nil, fmt.Errorf("key_id=%x: %w", id, err)
	}
	return key, nil
}

// OpenWithCustomerKey returns the data key in an Envelope of ModeCustomer.
func (e Envelope) OpenWithCustomerKey(customerKey *Key) (*DataKey, error) {
	if err := e.checkFormat(ModeCustomer, 0); err != nil {
		return nil, err
	}
	return e.unwrapKey(NewWrappingKey(customerKey))
}

func (e Envelope) checkFormat(mode Mode, referenceSize int) error {
	if e.Mode() != mode || len(e) != 1+referenceSize+wrappedKeySize {
		return fmt.Errorf("unknown envelope format: mode=%d size=%d", e.Mode(), len(e))
	}
	return nil
}

func (e Envelope) unwrapKey(wrappingKey WrappingKey) (*DataKey, error) {
	prefix, wrapped, opened := e[:len(e)-wrappedKeySize], e[len(e)-wrappedKeySize:], &DataKey{}
	if _, err := wrappingKey.cipher.Open(opened.key[:0], wrapped[:wrapNonceSize], wrapped[wrapNonceSize:], prefix); err != nil {
		return nil, ErrWrongKey
	}
	return opened, nil
}
