package s3

import (
	"slices"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// resourceKind is what the path of a request names.
type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
	// formResource is a bucket whose object a POST form names.
	formResource
)

// operation is one S3 call. filterRequest refuses or removes the parameters and significant headers that it does not list.
type operation struct {
	name     string
	resource resourceKind
	method   string
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	// isCopy means that the header x-amz-copy-source selects the operation.
	isCopy bool
	action access.Action
	// authorizesDocument means that handle completes the authorization, which depends on the body.
	authorizesDocument bool
	// handle is usually the method of a handler type. Its bind function builds the handler as a value, without an allocation.
	handle func(*call) error

	parameters []string
	// headers holds names, where metadataPrefix stands for all user metadata.
	headers []string
	// streamsBody means that handle reads the body. Otherwise the body is a document of at most maxDocumentSize bytes.
	streamsBody     bool
	maxDocumentSize int64
}

const (
	smallDocumentSize = 64 << 10
	largeDocumentSize = 8 << 20

	copySourceHeader       = "x-amz-copy-source"
	versionIDHeader        = "x-amz-version-id"
	bypassHeader           = "x-amz-bypass-governance-retention"
	expectedOwnerHeader    = "x-amz-expected-bucket-owner"
	annotationHeader       = "x-amz-object-annotation-directive"
	taggingDirectiveHeader = "x-amz-tagging-directive"
	metadataPrefix         = "x-amz-meta-"
)

