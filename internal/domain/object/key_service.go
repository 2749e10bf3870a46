package object

import (
	"errors"

	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object/machine"
)

// Suspendable is a register.Authorizer of a request that holds a share of the nodes' capacity.
type Suspendable interface {
	// Suspend frees that share for a wait in which the request uses no node. An error of resume ends the request.
	Suspend() (resume func() error)
}

// callKeyService runs call, which needs h.keyService, and suspends the request if that has to wait.
func (h *objectRequest) callKeyService(call func(encryption.KeyService) error) error {
	var resume func() error
	err := call(h.keyService.WithWaitCallback(func() {
		if request, isSuspendable := h.getRequestAuthorizer().(Suspendable); isSuspendable && resume == nil {
			resume = request.Suspend()
		}
	}))
	if err == nil && resume != nil {
		return resume()
	}
	return err
}

// openUploadKey is openDataKey for a part. If the key of its upload is gone, the refusal does not depend on the cache.
func (h *objectRequest) openUploadKey(envelope encryption.Envelope) (key *encryption.DataKey, err error) {
	if envelope.Mode() != encryption.ModeService || h.keyService == nil || h.encryption.CustomerKey != nil {
		key, err = h.openDataKey(envelope)
		return key, convertUploadKeyError(err)
	}
	key, err = h.openServiceEnvelope(envelope)
	return key, convertUploadServiceError(err)
}

func (h *objectRequest) openServiceEnvelope(envelope encryption.Envelope) (key *encryption.DataKey, err error) {
	err = h.callKeyService(func(service encryption.KeyService) (err error) {
		key, err = envelope.OpenWithService(service)
		return err
	})
	return key, err
}

// verifyServiceKey directly precedes the commit of m. A cached key may have been deleted in the key service, and nobody could read the result.
func (h *objectRequest) verifyServiceKey(m *mutation) error {
	if m.envelope.Mode() != encryption.ModeService {
		return nil
	}
	if h.keyService == nil {
		return errNoKeyService
	}
	err := h.callKeyService(m.envelope.VerifyWithService)
	if m.command.PutPart != nil || m.command.Put != nil && m.command.Put.Version.Upload != nil {
		return convertUploadServiceError(err)
	}
	return convertKeyError(err)
}

// convertUploadServiceError is convertKeyError for a step of an open upload, whose retry gets no new key.
func convertUploadServiceError(err error) error {
	if errors.Is(err, encryption.ErrKeyReplaced) {
		return machine.NewError("KMS.InvalidStateException", "start the upload again: %v", err)
	}
	return convertKeyError(err)
}

var errNoKeyService = machine.NewError(CodeNotImplemented, "SSE-KMS is not enabled: this gateway has no vault_url")

// convertKeyError returns the refusal of a write that lacks its key, or nil.
func convertKeyError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, encryption.ErrNoSuchKey):
		return machine.NewError("KMS.NotFoundException", "%v", err)
	}
	return machine.NewError(CodeSlowDown, "get the encryption key for new writes: %v", err)
}
