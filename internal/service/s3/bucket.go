package s3

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/transport/rpc"
)

const (
	maxListedBuckets = 10000
	// maxChangeAttempts bounds the retries of a bucket change that loses a race against another.
	maxChangeAttempts = 64
)

var errConcurrentChange = newError("OperationAborted", "Another change to the bucket is in progress. Retry the request.")

// bucketHandler creates, deletes, describes and lists buckets.
type bucketHandler struct {
	request   *request
	requester *requester
	target    *target
	response  *response
	objects   *object.Service
	listings  Listings
	usages    *usageCache
}

func bindBucket(method func(bucketHandler) error) func(*call) error {
	return func(c *call) error {
		return method(bucketHandler{
			request: &c.request, requester: &c.requester, target: &c.target, response: &c.response, objects: c.handler.objects,
			listings: c.handler.listings, usages: &c.handler.usages,
		})
	}
}

// parseBucketCreation returns nil for a request without a body.
func (r *request) parseBucketCreation() (*s3xml.Element, error) {
	if len(r.document) == 0 {
		return nil, nil
	}
	return s3xml.Parse(r.document, s3xml.BucketCreationShape, "CreateBucketConfiguration")
}

// parseStoragePolicy returns the policy that the LocationConstraint of CreateBucket selects.
func (h bucketHandler) parseStoragePolicy(root *s3xml.Element) (ring.Policy, error) {
	switch location := root.GetToken("LocationConstraint"); {
	case location == "" || location == "hot" || location == h.requester.catalog.Region:
		return ring.Hot, nil
	case location != "cold":
		return ring.Hot, newError("InvalidLocationConstraint", "LocationConstraint is %.64q, expected hot, cold or %s.",
			location, h.requester.catalog.Region)
	case !h.requester.catalog.HasRing(ring.Cold):
		// The gateway may have missed the creation of the ring.
		if err := h.requester.syncCatalog(); err != nil || h.requester.catalog.HasRing(ring.Cold) {
			return ring.Cold, err
		}
		return ring.Hot, newError("InvalidLocationConstraint", "The cluster has too few nodes for a cold bucket, or waits for a node after a restore.")
	}
	return ring.Cold, nil
}

// parseInitialDocuments returns the configuration that CreateBucket states.
func (h bucketHandler) parseInitialDocuments(root *s3xml.Element) (map[string][]byte, error) {
	hasLock, lockErr := parseBoolean(h.request.Headers, "x-amz-bucket-object-lock-enabled")
	acl, err := h.requester.parseACLHeaders(h.requester.tenant())
	documents := map[string][]byte{}
	if hasLock {
		documents[object.LockDocument] = object.EncodeInitialLock()
	}
	if encoded := acl.Encode(h.requester.tenant()); acl != nil && encoded != nil {
		documents[aclDocument] = encoded
	}
	if ownership, found := h.request.Headers.Find("x-amz-object-ownership"); found && err == nil {
		documents[ownershipDocument], err = encodeOwnership(ownership, acl, h.requester.tenant())
	}
	tags := parseTagElements(root.FindChild("Tags").FindChildren("Tag"))
	if len(tags) > 0 {
		documents[taggingDocument] = formatTagging(tags).Finish()
	}
	return documents, cmp.Or(lockErr, err, object.ValidateTags(tags, maxBucketTags))
}