var (
	// commonHeaders describe the client or the signature, or are checked for every operation. No
	// bucket charges the requester, and x-amz-te only offers an encoding of the response.
	commonHeaders = []string{
		"x-amz-date", "x-amz-content-sha256", "x-amz-user-agent", "x-amz-api-version", "x-amz-te",
		expectedOwnerHeader, "x-amz-request-payer", "content-md5",
	}
	payloadHeaders = []string{
		"x-amz-decoded-content-length", "x-amz-trailer", "x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm",
		"x-amz-checksum-crc32", "x-amz-checksum-crc32c", "x-amz-checksum-crc64nvme", "x-amz-checksum-sha1", "x-amz-checksum-sha256",
	}
	attributeHeaders = slices.Concat(aclHeaders, encryptionHeaders, []string{
		metadataPrefix, "x-amz-storage-class", "x-amz-tagging", lockModeHeader, retainUntilHeader, legalHoldHeader,
	})
	writeConditionHeaders = []string{"if-match", "if-none-match"}
	readConditionHeaders  = []string{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since"}
	readHeaders           = slices.Concat(readConditionHeaders, targetKeyHeaders.listNames(), []string{"range", "if-range", "x-amz-checksum-mode"})
	copySourceHeaders     = []string{
		copySourceHeader, "x-amz-source-expected-bucket-owner", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since",
		sourceKeyHeaders.algorithm, sourceKeyHeaders.key, sourceKeyHeaders.digest,
	}
	listHeaders = []string{"x-amz-optional-object-attributes"}

	versionParameters = []string{"versionId"}
	readParameters    = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
)

// operations is searched in order. An operation that a subresource or a header selects precedes the
// plain one of its method, which refuses every subresource that no other operation has claimed.
var operations = []operation{
	{name: "GetObjectTagging", resource: objectResource, method: "GET", subresource: "tagging", action: "GetObjectTagging",
		handle:     bindObject(objectHandler.getObjectTagging),
		parameters: versionParameters},
	{name: "GetObjectAttributes", resource: objectResource, method: "GET", subresource: "attributes", action: "GetObject",
		handle:     bindRead(readHandler.getObjectAttributes),
		parameters: versionParameters,
		headers: slices.Concat(readConditionHeaders, targetKeyHeaders.listNames(),
			[]string{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"})},
	{name: "GetObjectRetention", resource: objectResource, method: "GET", subresource: "retention", action: "GetObjectRetention",
		handle:     bindObject(objectHandler.getObjectRetention),
		parameters: versionParameters},
	{name: "GetObjectLegalHold", resource: objectResource, method: "GET", subresource: "legal-hold", action: "GetObjectLegalHold",
		handle:     bindObject(objectHandler.getObjectLegalHold),
		parameters: versionParameters},
	{name: "GetObjectAcl", resource: objectResource, method: "GET", subresource: "acl", action: "GetObjectAcl",
		handle:     bindObject(objectHandler.getObjectACL),
		parameters: versionParameters},
	{name: "ListParts", resource: objectResource, method: "GET", subresource: "uploadId", action: "ListMultipartUploadParts",
		handle:     bindMultipart(multipartHandler.listParts),
		parameters: []string{"max-parts", "part-number-marker"}, headers: targetKeyHeaders.listNames()},
	{name: "GetObject", resource: objectResource, method: "GET", action: "GetObject", handle: bindRead(readHandler.getObject),
		parameters: readParameters, headers: readHeaders},
	{name: "HeadObject", resource: objectResource, method: "HEAD", action: "GetObject", handle: bindRead(readHandler.getObject),
		parameters: readParameters, headers: readHeaders},

	{name: "UploadPartCopy", resource: objectResource, method: "PUT", subresource: "uploadId", isCopy: true, action: "PutObject",
		handle:     bindMultipart(multipartHandler.uploadPartCopy),
		parameters: []string{"partNumber"},
		headers:    slices.Concat(copySourceHeaders, targetKeyHeaders.listNames(), []string{"x-amz-copy-source-range"})},
	{name: "UploadPart", resource: objectResource, method: "PUT", subresource: "uploadId", action: "PutObject",
		handle:     bindMultipart(multipartHandler.uploadPart),
		parameters: []string{"partNumber"}, headers: targetKeyHeaders.listNames(), streamsBody: true},
	{name: "PutObjectTagging", resource: objectResource, method: "PUT", subresource: "tagging", action: "PutObjectTagging",
		handle:             bindObject(objectHandler.putObjectTagging),
		authorizesDocument: true, parameters: versionParameters, maxDocumentSize: smallDocumentSize},
	{name: "PutObjectRetention", resource: objectResource, method: "PUT", subresource: "retention", action: "PutObjectRetention",
		handle:             bindObject(objectHandler.putObjectRetention),
		authorizesDocument: true, parameters: versionParameters, headers: []string{bypassHeader}, maxDocumentSize: smallDocumentSize},
	{name: "PutObjectLegalHold", resource: objectResource, method: "PUT", subresource: "legal-hold", action: "PutObjectLegalHold",
		handle:             bindObject(objectHandler.putObjectLegalHold),
		authorizesDocument: true, parameters: versionParameters, maxDocumentSize: smallDocumentSize},
	{name: "PutObjectAcl", resource: objectResource, method: "PUT", subresource: "acl", action: "PutObjectAcl",
		handle:     bindObject(objectHandler.putObjectACL),
		parameters: versionParameters, headers: aclHeaders, maxDocumentSize: smallDocumentSize},
	{name: "CopyObject", resource: objectResource, method: "PUT", isCopy: true, action: "PutObject",
		handle: bindWrite(writeHandler.copyObject),
		headers: slices.Concat(copySourceHeaders, attributeHeaders, writeConditionHeaders,
			[]string{"x-amz-metadata-directive", taggingDirectiveHeader, annotationHeader, "x-amz-checksum-algorithm"})},
	{name: "PutObject", resource: objectResource, method: "PUT", action: "PutObject", handle: bindWrite(writeHandler.putObject),
		headers: slices.Concat(attributeHeaders, writeConditionHeaders), streamsBody: true},

	{name: "CreateMultipartUpload", resource: objectResource, method: "POST", subresource: "uploads", action: "PutObject",
		handle:  bindMultipart(multipartHandler.createUpload),
		headers: slices.Concat(attributeHeaders, []string{"x-amz-checksum-algorithm", "x-amz-checksum-type"})},
	{name: completeUploadName, resource: objectResource, method: "POST", subresource: "uploadId", action: "PutObject",
		handle: bindMultipart(multipartHandler.completeUpload),
		headers: slices.Concat(writeConditionHeaders, targetKeyHeaders.listNames(), []string{
			"x-amz-checksum-type", "x-amz-mp-object-size", encryptionHeader, kmsKeyHeader,
		}),
		maxDocumentSize: largeDocumentSize},

	{
		name: "AbortMultipartUpload", resource: objectResource, method: "DELETE", subresource: "uploadId", action: "AbortMultipartUpload",
		handle: bindMultipart(multipartHandler.abortUpload),
	},
	{name: "DeleteObjectTagging", resource: objectResource, method: "DELETE", subresource: "tagging", action: "DeleteObjectTagging",
		handle:     bindObject(objectHandler.deleteObjectTagging),
		parameters: versionParameters},
	{name: "DeleteObject", resource: objectResource, method: "DELETE", action: "DeleteObject", handle: bindObject(objectHandler.deleteObject),
		parameters: versionParameters, headers: []string{"if-match", "x-amz-if-match-size", "x-amz-if-match-last-modified-time", bypassHeader}},

	{
		name: "GetBucketLocation", resource: bucketResource, method: "GET", subresource: "location", action: "GetBucketLocation",
		handle: bindBucket(bucketHandler.getBucketLocation),
	},
	{
		name: "GetBucketVersioning", resource: bucketResource, method: "GET", subresource: "versioning", action: "GetBucketVersioning",
		handle: bindConfiguration(configurationHandler.getBucketVersioning),
	},
	{
		name: "GetBucketTagging", resource: bucketResource, method: "GET", subresource: "tagging", action: "GetBucketTagging",
		handle: makeDocumentReader(taggingDocument, "NoSuchTagSet"),
	},
	{
		name: "GetBucketLifecycleConfiguration", resource: bucketResource, method: "GET", subresource: "lifecycle",
		action: "GetLifecycleConfiguration", handle: bindConfiguration(configurationHandler.getBucketLifecycle),
	},
	{
		name: "GetObjectLockConfiguration", resource: bucketResource, method: "GET", subresource: "object-lock",
		action: "GetBucketObjectLockConfiguration", handle: bindConfiguration(configurationHandler.getLockConfiguration),
	},
	{
		name: "GetBucketAcl", resource: bucketResource, method: "GET", subresource: "acl", action: "GetBucketAcl",
		handle: bindConfiguration(configurationHandler.getBucketACL),
	},
	{
		name: "GetBucketPolicy", resource: bucketResource, method: "GET", subresource: "policy", action: "GetBucketPolicy",
		handle: bindConfiguration(configurationHandler.getBucketPolicy),
	},
	{
		name: "GetBucketPolicyStatus", resource: bucketResource, method: "GET", subresource: "policyStatus", action: "GetBucketPolicyStatus",
		handle: bindConfiguration(configurationHandler.getPolicyStatus),
	},
	{
		name: "GetBucketUsage", resource: bucketResource, method: "GET", subresource: "usage", action: "GetBucketUsage",
		handle: bindBucket(bucketHandler.getBucketUsage),
	},
	{name: "GetBucketCors", resource: bucketResource, method: "GET", subresource: "cors", action: "GetBucketCORS",
		handle: makeDocumentReader(corsDocument, "NoSuchCORSConfiguration")},
	{name: "GetPublicAccessBlock", resource: bucketResource, method: "GET", subresource: "publicAccessBlock",
		action: "GetBucketPublicAccessBlock",
		handle: makeDocumentReader(publicBlockDocument, "NoSuchPublicAccessBlockConfiguration")},
	{name: "GetBucketOwnershipControls", resource: bucketResource, method: "GET", subresource: "ownershipControls",
		action: "GetBucketOwnershipControls",
		handle: makeDocumentReader(ownershipDocument, "OwnershipControlsNotFoundError")},
	{name: "GetBucketEncryption", resource: bucketResource, method: "GET", subresource: "encryption", action: "GetEncryptionConfiguration",
		handle: makeDocumentReader(encryptionDocument, codeNoEncryption)},
	{name: "GetBucketReplication", resource: bucketResource, method: "GET", subresource: "replication",
		action: "GetReplicationConfiguration", handle: makeAbsenceReader("replication", codeNoReplication)},
	{name: "GetBucketWebsite", resource: bucketResource, method: "GET", subresource: "website", action: "GetBucketWebsite",
		handle: makeAbsenceReader("website", codeNoWebsite)},
	{name: "GetBucketLogging", resource: bucketResource, method: "GET", subresource: "logging", action: "GetBucketLogging",
		handle: bindConfiguration(configurationHandler.getBucketLogging)},
	{name: "GetBucketNotificationConfiguration", resource: bucketResource, method: "GET", subresource: "notification",
		action: "GetBucketNotification", handle: bindConfiguration(configurationHandler.getBucketNotification)},
	{name: "GetBucketAccelerateConfiguration", resource: bucketResource, method: "GET", subresource: "accelerate",
		action: "GetAccelerateConfiguration", handle: makeEmptyReader("AccelerateConfiguration")},
	{name: "GetBucketRequestPayment", resource: bucketResource, method: "GET", subresource: "requestPayment",
		action: "GetBucketRequestPayment", handle: bindConfiguration(configurationHandler.getRequestPayment)},
	{name: "ListMultipartUploads", resource: bucketResource, method: "GET", subresource: "uploads", action: "ListBucketMultipartUploads",
		handle:     bindListing(listingHandler.listUploads),
		parameters: []string{"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker"}},
	{name: "ListObjectVersions", resource: bucketResource, method: "GET", subresource: "versions", action: "ListBucketVersions",
		handle:     bindListing(listingHandler.listVersions),
		parameters: []string{"prefix", "delimiter", "encoding-type", "max-keys", "key-marker", "version-id-marker"}, headers: listHeaders},
	{name: "ListObjectsV2", resource: bucketResource, method: "GET", subresource: "list-type", action: "ListBucket",
		handle:     bindListing(listingHandler.listObjectsV2),
		parameters: []string{"prefix", "delimiter", "encoding-type", "max-keys", "continuation-token", "start-after", "fetch-owner"},
		headers:    listHeaders},
	{name: "ListObjects", resource: bucketResource, method: "GET", action: "ListBucket", handle: bindListing(listingHandler.listObjects),
		parameters: []string{"prefix", "delimiter", "encoding-type", "max-keys", "marker"}, headers: listHeaders},
	{name: "HeadBucket", resource: bucketResource, method: "HEAD", action: "ListBucket", handle: bindBucket(bucketHandler.headBucket)},

	{name: "PutBucketVersioning", resource: bucketResource, method: "PUT", subresource: "versioning", action: "PutBucketVersioning",
		handle:          bindConfiguration(configurationHandler.putBucketVersioning),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketTagging", resource: bucketResource, method: "PUT", subresource: "tagging", action: "PutBucketTagging",
		handle:          bindConfiguration(configurationHandler.putBucketTagging),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketLifecycleConfiguration", resource: bucketResource, method: "PUT", subresource: "lifecycle",
		action: "PutLifecycleConfiguration", handle: bindConfiguration(configurationHandler.putBucketLifecycle),
		headers: []string{transitionSizeHeader}, maxDocumentSize: largeDocumentSize},
	{name: "PutObjectLockConfiguration", resource: bucketResource, method: "PUT", subresource: "object-lock",
		action: "PutBucketObjectLockConfiguration", handle: bindConfiguration(configurationHandler.putLockConfiguration),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketAcl", resource: bucketResource, method: "PUT", subresource: "acl", action: "PutBucketAcl",
		handle:  bindConfiguration(configurationHandler.putBucketACL),
		headers: aclHeaders, maxDocumentSize: smallDocumentSize},
	{name: "PutBucketPolicy", resource: bucketResource, method: "PUT", subresource: "policy", action: "PutBucketPolicy",
		handle:          bindConfiguration(configurationHandler.putBucketPolicy),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketCors", resource: bucketResource, method: "PUT", subresource: "cors", action: "PutBucketCORS",
		handle:          bindConfiguration(configurationHandler.putBucketCORS),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketNotificationConfiguration", resource: bucketResource, method: "PUT", subresource: "notification",
		action: "PutBucketNotification", handle: bindConfiguration(configurationHandler.putBucketNotification),
		headers: []string{"x-amz-skip-destination-validation"}, maxDocumentSize: smallDocumentSize},
	{name: "PutBucketLogging", resource: bucketResource, method: "PUT", subresource: "logging", action: "PutBucketLogging",
		handle: bindConfiguration(configurationHandler.putBucketLogging), maxDocumentSize: smallDocumentSize},
	{name: "PutPublicAccessBlock", resource: bucketResource, method: "PUT", subresource: "publicAccessBlock",
		action: "PutBucketPublicAccessBlock", handle: bindConfiguration(configurationHandler.putPublicAccessBlock),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketOwnershipControls", resource: bucketResource, method: "PUT", subresource: "ownershipControls",
		action: "PutBucketOwnershipControls", handle: bindConfiguration(configurationHandler.putOwnershipControls),
		maxDocumentSize: smallDocumentSize},
	{name: "PutBucketEncryption", resource: bucketResource, method: "PUT", subresource: "encryption",
		action: "PutEncryptionConfiguration", handle: bindConfiguration(configurationHandler.putBucketEncryption),
		maxDocumentSize: smallDocumentSize},
	{name: "CreateBucket", resource: bucketResource, method: "PUT", action: "CreateBucket", handle: bindBucket(bucketHandler.createBucket),
		headers:         slices.Concat(aclHeaders, []string{"x-amz-bucket-object-lock-enabled", "x-amz-object-ownership"}),
		maxDocumentSize: smallDocumentSize},
	{name: "ReplicateChanges", resource: bucketResource, method: "POST", subresource: "site-changes", action: "PutReplicationConfiguration",
		handle: (*call).replicateChanges, maxDocumentSize: largeDocumentSize},
	{name: "DeleteObjects", resource: bucketResource, method: "POST", subresource: "delete", action: "DeleteObject",
		handle:             bindObject(objectHandler.deleteObjects),
		authorizesDocument: true, headers: []string{bypassHeader}, maxDocumentSize: largeDocumentSize},
	{
		name: "DeleteBucketTagging", resource: bucketResource, method: "DELETE", subresource: "tagging", action: "PutBucketTagging",
		handle: makeDocumentDeleter(taggingDocument),
	},
	{
		name: "DeleteBucketLifecycle", resource: bucketResource, method: "DELETE", subresource: "lifecycle",
		action: "PutLifecycleConfiguration", handle: makeDocumentDeleter(object.LifecycleDocument),
	},
	{
		name: "DeleteBucketPolicy", resource: bucketResource, method: "DELETE", subresource: "policy", action: "DeleteBucketPolicy",
		handle: makeDocumentDeleter(policyDocument),
	},
	{name: "DeleteBucketCors", resource: bucketResource, method: "DELETE", subresource: "cors", action: "PutBucketCORS",
		handle: makeDocumentDeleter(corsDocument)},
	{name: "DeletePublicAccessBlock", resource: bucketResource, method: "DELETE", subresource: "publicAccessBlock",
		action: "PutBucketPublicAccessBlock",
		handle: makeDocumentDeleter(publicBlockDocument)},
	{name: "DeleteBucketOwnershipControls", resource: bucketResource, method: "DELETE", subresource: "ownershipControls",
		action: "PutBucketOwnershipControls",
		handle: makeDocumentDeleter(ownershipDocument)},
	{name: "DeleteBucketEncryption", resource: bucketResource, method: "DELETE", subresource: "encryption",
		action: "PutEncryptionConfiguration", handle: makeDocumentDeleter(encryptionDocument)},
	{name: "DeleteBucket", resource: bucketResource, method: "DELETE", action: "DeleteBucket", handle: bindBucket(bucketHandler.deleteBucket)},

	{name: "PostObject", resource: formResource, method: "POST", action: "PutObject", handle: bindWrite(writeHandler.postObject),
		headers: slices.Concat(attributeHeaders, writeConditionHeaders), streamsBody: true},

	{
		name: "GetTenantUsage", resource: serviceResource, method: "GET", subresource: "usage", action: "ListAllMyBuckets",
		handle: bindBucket(bucketHandler.getTenantUsage),
	},
	{name: "ListBuckets", resource: serviceResource, method: "GET", action: "ListAllMyBuckets", handle: bindBucket(bucketHandler.listBuckets),
		parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},
}

type routeKey struct {
	resource resourceKind
	hasQuery bool
	method   string
}

// candidatesByRoute holds the operations that a request can select, in their order.
var candidatesByRoute = func() map[routeKey][]*operation {
	candidates := map[routeKey][]*operation{}
	for index := range operations {
		o := &operations[index]
		for _, hasQuery := range []bool{true, false} {
			if hasQuery || o.subresource == "" {
				key := routeKey{resource: o.resource, method: o.method, hasQuery: hasQuery}
				candidates[key] = append(candidates[key], o)
			}
		}
	}
	return candidates
}()

// route sets r.operation.
func (r *request) route() error {
	resource := objectResource
	switch {
	case r.form != nil:
		resource = formResource
	case r.bucketName == "":
		resource = serviceResource
	case r.key == "":
		resource = bucketResource
	}
	for _, candidate := range candidatesByRoute[routeKey{resource: resource, method: r.Method, hasQuery: len(r.Query) > 0}] {
		if (candidate.subresource == "" || r.Query.Has(candidate.subresource)) &&
			(!candidate.isCopy || r.Headers.Has(copySourceHeader)) {
			r.operation = candidate
			return candidate.filterRequest(&r.Request)
		}
	}
	if r.Method == "POST" && resource != serviceResource {
		return newError(codeNotImplemented, "This POST operation is not implemented.")
	}
	return newError(object.CodeMethodNotAllowed, "The method %.16q is not allowed on this resource.", r.Method)
}

// Route describes how a request selects an operation on a bucket or an object.
type Route struct {
	Name, Method, Subresource string
	HasKey, IsCopy, IsForm    bool
}

// ListRoutes returns every operation whose request names a bucket.
func ListRoutes() (routes []Route) {
	for _, o := range operations {
		if o.resource != serviceResource {
			routes = append(routes, Route{
				Name: o.name, Method: o.method, Subresource: o.subresource, HasKey: o.resource == objectResource, IsCopy: o.isCopy,
				IsForm: o.resource == formResource,
			})
		}
	}
	return routes
}
