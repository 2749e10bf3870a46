package s3

import (
	"errors"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/service/s3/sigv4"
)

// anonymousCredential is the credential of every request without a signature.
var anonymousCredential = &catalog.AccessKey{Tenant: access.Anonymous}

func newNoSuchBucketError(name string) error {
	return newError(object.CodeNoSuchBucket, "The bucket %q does not exist.", name)
}

// requester authenticates a request, and is its view of the catalog.
type requester struct {
	handler    *Handler
	request    *request
	credential *catalog.AccessKey
	// secret is the opened secret of credential.
	secret string
	// session is nil unless the request has temporary credentials, whose parent is then credential.
	session *session
	// sessionPolicy is nil if the session has none. It is set once the signature is verified.
	sessionPolicy *access.SessionPolicy
	// isAuthenticated means that the signature is valid.
	isAuthenticated bool
	// payer is the owner of the bucket, or without one the requester's tenant. It is 0 until the request is authorized.
	payer catalog.TenantID
	// deferredCharge is nil unless the rate limits and the payer wait for a later grant.
	deferredCharge func() error
	// verifiedSubject is that of the ID token of AssumeRoleWithWebIdentity.
	verifiedSubject string
	// catalog is the Map under which the request was authorized.
	catalog *catalog.Map
	// hadCatalogLease is the result of HoldsCatalogLease before the first Map of the request was read.
	hadCatalogLease bool
	// appliedCORS is the document that setCORSHeaders has used, or nil.
	appliedCORS []byte
	// throttle paces the large transfers and computations of the tenant. It is set when the request is admitted.
	throttle   *admission.Tenant
	conditions access.ConditionCache
	// evaluationErr is set once evaluateRules has returned false without an evaluation.
	evaluationErr atomic.Pointer[error]
	// isGrantedByACL means that only an ACL has permitted an action of the request.
	isGrantedByACL atomic.Bool
	// denyingBucket is the entry whose configuration has last refused the request, or nil.
	denyingBucket atomic.Pointer[catalog.Bucket]
	// exceededQuotas is set if the quotas of denyingBucket have refused the request.
	exceededQuotas atomic.Pointer[[2]catalog.Quota]
}

func (r *requester) tenant() catalog.TenantID { return r.credential.Tenant }

// identify sets r.credential to the key that the request names. verifySignature must follow.
func (r *requester) identify() error {
	if r.request.isFormUpload() {
		return r.authenticateForm()
	}
	if err := r.request.signature.Parse(&r.request.Request, r.request.startedAt); err != nil {
		return err
	}
	return r.findCredential()
}

func (r *requester) verifySignature() error {
	// The signature of a form covers its fields, and authenticateForm has verified it.
	if r.request.form == nil && r.request.signature.Scheme != sigv4.Anonymous {
		if err := r.handler.verifier.Verify(&r.request.signature, &r.request.Request, r.signingSecret()); err != nil {
			return err
		}
	}
	r.isAuthenticated = r.request.signature.Scheme != sigv4.Anonymous
	return r.applySession()
}

func (r *requester) findCredential() error {
	r.credential = anonymousCredential
	if r.request.signature.Scheme == sigv4.Anonymous {
		return nil
	}
	if token := r.request.getSessionToken(); token != "" {
		return r.findSession(token)
	}
	return r.findAccessKey(r.request.signature.AccessKeyID)
}

// findAccessKey refreshes r.catalog once before it reports that the key does not exist, or finds its tenant suspended.
func (r *requester) findAccessKey(id string) error {
	r.credential = r.catalog.FindAccessKey(id)
	if r.credential != nil && !r.isSuspended(r.catalog) {
		return r.loadSecret()
	}
	if err := r.runAnonymously(r.syncCatalog); err != nil {
		return err
	}
	r.credential = r.catalog.FindAccessKey(id)
	if r.credential == nil {
		return errUnknownAccessKey
	}
	return r.loadSecret()
}

func (r *requester) loadSecret() (err error) {
	r.secret, err = r.openSecret(r.credential)
	return err
}

func (r *requester) openSecret(accessKey *catalog.AccessKey) (string, error) {
	if accessKey.SealedSecret == nil {
		return accessKey.Secret, nil
	}
	secret, err := r.handler.keys.OpenSecret(accessKey)
	if err != nil {
		return "", newError(object.CodeServiceUnavailable, "The secret key cannot be decrypted: %v", err)
	}
	return secret, nil
}