func (h bucketHandler) createBucket() error {
	root, rootErr := h.request.parseBucketCreation()
	policy, policyErr := h.parseStoragePolicy(root)
	documents, documentsErr := h.parseInitialDocuments(root)
	if err := cmp.Or(validateBucketName(h.request.bucketName), rootErr, policyErr, documentsErr); err != nil {
		return err
	}
	creation := &controlapi.BucketCreation{Tenant: h.requester.tenant(), Name: h.request.bucketName, Policy: policy, Configurations: documents}
	creation.Configurations = maps.Clone(documents)
	creation.Configurations[controlapi.CreationDocument] = []byte(controlapi.PendingContent)
	err := h.commitCreation(creation)
	if rpc.GetCode(err) == rpc.CodeConflict {
		h.requester.settleOwnDeletion(h.request.bucketName)
	}
	switch existing := h.requester.catalog.FindBucketByName(h.request.bucketName); {
	case err == nil:
	case rpc.GetCode(err) != rpc.CodeConflict:
		return err
	case existing == nil:
		return errConcurrentChange
	case existing.Tenant != h.requester.tenant():
		return newError("BucketAlreadyExists", "The bucket name %q belongs to another tenant.", h.request.bucketName)
	case existing.State != catalog.BucketActive:
		return errConcurrentChange
	case controlapi.IsDocumentPending(existing, controlapi.CreationDocument):
		return controlapi.ErrNotInForce
	case existing.Policy != policy || len(documents) > 0 || existing.Configurations[aclDocument] != nil:
		// As in S3's default region, only a repetition that would change nothing succeeds.
		return newError("BucketAlreadyOwnedByYou", "The tenant already owns the bucket %q.", h.request.bucketName)
	}
	h.response.setHeader("Location", "/"+h.request.bucketName)
	return h.response.sendEmpty(200)
}

// commitCreation needs no controller to find the requester's own bucket, because rclone creates the bucket before each upload.
func (h bucketHandler) commitCreation(creation *controlapi.BucketCreation) error {
	r := h.requester
	if bucket := r.catalog.FindBucketByName(creation.Name); bucket != nil && bucket.Tenant == creation.Tenant && r.confirmCatalog(bucket) == nil {
		if current := r.catalog.FindBucketByName(creation.Name); current != nil && current.ID == bucket.ID && current.State == catalog.BucketActive &&
			!controlapi.IsDocumentPending(current, controlapi.CreationDocument) {
			return cmp.Or[error](h.target.authorizeChange(), rpc.Errorf(rpc.CodeConflict, "bucket=%q exists", creation.Name))
		}
	}
	_, err := h.target.changeBucket(controlapi.BucketChange{Create: creation})
	return err
}

func (h bucketHandler) headBucket() error {
	h.response.setHeader("x-amz-bucket-region", h.requester.catalog.Region)
	h.response.setHeader("x-ringstore-storage-policy", h.target.bucket.Policy.String())
	h.setClockHeader()
	return h.response.sendEmpty(200)
}

// getBucketLocation returns the region and not the storage policy, because clients sign with the result.
func (h bucketHandler) getBucketLocation() error {
	writer := s3xml.NewResultWriter("LocationConstraint")
	if region := h.requester.catalog.Region; region != "us-east-1" {
		writer.WriteText(region)
	}
	return h.response.sendXML(200, writer)
}

func (r *requester) listVisibleBuckets() []*catalog.Bucket {
	return slices.DeleteFunc(listTenantBuckets(r.catalog, r.tenant()), func(bucket *catalog.Bucket) bool {
		return !r.credential.CoversBucket(bucket.ID)
	})
}

func (h bucketHandler) listBuckets() error {
	freeCount, err := parseCount(h.request.Query, "max-buckets", maxListedBuckets)
	if err != nil || freeCount < 1 || freeCount > maxListedBuckets {
		return newArgumentError("max-buckets", h.request.parameter("max-buckets"), "an integer from 1 to 10000")
	}
	prefix, marker, region := h.request.parameter("prefix"), h.request.parameter("continuation-token"), h.requester.catalog.Region
	isInRegion := cmp.Or(h.request.parameter("bucket-region"), region) == region
	writer := s3xml.NewResultWriter("ListAllMyBucketsResult")
	addTenant(writer, "Owner", h.requester.catalog.FindTenant(h.requester.tenant()))
	writer.OpenElement("Buckets")
	for _, bucket := range h.requester.listVisibleBuckets() {
		if !isInRegion || bucket.Name <= marker || !strings.HasPrefix(bucket.Name, prefix) {
			continue
		}
		freeCount--
		if freeCount < 0 {
			break
		}
		marker = bucket.Name
		writer.OpenElement("Bucket")
		writer.AddText("Name", bucket.Name)
		writer.AddTime("CreationDate", time.UnixMilli(bucket.CreatedAt))
		writer.AddText("BucketRegion", region)
		writer.CloseElement()
	}
	writer.CloseElement()
	if freeCount < 0 {
		writer.AddText("ContinuationToken", marker)
	}
	writer.AddOptionalText("Prefix", prefix)
	return h.response.sendXML(200, writer)
}
