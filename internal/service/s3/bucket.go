package s3

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/transport/rpc"
)

const (
	maxListedBuckets = 10000
	// maxChangeAttempts bounds the retries of a bucket change that loses a race against another.
	maxChangeAttempts = 64
)

var errConcurrentChange = newError("OperationAborted", "Another change to the bucket is in progress. Retry the request.")

func (c *call) bucketOwner() *catalog.Tenant { return c.catalog.FindTenant(c.bucket.Tenant) }

// changeBucket is commitBucketChange for a change that the requester must be authorized to make when
// it commits. The bucket's revision in change covers the policy and the ACL, and change.Access covers the key.
func (c *call) changeBucket(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	for range maxChangeAttempts {
		if err := c.authorizeChange(); err != nil {
			return nil, err
		}
		change.Access = catalog.Access{Tenant: c.tenant(), Revision: c.catalog.Revision}
		reply, err := c.commitBucketChange(change)
		if rpc.GetCode(err) != rpc.CodeStaleMap {
			return reply, err
		}
		if err := c.syncCatalog(); err != nil {
			return nil, err
		}
	}
	return nil, errConcurrentChange
}

func (c *call) authorizeChange() error {
	if c.bucket == nil {
		return c.authorizeTenantAction(c.operation.action)
	}
	_, err := c.authorizer.Authorize(c.catalog)
	if errors.Is(err, errBucketDeleting) && c.operation.action == access.DeleteBucket {
		// The revision in the change tells whether this request started the deletion.
		return nil
	}
	return err
}

// commitBucketChange commits change. After a success or a conflict, c.catalog reflects the outcome.
func (c *call) commitBucketChange(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	reply, err := c.handler.controller.ChangeBucket(change)
	switch code := rpc.GetCode(err); {
	case code == rpc.CodeNoSpace && change.Create != nil:
		return nil, newError("TooManyBuckets", "%v", err)
	case code == rpc.CodeNoSpace:
		// The tenant is at a limit of the catalog, so a retry would not succeed.
		return nil, newError(object.CodeInvalidRequest, "%v", err)
	case err != nil && code != rpc.CodeConflict:
		return reply, err
	}
	c.catalog = c.handler.catalog.Current()
	if err != nil || c.catalog.Revision < reply.Revision {
		if err := c.syncCatalog(); err != nil {
			return reply, err
		}
	}
	if c.bucket != nil {
		c.bucket = c.catalog.FindBucket(c.bucket.ID)
	}
	return reply, err
}

// parseBucketCreation returns nil for a request without a body.
func (c *call) parseBucketCreation() (*element, error) {
	if len(c.document) == 0 {
		return nil, nil
	}
	return parseXML(c.document, bucketCreationShape, "CreateBucketConfiguration")
}

// parseStoragePolicy returns the policy that the LocationConstraint of CreateBucket selects.
func (c *call) parseStoragePolicy(root *element) (ring.Policy, error) {
	switch location := root.getToken("LocationConstraint"); {
	case location == "" || location == "hot" || location == c.catalog.Region:
		return ring.Hot, nil
	case location != "cold":
		return ring.Hot, newError("InvalidLocationConstraint", "LocationConstraint is %.64q, expected hot, cold or %s.",
			location, c.catalog.Region)
	case !c.catalog.HasRing(ring.Cold):
		return ring.Hot, newError("InvalidLocationConstraint", "The cluster has too few nodes for a cold bucket.")
	}
	return ring.Cold, nil
}

// parseInitialDocuments returns the configuration that CreateBucket states.
func (c *call) parseInitialDocuments(root *element) (map[string][]byte, error) {
	hasLock, lockErr := parseBoolean(c.request.Headers, "x-amz-bucket-object-lock-enabled")
	acl, err := c.parseACLHeaders(c.tenant())
	documents := map[string][]byte{}
	if hasLock {
		documents[object.LockDocument] = object.EncodeInitialLock()
	}
	if encoded := acl.Encode(c.tenant()); acl != nil && encoded != nil {
		documents[aclDocument] = encoded
	}
	if ownership, found := c.request.Headers.Find("x-amz-object-ownership"); found && err == nil {
		documents[ownershipDocument], err = encodeOwnership(ownership, acl, c.tenant())
	}
	tags := parseTagElements(root.findChild("Tags").findChildren("Tag"))
	if len(tags) > 0 {
		documents[taggingDocument] = formatTagging(tags).finish()
	}
	return documents, cmp.Or(lockErr, err, object.ValidateTags(tags, maxBucketTags))
}

