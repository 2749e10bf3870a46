package sigv4

import (
	"encoding/hex"
	"strings"
	"sync/atomic"
)

// Signer signs the requests of a client. It is safe for concurrent use.
type Signer struct {
	accessKeyID, secret, region string
	cachedKey                   atomic.Pointer[datedKey]
}

type datedKey struct {
	date string
	key  digest
}

// NewSigner returns a Signer for the S3 service of region.
func NewSigner(accessKeyID, secret, region string) *Signer {
	return &Signer{accessKeyID: accessKeyID, secret: secret, region: region}
}

// AppendAuthorization appends the value of the Authorization header of request. It signs RawPath,
// which should come from AppendEscapedPath, and all of Query and Headers. Headers must include host,
// x-amz-content-sha256, and x-amz-date in TimeFormat. Path is not used.
func (s *Signer) AppendAuthorization(destination []byte, request *Request) []byte {
	timestamp := request.Headers.Get(dateHeader)
	cached := s.cachedKey.Load()
	if date := timestamp[:dateLength]; cached == nil || cached.date != date {
		cached = &datedKey{strings.Clone(date), deriveKey(s.secret, date, s.region, storageService)}
		s.cachedKey.Store(cached)
	}
	signingScope := scope{key: cached.key, timestamp: timestamp, region: s.region}
	signedHeaders := strings.Join(appendSortedNames(make([]string, 0, 16), request.Headers, ""), ";")
	signature := signingScope.signRequest(request, []byte(request.RawPath), signedHeaders, request.Headers.Get(payloadHashHeader))

	destination = append(append(destination, algorithm+" Credential="...), s.accessKeyID...)
	destination = signingScope.appendCredentialScope(append(destination, '/'))
	destination = append(append(destination, ", SignedHeaders="...), signedHeaders...)
	return hex.AppendEncode(append(destination, ", Signature="...), signature[:])
}
