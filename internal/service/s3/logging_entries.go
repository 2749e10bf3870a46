package s3

import (
	"cmp"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/sigv4"
)

// loggedResourceTypes holds the subresources whose type in Amazon's logs is not their uppercase name.
var loggedResourceTypes = map[string]string{
	"list-type": "BUCKET", "versions": "BUCKETVERSIONS", "uploadId": "UPLOAD", "delete": "MULTI_OBJECT_DELETE",
	"policy": "BUCKETPOLICY", "policyStatus": "POLICY_STATUS", "logging": "LOGGING_STATUS", "attributes": "OBJECT_ATTRIBUTES",
	"legal-hold": "LEGAL_HOLD", "object-lock": "OBJECT_LOCK_CONFIGURATION", "publicAccessBlock": "PUBLIC_ACCESS_BLOCK",
	"ownershipControls": "OWNERSHIP_CONTROLS", "requestPayment": "REQUEST_PAYMENT",
}

// formatLoggedOperation returns a name of the form REST.METHOD.RESOURCE_TYPE.
func (r *request) formatLoggedOperation() string {
	routed := dereference(r.operation)
	method, resourceType := r.Method, cmp.Or(loggedResourceTypes[routed.subresource], strings.ToUpper(routed.subresource))
	switch {
	case method == "OPTIONS":
		resourceType = "PREFLIGHT"
	case resourceType == "UPLOAD" && method == "PUT":
		resourceType = "PART"
	case resourceType == "TAGGING" && r.key != "":
		resourceType = "OBJECT_TAGGING"
	case resourceType == "" && r.key != "":
		resourceType = "OBJECT"
	}
	if routed.isCopy {
		method = "COPY"
	}
	return "REST." + method + "." + cmp.Or(resourceType, "BUCKET")
}

// findLoggedBucket returns nil unless the bucket name has logging. authorized is the entry that has admitted the request,
// or nil. It takes precedence, so that the request that ends or redirects the logging is in the previous log.
func (c *call) findLoggedBucket(name string, authorized *catalog.Bucket) *catalog.Bucket {
	if authorized != nil && authorized.Configurations[loggingDocument] != nil {
		return authorized
	}
	var current *catalog.Bucket
	if m := c.handler.catalog.Current(); authorized == nil {
		current = m.FindBucketByName(name)
	} else if m.Revision != c.target.initialRevision {
		// The request may have found the catalog outdated, or turned logging on.
		current = m.FindBucket(authorized.ID)
	}
	if current == nil || current.Configurations[loggingDocument] == nil {
		return nil
	}
	return current
}

// bucketLog receives the lines of a call for one bucket.
type bucketLog struct {
	// bucket has logging. If it is nil, the bucket unconfirmed may have logging that the gateway has missed.
	bucket      *catalog.Bucket
	unconfirmed accesslog.Source
}

// findBucketLog takes the arguments of findLoggedBucket, and the result of the call.
func (c *call) findBucketLog(name string, authorized *catalog.Bucket, result string) (_ bucketLog, found bool) {
	// Nodes or controllers have checked the revision of a request with one of these results.
	isConfirmed := result == resultOK || result == string(object.CodeNoSuchKey) || c.requester.hadCatalogLease
	if bucket := c.findLoggedBucket(name, authorized); bucket != nil || isConfirmed || catalog.ValidateBucketName(name) != nil {
		return bucketLog{bucket: bucket}, bucket != nil
	}
	source := accesslog.Source{Name: name}
	if cached := c.handler.catalog.Current().FindBucketByName(name); cached != nil {
		source.ID, source.Tenant = cached.ID, cached.Tenant
	}
	return bucketLog{unconfirmed: source}, true
}

// logToBuckets adds the finished call to the logs of its bucket and of the source of its copy.
func (c *call) logToBuckets(result string, duration time.Duration) {
	r := &c.request
	if log, found := c.findBucketLog(r.bucketName, c.target.authorizer.bucket, result); found {
		c.logRequest(&log, c.makeBucketEntry(result, duration))
	}
	if r.operation == nil || !r.operation.isCopy {
		return
	}
	name, key, versionID, err := c.getLoggedCopySource()
	if log, found := c.findBucketLog(name, nil, result); err == nil && found {
		entry := c.makeBucketEntry(result, duration)
		entry.Operation, entry.Key, entry.VersionID = r.formatLoggedOperation()+"_GET", key, versionID
		if r.operation.subresource == "uploadId" && r.header("x-amz-copy-source-range") != "" {
			// The response has only the size of the part.
			entry.ObjectSize = accesslog.UnknownSize
		}
		c.handler.recordBucketEntry(&log, &entry)
	}
}