func (c *call) createBucket() error {
	root, rootErr := c.parseBucketCreation()
	policy, policyErr := c.parseStoragePolicy(root)
	documents, documentsErr := c.parseInitialDocuments(root)
	if err := cmp.Or(validateBucketName(c.bucketName), rootErr, policyErr, documentsErr); err != nil {
		return err
	}
	creation := &controlapi.BucketCreation{Tenant: c.tenant(), Name: c.bucketName, Policy: policy, Configurations: documents}
	_, err := c.changeBucket(controlapi.BucketChange{Create: creation})
	switch existing := c.catalog.FindBucketByName(c.bucketName); {
	case err == nil:
	case rpc.GetCode(err) != rpc.CodeConflict:
		return err
	case existing == nil:
		return errConcurrentChange
	case existing.Tenant != c.tenant():
		return newError("BucketAlreadyExists", "The bucket name %q belongs to another tenant.", c.bucketName)
	case existing.State != catalog.BucketActive:
		return errConcurrentChange
	case existing.Policy != policy || len(documents) > 0 || existing.Configurations[aclDocument] != nil:
		// As in S3's default region, only a repetition that would change nothing succeeds.
		return newError("BucketAlreadyOwnedByYou", "The tenant already owns the bucket %q.", c.bucketName)
	}
	c.setHeader("Location", "/"+c.bucketName)
	return c.sendEmpty(200)
}

func (c *call) headBucket() error {
	c.setHeader("x-amz-bucket-region", c.catalog.Region)
	c.setHeader("x-ringstore-storage-policy", c.bucket.Policy.String())
	return c.sendEmpty(200)
}

// getBucketLocation returns the region and not the storage policy, because clients sign with the result.
func (c *call) getBucketLocation() error {
	writer := newResultWriter("LocationConstraint")
	if region := c.catalog.Region; region != "us-east-1" {
		writer.writeText(region)
	}
	return c.sendXML(200, writer)
}

func (c *call) listVisibleBuckets() []*catalog.Bucket {
	return slices.DeleteFunc(listTenantBuckets(c.catalog, c.tenant()), func(bucket *catalog.Bucket) bool {
		return !c.credential.CoversBucket(bucket.ID)
	})
}

func (c *call) listBuckets() error {
	freeCount, err := parseCount(c.request.Query, "max-buckets", maxListedBuckets)
	if err != nil || freeCount < 1 || freeCount > maxListedBuckets {
		return newArgumentError("max-buckets", c.parameter("max-buckets"), "an integer from 1 to 10000")
	}
	prefix, marker, region := c.parameter("prefix"), c.parameter("continuation-token"), c.catalog.Region
	isInRegion := cmp.Or(c.parameter("bucket-region"), region) == region
	writer := newResultWriter("ListAllMyBucketsResult")
	writer.addTenant("Owner", c.catalog.FindTenant(c.tenant()))
	writer.openElement("Buckets")
	for _, bucket := range c.listVisibleBuckets() {
		if !isInRegion || bucket.Name <= marker || !strings.HasPrefix(bucket.Name, prefix) {
			continue
		}
		freeCount--
		if freeCount < 0 {
			break
		}
		marker = bucket.Name
		writer.openElement("Bucket")
		writer.addText("Name", bucket.Name)
		writer.addTime("CreationDate", time.UnixMilli(bucket.CreatedAt))
		writer.addText("BucketRegion", region)
		writer.closeElement()
	}
	writer.closeElement()
	if freeCount < 0 {
		writer.addText("ContinuationToken", marker)
	}
	writer.addOptionalText("Prefix", prefix)
	return c.sendXML(200, writer)
}
