package s3

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/object"
	"ringstore/internal/sigv4"
)

// action is the name of a permission in S3's policy language, without the prefix "s3:".
type action string

// The actions that code outside the table of operations refers to.
const (
	actionCreateBucket action = "CreateBucket"
	actionDeleteBucket action = "DeleteBucket"
	actionGetObject    action = "GetObject"
	actionDeleteObject action = "DeleteObject"
)

func (a action) isWrite() bool {
	return !strings.HasPrefix(string(a), "Get") && !strings.HasPrefix(string(a), "List")
}

// anonymousTenant is the tenant to which admission control charges unauthenticated work.
const anonymousTenant catalog.TenantID = 0

var (
	errUnknownAccessKey = newError("InvalidAccessKeyId", "The access key does not exist.")
	errBucketDeleting   = newError(object.CodeServiceUnavailable, "A deletion of the bucket is in progress. Retry the request.")
)

func newNoSuchBucketError(name string) error {
	return newError(object.CodeNoSuchBucket, "The bucket %q does not exist.", name)
}

// authorize makes every access decision. bucketID is 0 for an action on no existing bucket, and key
// is empty for an action on no object.
func authorize(m *catalog.Map, credential *catalog.AccessKey, requested action, bucketID catalog.BucketID, key string) error {
	if current := m.FindAccessKey(credential.ID); current == nil || current.Secret != credential.Secret || current.Tenant != credential.Tenant {
		return errUnknownAccessKey
	}
	if bucketID == 0 {
		return nil
	}
	bucket := m.FindBucket(bucketID)
	switch {
	case bucket.IsFinished() && m.FindBucketByName(bucket.Name) != nil:
		// The name now belongs to a new bucket, which a retry reaches.
		return errBucketDeleting
	case bucket.IsFinished() || bucket.State == catalog.BucketPurging:
		return newNoSuchBucketError(bucket.Name)
	case bucket.Tenant != credential.Tenant:
		return newError(object.CodeAccessDenied, "The access key may not perform s3:%s on bucket=%q key=%q.", requested, bucket.Name, key)
	case bucket.State == catalog.BucketDeleting && requested.isWrite():
		return errBucketDeleting
	}
	return nil
}

// authorizer implements register.Authorizer, so that a catalog change applies to a request in progress.
type authorizer struct {
	credential *catalog.AccessKey
	action     action
	bucket     catalog.BucketID
	key        string
}

func (a *authorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	if err := authorize(m, a.credential, a.action, a.bucket, a.key); err != nil {
		return catalog.Access{}, err
	}
	return catalog.Access{Tenant: a.credential.Tenant, Revision: m.Revision}, nil
}

func (c *call) authenticate() error {
	if err := c.signature.Parse(&c.request, time.Now()); err != nil {
		return err
	}
	if c.signature.Scheme == sigv4.Anonymous {
		return newError(object.CodeAccessDenied, "The request has no signature.")
	}
	if c.catalog = c.handler.catalog.Current(); c.catalog.FindAccessKey(c.signature.AccessKeyID) == nil {
		if err := c.syncAnonymously(); err != nil {
			return err
		}
	}
	if c.authorizer.credential = c.catalog.FindAccessKey(c.signature.AccessKeyID); c.authorizer.credential == nil {
		return errUnknownAccessKey
	}
	return c.handler.verifier.Verify(&c.signature, &c.request, c.authorizer.credential.Secret)
}

func (c *call) syncAnonymously() (err error) {
	if !c.handler.requests.acquire(anonymousTenant, 1) {
		return errSlowDown
	}
	defer c.handler.requests.release(anonymousTenant, 1)
	c.catalog, err = c.handler.syncCatalog()
	return err
}

// findBucket refreshes c.catalog once before it reports that name does not exist. It also checks the
// owner that the header ownerHeader expects.
func (c *call) findBucket(name, ownerHeader string) (_ *catalog.Bucket, err error) {
	bucket := c.catalog.FindBucketByName(name)
	if bucket == nil {
		if c.catalog, err = c.handler.syncCatalog(); err != nil {
			return nil, err
		}
		if bucket = c.catalog.FindBucketByName(name); bucket == nil {
			return nil, newNoSuchBucketError(name)
		}
	}
	if expected, found := c.request.Headers.Find(ownerHeader); found && expected != formatTenantID(bucket.Tenant) {
		return nil, newError(object.CodeAccessDenied, "The owner of the bucket %q is not %s=%.64q.", name, ownerHeader, expected)
	}
	return bucket, nil
}

func formatTenantID(id catalog.TenantID) string { return strconv.FormatUint(uint64(id), 10) }

// authorizeTarget sets c.bucket and completes c.authorizer.
func (c *call) authorizeTarget() (err error) {
	c.authorizer.action, c.authorizer.key = c.operation.action, c.key
	if c.bucketName != "" && c.operation.action != actionCreateBucket {
		if c.bucket, err = c.findBucket(c.bucketName, "x-amz-expected-bucket-owner"); err != nil {
			return err
		}
		c.authorizer.bucket = c.bucket.ID
	}
	if _, err = c.authorizer.Authorize(c.catalog); errors.Is(err, errBucketDeleting) {
		c.waitForDeletion()
		c.bucket = c.catalog.FindBucket(c.bucket.ID)
		_, err = c.authorizer.Authorize(c.catalog)
	}
	return err
}
