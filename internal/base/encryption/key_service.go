package encryption

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// ServiceKey identifies a key that never leaves a KeyService. Each tenant has its own names.
type ServiceKey struct {
	Tenant uint64
	// Name matches KeyNamePattern.
	Name string
}

// KeyNamePattern matches the names that are safe in a URL path and in XML without escaping.
var KeyNamePattern = regexp.MustCompile(`^\w([\w.-]{0,126}\w)?$`)

// KeyService is the external service of SSE-KMS. It encrypts the keys that wrap data keys.
type KeyService interface {
	// GenerateKey returns a wrapping key, and its ciphertext under serviceKey. It may repeat a recent result.
	GenerateKey(serviceKey ServiceKey) (wrappingKey Key, ciphertext string, err error)
	// DecryptKey takes a ciphertext of GenerateKey.
	DecryptKey(serviceKey ServiceKey, ciphertext string) (Key, error)
	// VerifyKey succeeds if the service could decrypt ciphertext at some time during the call.
	VerifyKey(serviceKey ServiceKey, ciphertext string) error
	// WithWaitCallback returns the same service, whose methods call onWait, in their own task, before they block.
	WithWaitCallback(onWait func()) KeyService
}

// The errors of a KeyService that a retry with the same arguments does not resolve.
var (
	ErrNoSuchKey   = errors.New("the key service has no such key")
	ErrKeyReplaced = errors.New("the key service no longer has the version of the key that encrypted the data")
)

// Description is what a response says about the encryption of an object.
type Description struct {
	Mode Mode
	// KeyName is set for ModeService.
	KeyName string
}

// Describe returns the zero Description for an empty Envelope.
func (e Envelope) Describe() Description {
	serviceKey, _, _ := e.parseServiceReference()
	return Description{e.Mode(), serviceKey.Name}
}

// GenerateWithService returns a new data key, wrapped by a key that serviceKey encrypts.
func GenerateWithService(service KeyService, serviceKey ServiceKey) (*DataKey, Envelope, error) {
	wrappingKey, ciphertext, err := service.GenerateKey(serviceKey)
	if err != nil {
		return nil, nil, err
	}
	reference := slices.Concat(binary.BigEndian.AppendUint64(nil, serviceKey.Tenant), []byte{byte(len(serviceKey.Name))},
		[]byte(serviceKey.Name+ciphertext))
	key, envelope := generateDataKey(NewWrappingKey(&wrappingKey), ModeService, reference)
	return key, envelope, nil
}

// OpenWithService returns the data key in an Envelope of ModeService.
func (e Envelope) OpenWithService(service KeyService) (*DataKey, error) {
	serviceKey, ciphertext, isValid := e.parseServiceReference()
	if !isValid {
		return nil, e.makeFormatError()
	}
	wrappingKey, err := service.DecryptKey(serviceKey, ciphertext)
	if err != nil {
		return nil, err
	}
	return e.unwrapKey(NewWrappingKey(&wrappingKey))
}

// VerifyWithService succeeds if a process without a cache could open an Envelope of ModeService.
func (e Envelope) VerifyWithService(service KeyService) error {
	serviceKey, ciphertext, isValid := e.parseServiceReference()
	if !isValid {
		return e.makeFormatError()
	}
	return service.VerifyKey(serviceKey, ciphertext)
}

func (e Envelope) makeFormatError() error {
	return fmt.Errorf("unknown envelope format: mode=%d size=%d", e.Mode(), len(e))
}

func (e Envelope) parseServiceReference() (serviceKey ServiceKey, ciphertext string, isValid bool) {
	const nameStart = 1 + tenantSize + 1
	referenceEnd := len(e) - wrappedKeySize
	if e.Mode() != ModeService || referenceEnd < nameStart || referenceEnd < nameStart+int(e[nameStart-1]) {
		return serviceKey, "", false
	}
	nameEnd := nameStart + int(e[nameStart-1])
	return ServiceKey{binary.BigEndian.Uint64(e[1:]), string(e[nameStart:nameEnd])}, string(e[nameEnd:referenceEnd]), true
}
