package object

import (
	"errors"
	"io"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Encryption is what a request states about the encryption of its target. With the zero value, a write uses the
// cluster's keys if it has any.
type Encryption struct {
	// CustomerKey is the key of SSE-C, or nil.
	CustomerKey *encryption.Key
	// KeyName, unless it is empty, selects SSE-KMS with this key of the bucket's tenant. It matches encryption.KeyNamePattern.
	KeyName string
	// IsRequired refuses a write that would store plaintext.
	IsRequired bool
}

// SetKeyService enables SSE-KMS. It must precede all requests.
func (s *Service) SetKeyService(service encryption.KeyService) { s.keyService = service }

// CheckEncryption returns the error that request causes in a write by tenant. authorizer may be nil.
func (s *Service) CheckEncryption(tenant catalog.TenantID, request Encryption, authorizer register.Authorizer) error {
	h := objectRequest{Service: s, authorizer: authorizer}
	_, _, err := h.generateDataKey(tenant, request)
	return err
}

// DescribeEncryption returns the encryption that a write to target gets if it succeeds: that of the upload, unless uploadID is empty.
// It does not use target.Authorizer, so it may run concurrently with that write.
func (s *Service) DescribeEncryption(target Target, uploadID string) (encryption.Description, error) {
	target.Authorizer = nil
	switch {
	case uploadID != "":
		_, upload, err := s.readOpenUpload(target, uploadID)
		if err != nil {
			return encryption.Description{}, err
		}
		return upload.Attributes.Envelope.Describe(), nil
	case target.Encryption.KeyName != "":
		// This needs no call to the key service.
		return encryption.Description{Mode: encryption.ModeService, KeyName: target.Encryption.KeyName}, nil
	}
	h, err := s.openTarget(target)
	if err != nil {
		return encryption.Description{}, err
	}
	_, envelope, err := h.generateDataKey(h.bucket.Tenant, target.Encryption)
	return envelope.Describe(), err
}

// generateDataKey returns the key of a new version or upload, or nil if it is stored as plaintext.
func (h *objectRequest) generateDataKey(
	tenant catalog.TenantID, request Encryption,
) (key *encryption.DataKey, envelope encryption.Envelope, err error) {
	switch {
	case request.CustomerKey != nil:
		key, envelope = encryption.GenerateWithCustomerKey(request.CustomerKey)
	case request.KeyName != "" && h.keyService == nil:
		return nil, nil, errNoKeyService
	case request.KeyName != "":
		err = h.callKeyService(func(service encryption.KeyService) (err error) {
			key, envelope, err = encryption.GenerateWithService(service, encryption.ServiceKey{Tenant: uint64(tenant), Name: request.KeyName})
			return err
		})
	case h.keyring == nil:
		err = encryption.ErrNoKeys
	default:
		key, envelope, err = encryption.GenerateWithKeyring(h.keyring, uint64(tenant))
	}
	switch {
	case err == nil:
		return key, envelope, nil
	case !errors.Is(err, encryption.ErrNoKeys):
		return nil, nil, convertKeyError(err)
	case request.IsRequired:
		return nil, nil, machine.NewError(CodeNotImplemented, "SSE-S3 is not enabled: %v", err)
	}
	return nil, nil, nil
}

// openDataKey returns the key in envelope, or nil for plaintext.
func (h *objectRequest) openDataKey(envelope encryption.Envelope) (key *encryption.DataKey, err error) {
	if mode := envelope.Mode(); h.encryption.CustomerKey != nil || mode == encryption.ModeNone || mode == encryption.ModeCustomer {
		return h.encryption.openCustomerEnvelope(envelope)
	}
	switch {
	case envelope.Mode() == encryption.ModeService && h.keyService == nil:
		err = errors.New("this gateway has no vault_url")
	case envelope.Mode() == encryption.ModeService:
		key, err = h.openServiceEnvelope(envelope)
	case h.keyring == nil:
		err = errors.New("this process has no encryption keys")
	default:
		key, err = envelope.OpenWithKeyring(h.keyring)
	}
	if err != nil {
		return nil, machine.NewError(CodeServiceUnavailable, "unwrap the encryption key of the object: %v", err)
	}
	return key, nil
}

// openCustomerEnvelope returns no key and no error if neither e nor envelope belongs to SSE-C.
func (e Encryption) openCustomerEnvelope(envelope encryption.Envelope) (key *encryption.DataKey, err error) {
	switch hasKey, needsKey := e.CustomerKey != nil, envelope.Mode() == encryption.ModeCustomer; {
	case needsKey && !hasKey:
		return nil, machine.NewError(CodeInvalidRequest, "the request lacks the customer-provided key that encrypts the object or upload")
	case hasKey && !needsKey:
		return nil, machine.NewError(CodeInvalidRequest, "the object or upload is not encrypted with a customer-provided key")
	case hasKey:
		if key, err = envelope.OpenWithCustomerKey(e.CustomerKey); err != nil {
			return nil, machine.NewError(CodeAccessDenied, "check the customer-provided key: %v", err)
		}
	}
	return key, nil
}

// CheckCustomerKey returns the error that Get would return because of e.CustomerKey. Head does not check it.
func (e Encryption) CheckCustomerKey(envelope encryption.Envelope) error {
	_, err := e.openCustomerEnvelope(envelope)
	return err
}

// checkUploadKey is for a completion or a listing of parts. As in S3, they may omit the customer key unless the upload
// has declared a checksum algorithm.
func (e Encryption) checkUploadKey(envelope encryption.Envelope, declared checksum.Algorithm) error {
	if e.CustomerKey == nil && declared == checksum.None {
		return nil
	}
	return convertUploadKeyError(e.CheckCustomerKey(envelope))
}

// convertUploadKeyError follows S3, which denies a read with a wrong customer key but finds such a step of an upload invalid.
func convertUploadKeyError(err error) error {
	if GetCode(err) == CodeAccessDenied {
		return machine.NewError(CodeInvalidRequest, "the customer-provided key differs from the one that created the upload")
	}
	return err
}

// uploadBlob stores the size bytes of contents as the blob of m. size may be UnknownSize.
func (h *objectRequest) uploadBlob(
	write register.Write, m *mutation, contents io.Reader, size int64, throttle blob.Throttle,
) (*blob.Upload, error) {
	upload, storedSize := h.blobs.UploadStream, uint64(size)
	if m.dataKey != nil {
		var salt []byte
		if m.command.PutPart != nil {
			salt = m.command.PutPart.Salt
		}
		encrypter := m.dataKey.NewEncrypter(salt, contents, size)
		defer encrypter.Release()
		upload, contents, storedSize = h.blobs.UploadCiphertext, encrypter, uint64(encryption.GetCiphertextSize(size))
	}
	if size == UnknownSize {
		storedSize = blob.UnknownSize
	}
	return h.storeBlob(write, m, func(owner register.Write) (*blob.Upload, error) {
		return upload(owner.Key, owner.ID, owner.Origin, contents, storedSize, throttle)
	})
}

// storeBlob calls uploadBlob with the key that owns the copies of the blob of m: that of the object, or that of an anchor.
func (h *objectRequest) storeBlob(write register.Write, m *mutation, uploadBlob uploadFunc) (*blob.Upload, error) {
	if h.needsAnchor(&m.command) {
		return h.uploadAnchored(write.ID, Anchor{Origin: write.Origin}, uploadBlob)
	}
	write.Key = h.key
	return uploadBlob(write)
}

// setDigests completes the command of m. As in S3, the ETag of SSE-C is not the MD5 of the contents.
func (h *objectRequest) setDigests(m *mutation, computed *machine.Digests) {
	if h.encryption.CustomerKey != nil {
		computed.MD5 = m.dataKey.MaskDigest(computed.MD5)
	}
	m.command.SetDigests(computed)
}