func (r *requester) isSuspended(m *catalog.Map) bool {
	tenant := m.FindTenant(r.tenant())
	return tenant != nil && tenant.IsSuspended
}

// checkCredential verifies that the access key that signed the request had not expired at its start, and is still valid in m.
func (r *requester) checkCredential(m *catalog.Map) error {
	switch {
	case r.credential == anonymousCredential:
		return nil
	case r.credential.HasExpired(r.request.startedAt):
		return errExpiredAccessKey
	case r.isSuspended(m):
		return errTenantSuspended
	}
	current := m.FindAccessKey(r.credential.ID)
	if current == r.credential {
		return nil
	}
	if current == nil || current.Tenant != r.tenant() {
		return errUnknownAccessKey
	}
	// The entry has been sealed again, or is another key under the same ID.
	secret, err := r.openSecret(current)
	if err == nil && secret != r.secret {
		return errUnknownAccessKey
	}
	return err
}

// checkRevocation fails once the current catalog has revoked the credential or suspended its tenant.
func (r *requester) checkRevocation() error {
	if err := r.checkCredential(r.handler.catalog.Current()); errors.Is(err, errUnknownAccessKey) || errors.Is(err, errTenantSuspended) {
		return err
	}
	return nil
}

// selectAccount returns the ID under which admission control counts a request of tenant. The unsigned requests to each owner's
// buckets have their own, so that they exclude neither the owner nor those to other owners.
func (r *requester) selectAccount(tenant catalog.TenantID) catalog.TenantID {
	if tenant == access.Anonymous {
		if bucket := r.catalog.FindBucketByName(r.request.bucketName); bucket != nil {
			return admission.MakeUnsignedID(bucket.Tenant)
		}
	}
	return tenant
}

// runAnonymously subjects work that precedes authentication to admission control.
func (r *requester) runAnonymously(work func() error) error {
	var permit admission.Permit
	if !r.handler.admission.Admit(&permit, r.selectAccount(access.Anonymous), r.request.exchange, r.request.startedAt) {
		return errSlowDown
	}
	defer permit.Release()
	return work()
}

// syncCatalog makes r.catalog reflect all committed changes. Without that, the absence of a bucket
// or an access key is unknown.
func (r *requester) syncCatalog() error {
	if err := r.handler.catalog.Sync(); err != nil {
		return newError(object.CodeServiceUnavailable, "The catalog cannot be refreshed: %v", err)
	}
	r.catalog = r.handler.catalog.Current()
	return nil
}

func validateBucketName(name string) error {
	if err := catalog.ValidateBucketName(name); err != nil {
		return newError("InvalidBucketName", "%v", err)
	}
	return nil
}

// findBucket refreshes r.catalog once before it reports that name does not exist. It also checks the
// owner that the header ownerHeader expects.
func (r *requester) findBucket(name, ownerHeader string) (*catalog.Bucket, error) {
	bucket := r.catalog.FindBucketByName(name)
	// A preflight request has no credential, and ignores the bucket's state.
	if bucket != nil && bucket.State == catalog.BucketPurging && r.credential != nil {
		if err := r.confirmPurge(bucket); err != nil {
			return nil, err
		}
		bucket = r.catalog.FindBucketByName(name)
	}
	if bucket == nil {
		// The catalog holds only valid names, so a name that is found needs no validation.
		if err := validateBucketName(name); err != nil {
			return nil, err
		}
		if err := r.syncCatalog(); err != nil {
			return nil, err
		}
		bucket = r.catalog.FindBucketByName(name)
		if bucket == nil {
			return nil, newNoSuchBucketError(name)
		}
	}
	if expected, found := r.request.Headers.Find(ownerHeader); found && expected != bucket.Tenant.String() {
		r.denyingBucket.Store(bucket)
		return nil, newError(object.CodeAccessDenied, "The owner of the bucket %q is not %s=%.64q.", name, ownerHeader, expected)
	}
	return bucket, nil
}

// authorizeTenantAction decides an action that names no existing bucket.
func (r *requester) authorizeTenantAction(action access.Action) error {
	if err := r.checkCredential(r.catalog); err != nil {
		return err
	}
	if r.tenant() == access.Anonymous || action.IsWrite() && (r.credential.IsRestricted() || r.catalog.FindTenant(r.tenant()).IsPurging) ||
		!r.isTenantActionInSession(action) {
		return newError(object.CodeAccessDenied, "The requester may not perform s3:%s.", action)
	}
	return nil
}