// logRequest takes the result of makeBucketEntry.
func (c *call) logRequest(log *bucketLog, entry accesslog.BucketEntry) {
	r, main := &c.request, entry
	main.RawPath, main.Key, main.VersionID = c.getLoggedResource(cmp.Or(entry.ErrorCode, resultOK))
	main.Operation, main.Method, main.RawQuery, main.SentBytes = r.formatLoggedOperation(), r.Method, r.exchange.RawQuery, c.response.sentBytes
	main.Host = r.header("host")
	main.IsPassive = log.bucket != nil && c.mayReplicateLog(log.bucket, &main)
	c.handler.recordBucketEntry(log, &main)
	for index := range r.deletions {
		deletion := &r.deletions[index]
		entry.Operation, entry.Key, entry.VersionID = "BATCH.DELETE.OBJECT", deletion.Input.Name, string(deletion.Input.VersionID)
		entry.Status, entry.ErrorCode = 204, ""
		if deletion.Err != nil {
			code := convertError(deletion.Err).Code
			entry.Status, entry.ErrorCode = getStatus(code), string(code)
		}
		c.handler.recordBucketEntry(log, &entry)
	}
}

// makeBucketEntry returns the fields that all lines of the call share. None names a bucket, since a copy's source may have another owner.
func (c *call) makeBucketEntry(result string, duration time.Duration) accesslog.BucketEntry {
	r := &c.request
	entry := accesslog.BucketEntry{
		StartedAt: r.startedAt, Requester: c.requester.formatIdentity(), RequestID: r.id, Status: c.response.status,
		ObjectSize: accesslog.UnknownSize, Duration: duration, Referer: r.header("referer"), UserAgent: r.header("user-agent"),
		IsACLRequired: c.requester.isGrantedByACL.Load() || c.target.authorizer.constraints.setsACL ||
			r.Method == "PUT" && dereference(r.operation).subresource == "acl",
	}
	entry.RemoteIP, _ = c.requester.findSourceIP()
	if result != resultOK {
		entry.ErrorCode = result
	}
	if c.response.hasObjectSize {
		entry.ObjectSize = c.response.objectSize
	}
	if r.proxyAddress == "" {
		entry.TLSVersion, entry.CipherSuite = r.exchange.DescribeTLS()
	}
	switch r.signature.Scheme {
	case sigv4.HeaderV4, sigv4.PresignedV4:
		entry.SignatureVersion = "SigV4"
	case sigv4.HeaderV2, sigv4.PresignedV2:
		entry.SignatureVersion = "SigV2"
	case sigv4.Anonymous:
	}
	entry.AuthenticationType = loggedAuthenticationTypes[r.describeAuthentication()]
	return entry
}

var loggedAuthenticationTypes = map[string]string{"header": "AuthHeader", "presigned": "QueryString", "form": "HtmlForm"}

// formatIdentity returns "" unless the request has a valid signature.
func (r *requester) formatIdentity() string {
	switch {
	case !r.isAuthenticated:
		return ""
	case r.isRootKey():
		return r.tenant().String()
	}
	arn, _ := r.describeIdentity()
	return arn
}

func (h *Handler) recordBucketEntry(log *bucketLog, entry *accesslog.BucketEntry) {
	bucket := log.bucket
	if bucket == nil {
		h.heldLines.Hold(log.unconfirmed, entry)
		return
	}
	destination, err := h.makeLogDestination(bucket)
	if err != nil {
		h.bucketLogs.ReportLoss(&destination, 1, err)
		return
	}
	entry.BucketOwner, entry.Bucket = bucket.Tenant.String(), bucket.Name
	h.bucketLogs.Record(&destination, entry)
}

// mayReplicateLog reports whether the call may only replicate log objects. If its line caused another log object, a cycle of replicated
// buckets and their log targets would grow forever. The replica reads with an ordinary key of the owner.
func (c *call) mayReplicateLog(bucket *catalog.Bucket, entry *accesslog.BucketEntry) bool {
	if bucket.Import.FindLink() == nil || !c.requester.isAuthenticated || c.requester.tenant() != bucket.Tenant {
		return false
	}
	isVersionRead := (entry.Method == "GET" || entry.Method == "HEAD") && entry.VersionID != ""
	return c.hasOnlyLogChanges || isVersionRead && accesslog.IsLogKey(entry.Key)
}
