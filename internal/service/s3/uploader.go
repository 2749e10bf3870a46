package s3

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/admission"
)

// copySlotFactor is the multiple of its size for which a copy takes slots.
const copySlotFactor = 3

// uploader has the steps that single and multipart uploads share.
type uploader struct {
	request    *request
	requester  *requester
	target     *target
	permit     *admission.Permit
	response   *response
	objects    *object.Service
	maxSilence time.Duration
	quotas     quotaChecker
}

func makeUploader(c *call) uploader {
	return uploader{
		request: &c.request, requester: &c.requester, target: &c.target, permit: &c.permit, response: &c.response,
		objects: c.handler.objects, maxSilence: c.handler.maxSilence,
		quotas: quotaChecker{usages: &c.handler.usages, target: &c.target},
	}
}

// parseAttributes returns what the headers state about a new object, if the requester may set it.
func (u uploader) parseAttributes() (attributes object.Attributes, err error) {
	if class := u.request.header(storageClassHeader); class != "" && !slices.Contains(acceptedStorageClasses, class) {
		return attributes, newError("InvalidStorageClass", "%s is %.64q, expected one of %v.", storageClassHeader, class, acceptedStorageClasses)
	}
	attributes.StorageClass, err = u.objects.DiscoverStorageClass(u.target.authorizer.makeTarget(), u.request.header(storageClassHeader))
	if err != nil {
		return attributes, err
	}
	attributes.Headers, attributes.Tags, attributes.Lock = collectStoredHeaders(u.request.Headers), u.request.tags, u.request.lock
	for _, action := range listAttributeActions(&attributes) {
		if err := u.target.authorizer.requireAction(action); err != nil {
			return attributes, err
		}
	}
	attributes.ACL, err = u.parseUploadACL()
	return attributes, err
}

func (u uploader) resolveStorageClass() lifecycle.StorageClass {
	return u.objects.ResolveStorageClass(u.request.header(storageClassHeader))
}

func (u uploader) getContentPolicy() ring.Policy {
	return object.GetContentPolicy(u.target.bucket, u.resolveStorageClass())
}

// admitPayload returns the body of PutObject or UploadPart once there are quota and memory for it.
func (u uploader) admitPayload() (object.Payload, error) {
	if err := u.requester.finishAuthorization(); err != nil {
		return object.Payload{}, err
	}
	payload, err := u.request.openPayload(u.permit)
	switch {
	case err != nil:
		return payload, err
	case u.request.exchange.ContentLength == 0 && !u.request.Headers.Has("content-length"):
		return payload, newError("MissingContentLength", "The header Content-Length is missing.")
	case payload.Size > object.MaxPutSize:
		return payload, newError(object.CodeEntityTooLarge, "The body has %d bytes, and the limit is %d.", payload.Size, int64(object.MaxPutSize))
	}
	if err := u.quotas.checkQuotas(payload.Size); err != nil {
		return payload, err
	}
	if payload.Size == object.UnknownSize {
		payload.Reader = &quotaReader{quotas: u.quotas, source: payload.Reader}
	}
	return payload, reserveMemory(u.permit, object.EstimatePutMemory(u.getContentPolicy(), payload.Size))
}

// parseCopySource decodes "[/]BUCKET/KEY[?versionId=ID]", in which the key is percent-encoded.
// A "+" is a space, as s5cmd sends it.
func parseCopySource(text string) (bucketName, key string, versionID object.VersionID, err error) {
	encoded, versionText, hasVersion := strings.Cut(text, "?versionId=")
	resource, resourceErr := url.QueryUnescape(encoded)
	versionText, versionErr := url.PathUnescape(versionText)
	resource = strings.TrimPrefix(resource, "/")
	if _, key, _ := strings.Cut(resource, "/"); resourceErr != nil || versionErr != nil || key == "" || hasVersion && versionText == "" {
		return "", "", "", newArgumentError(copySourceHeader, text, "BUCKET/KEY with an optional ?versionId=ID")
	}
	bucketName, key, err = splitResource(resource)
	return bucketName, key, object.VersionID(versionText), err
}

