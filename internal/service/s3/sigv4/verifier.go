package sigv4

import (
	"crypto/subtle"
	"slices"
	"strings"
	"sync"
)

const maxCachedKeys = 4096

var errMismatch = newError("SignatureDoesNotMatch",
	"The signature does not match the request. Check the secret key and the signing method.")

// Verifier checks signatures and caches their signing keys. The zero value is ready for concurrent use.
type Verifier struct {
	mutex sync.RWMutex
	// keys holds only keys that have verified a signature, so that nobody without a secret can evict one.
	keys map[keyName]digest
}

type keyName struct{ secret, date, region, service string }

// Verify checks signature, which Signature.Parse extracted from request, against the secret of its
// access key. It accepts every region name. The caller checks the body as Signature.PayloadMode says.
func (v *Verifier) Verify(signature *Signature, request *Request, secret string) error {
	switch signature.Scheme {
	case HeaderV4, PresignedV4:
		return v.verifyWithKey(signature, secret, func() bool { return signature.matchesV4(request) || signature.matchesV4WithoutTabs(request) })
	case HeaderV2, PresignedV2:
		if slices.ContainsFunc(request.Query, isAmbiguousV2) {
			return newError("SignatureDoesNotMatch", "The value of a query parameter contains & and the name of another. Use Signature Version 4.")
		}
		if signature.matchesV2(request, secret) {
			return nil
		}
	}
	return errMismatch
}

// verifyWithKey sets the signing key of signature and then calls matches.
func (v *Verifier) verifyWithKey(signature *Signature, secret string, matches func() bool) error {
	name := keyName{secret, signature.scope.timestamp[:dateLength], signature.scope.region, signature.scope.service()}
	v.mutex.RLock()
	key, isCached := v.keys[name]
	v.mutex.RUnlock()
	if !isCached {
		key = deriveKey(secret, name.date, name.region, name.service)
	}
	signature.scope.key = key
	if !matches() {
		return errMismatch
	}
	if !isCached {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if v.keys == nil || len(v.keys) == maxCachedKeys {
			v.keys = make(map[keyName]digest)
		}
		v.keys[keyName{secret, strings.Clone(name.date), strings.Clone(name.region), name.service}] = key
	}
	return nil
}

// matchesV4 accepts a signature of the canonical encoding of the path or of its encoding on the wire.
// Both decode to the same path.
func (s *Signature) matchesV4(request *Request) bool {
	path := AppendEscapedPath(make([]byte, 0, 256), request.Path)
	if areEqual(s.value, s.scope.signRequest(request, path, s.signedHeaders, s.payloadText)) {
		return true
	}
	return string(path) != request.RawPath &&
		areEqual(s.value, s.scope.signRequest(request, []byte(request.RawPath), s.signedHeaders, s.payloadText))
}

// matchesV4WithoutTabs accepts signers such as botocore, which collapse tabs like spaces.
func (s *Signature) matchesV4WithoutTabs(request *Request) bool {
	normalized := *request
	normalized.Headers = slices.Clone(request.Headers)
	for index := range normalized.Headers {
		normalized.Headers[index].Value = strings.ReplaceAll(normalized.Headers[index].Value, "\t", " ")
	}
	return !slices.Equal(normalized.Headers, request.Headers) && s.matchesV4(&normalized)
}

func areEqual(a, b digest) bool { return subtle.ConstantTimeCompare(a[:], b[:]) == 1 }
