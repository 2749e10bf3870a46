package s3

import (
	"errors"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/sigv4"
)

// anonymousCredential is the credential of every request without a signature.
var anonymousCredential = &catalog.AccessKey{Tenant: access.Anonymous}

func newNoSuchBucketError(name string) error {
	return newError(object.CodeNoSuchBucket, "The bucket %q does not exist.", name)
}

// authenticate sets c.credential.
func (c *call) authenticate() error {
	if c.isFormUpload() {
		return c.authenticateForm()
	}
	if err := c.signature.Parse(&c.request, c.startedAt); err != nil {
		return err
	}
	if err := c.findCredential(); err != nil || c.signature.Scheme == sigv4.Anonymous {
		return err
	}
	return c.handler.verifier.Verify(&c.signature, &c.request, c.credential.Secret)
}

// findCredential refreshes c.catalog once before it reports that the signature's key does not exist.
func (c *call) findCredential() error {
	c.credential = anonymousCredential
	if c.signature.Scheme == sigv4.Anonymous {
		return nil
	}
	c.credential = c.catalog.FindAccessKey(c.signature.AccessKeyID)
	if c.credential != nil {
		return nil
	}
	if err := c.runAnonymously(c.syncCatalog); err != nil {
		return err
	}
	c.credential = c.catalog.FindAccessKey(c.signature.AccessKeyID)
	if c.credential == nil {
		return errUnknownAccessKey
	}
	return nil
}

// checkCredential verifies that m still has the access key that signed the request.
func (c *call) checkCredential(m *catalog.Map) error {
	if c.credential == anonymousCredential {
		return nil
	}
	// An entry never changes, so only another key under the same ID can differ.
	if current := m.FindAccessKey(c.credential.ID); current == nil || current.Secret != c.credential.Secret || current.Tenant != c.tenant() {
		return errUnknownAccessKey
	}
	return nil
}

// runAnonymously subjects work that precedes authentication to admission control.
func (c *call) runAnonymously(work func() error) error {
	if !c.handler.requests.acquire(access.Anonymous, 1) {
		return errSlowDown
	}
	defer c.handler.requests.release(access.Anonymous, 1)
	return work()
}

// syncCatalog makes c.catalog reflect all committed changes. Without that, the absence of a bucket
// or an access key is unknown.
func (c *call) syncCatalog() error {
	if err := c.handler.catalog.Sync(); err != nil {
		return newError(object.CodeServiceUnavailable, "The catalog cannot be refreshed: %v", err)
	}
	c.catalog = c.handler.catalog.Current()
	return nil
}

func validateBucketName(name string) error {
	if err := catalog.ValidateBucketName(name); err != nil {
		return newError("InvalidBucketName", "%v", err)
	}
	return nil
}

// findBucket refreshes c.catalog once before it reports that name does not exist. It also checks the
// owner that the header ownerHeader expects.
func (c *call) findBucket(name, ownerHeader string) (*catalog.Bucket, error) {
	bucket := c.catalog.FindBucketByName(name)
	if bucket == nil {
		// The catalog holds only valid names, so a name that is found needs no validation.
		if err := validateBucketName(name); err != nil {
			return nil, err
		}
		if err := c.syncCatalog(); err != nil {
			return nil, err
		}
		bucket = c.catalog.FindBucketByName(name)
		if bucket == nil {
			return nil, newNoSuchBucketError(name)
		}
	}
	if expected, found := c.request.Headers.Find(ownerHeader); found && expected != bucket.Tenant.String() {
		return nil, newError(object.CodeAccessDenied, "The owner of the bucket %q is not %s=%.64q.", name, ownerHeader, expected)
	}
	return bucket, nil
}

// authorizeTarget sets c.bucket and c.authorizer.
func (c *call) authorizeTarget() (err error) {
	action := c.operation.action.ForVersion(c.parameter("versionId"))
	if c.bucketName == "" || action == access.CreateBucket {
		return c.authorizeTenantAction(action)
	}
	if c.bucket, err = c.findBucket(c.bucketName, expectedOwnerHeader); err != nil {
		return err
	}
	c.authorizer = authorizer{call: c, action: action, bucket: c.bucket, key: c.key, isProvisional: c.operation.authorizesDocument}
	if err = c.authorizer.start(); errors.Is(err, errBucketDeleting) || err == nil && c.key != "" && c.bucket.State == catalog.BucketDeleting {
		c.waitForDeletion(time.Now().Add(deletionWaitTimeout))
		c.authorizer.bucket = c.bucket
		err = c.authorizer.start()
	}
	return err
}

// authorizeTenantAction decides an action that names no existing bucket.
func (c *call) authorizeTenantAction(action access.Action) error {
	if err := c.checkCredential(c.catalog); err != nil {
		return err
	}
	if c.tenant() == access.Anonymous || action.IsWrite() && (c.credential.IsRestricted() || c.catalog.FindTenant(c.tenant()).IsPurging) {
		return newError(object.CodeAccessDenied, "The requester may not perform s3:%s.", action)
	}
	return nil
}

// parseBypass reports whether the request bypasses governance retention, and makes a require that permission.
func (c *call) parseBypass(a *authorizer) (bool, error) {
	bypasses, err := parseBoolean(c.request.Headers, bypassHeader)
	if !bypasses {
		return false, err
	}
	return true, a.requireAction(access.BypassGovernance)
}