// admitCopySource returns the authorized source of a copy once there are quota and memory for it.
// byteRange is nil for the whole source.
func (u uploader) admitCopySource(byteRange *object.Range) (source object.CopySource, err error) {
	bucketName, key, versionID, err := parseCopySource(u.request.header(copySourceHeader))
	if err = cmp.Or(err, u.request.checkCopyConditions()); err != nil {
		return source, err
	}
	bucket, err := u.requester.findBucket(bucketName, "x-amz-source-expected-bucket-owner")
	if err != nil {
		return source, err
	}
	sourceAuthorizer := &authorizer{requester: u.requester, action: access.GetObject.ForVersion(string(versionID)), bucket: bucket, key: key}
	if err := sourceAuthorizer.start(); err != nil {
		return source, err
	}
	if u.requester.catalog.IsDeletingWithoutBarrier(bucket) {
		sourceAuthorizer.bucket = u.requester.cancelDeletionIfNotEmpty(bucket, key)
	}
	source = object.CopySource{
		Target:    sourceAuthorizer.makeTarget(),
		VersionID: versionID, Conditions: u.request.parseReadConditions(copySourceHeader + "-"),
	}
	source.Encryption = u.request.sourceEncryption
	var tagAction access.Action
	if u.request.operation.subresource == "" && u.request.header(taggingDirectiveHeader) != "REPLACE" {
		tagAction = access.GetObjectTagging.ForVersion(string(versionID))
		source.Authorizer = tagCopyAuthorizer{authorizer: sourceAuthorizer, destination: &u.target.authorizer, readAction: tagAction}
	}
	headers := &copyHeaders{objects: u.objects, target: u.target.makeObjectTarget(), uploadID: u.request.parameter("uploadId")}
	u.response.copyHeaders = headers
	source.OnOpen = func(id object.VersionID, version *object.Attributes) error {
		u.target.authorizer.copySource = &sourceAccess{reader: sourceAuthorizer, version: version, tagAction: tagAction}
		return headers.setSourceVersion(id)
	}
	if u.request.isFromCppSDK() {
		// The first keep-alive of this client cannot wait for a quorum.
		headers.describeEncryption()
	}
	// This read makes the decisions that depend on the version, sizes the reservation, and serves a response that starts early.
	// The copy reads the source again and reports its other errors.
	size, sourcePolicy := int64(object.UnknownSize), bucket.Policy
	if current, err := u.objects.Head(object.GetInput{Target: source.Target, VersionID: versionID}); err == nil {
		size, sourcePolicy = current.Size, object.GetContentPolicy(bucket, current.StorageClass)
		headers.sourceVersion = current.VersionID
	} else if isDenial(err) {
		return source, err
	}
	if err := u.requester.finishAuthorization(); err != nil {
		return source, err
	}
	if byteRange != nil {
		size = min(size, byteRange.Last-byteRange.First+1)
	}
	if err := u.quotas.checkQuotas(size); err != nil {
		return source, err
	}
	memoryBytes := object.EstimateCopyMemory(sourcePolicy, u.getContentPolicy(), size)
	transferSize := memoryBytes
	if size != object.UnknownSize {
		transferSize = copySlotFactor * size
	}
	// Other clients outlast this wait, and must get its refusal with status 503.
	if !u.request.isFromCppSDK() {
		return source, reserveTransferMemory(u.permit, memoryBytes, transferSize)
	}
	u.response.runWithKeepAlive(u.maxSilence, func() { err = reserveTransferMemory(u.permit, memoryBytes, transferSize) })
	return source, err
}

// reportVersion counts a new version toward the quotas and sets its response headers.
func (u uploader) reportVersion(output *object.PutOutput) {
	u.quotas.recordUsage(output.Size)
	u.response.setObjectSize(output.Size)
	u.response.setHeader(versionIDHeader, string(output.VersionID))
	u.response.setExpirationHeader(output.Expiration)
	u.response.setEncryptionHeaders(output.Encryption)
}
