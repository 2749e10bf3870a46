package s3

import (
	"cmp"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/sigv4"
)

// logAccess adds the finished call to the access log.
func (c *call) logAccess(operationName, result string, duration time.Duration) {
	r := &c.request
	_, key, versionID := c.getLoggedResource(result)
	entry := accesslog.Entry{
		StartedAt: r.startedAt, Duration: duration, RequestID: r.id, RemoteAddress: r.exchange.RemoteAddress, ProxyAddress: r.proxyAddress,
		Method: r.Method, Operation: operationName, Bucket: accesslog.RedactBucketName(r.bucketName), Key: key, VersionID: versionID,
		Status: c.response.status, Result: result, ReceivedBytes: r.exchange.ReceivedBytes, SentBytes: c.response.sentBytes,
		UserAgent: r.header("user-agent"), Authentication: r.describeAuthentication(),
	}
	if c.requester.credential != nil && c.requester.credential != anonymousCredential {
		entry.AccessKeyID, entry.TenantID = c.requester.credential.ID, uint64(c.requester.credential.Tenant)
	}
	// Only the signature authenticates a session token.
	if session := c.requester.session; session != nil && (c.requester.isAuthenticated || c.requester.verifiedSubject != "") {
		entry.Session, entry.Subject = session.accessKeyID+"/"+session.name, session.subject
	}
	if r.operation != nil && r.operation.isCopy {
		if bucketName, key, versionID, err := c.getLoggedCopySource(); err == nil {
			entry.SourceBucket, entry.SourceKey, entry.SourceVersionID = bucketName, key, versionID
		}
	}
	for index := range r.deletions {
		deletion := &r.deletions[index]
		logged := accesslog.Deletion{Key: deletion.Input.Name, VersionID: string(deletion.Input.VersionID), Result: resultOK}
		if deletion.Err != nil {
			logged.Result = string(convertError(deletion.Err).Code)
		}
		entry.Deletions = append(entry.Deletions, logged)
	}
	c.handler.accessLog.Record(&entry)
}

// getLoggedResource returns what the request names. A presigned URL that was miscopied fails its authentication, and
// can have its signature in any of these.
func (c *call) getLoggedResource(result string) (rawPath, key, versionID string) {
	r := &c.request
	if c.requester.isAuthenticated || result == resultOK {
		return r.exchange.RawPath, r.key, r.parameter("versionId")
	}
	if accesslog.RedactBucketName(r.bucketName) != r.bucketName {
		// The key is the rest of a query.
		return accesslog.RedactURL(r.exchange.RawPath), "", ""
	}
	return accesslog.RedactURL(r.exchange.RawPath), accesslog.RedactURL(r.key), accesslog.RedactValue(r.parameter("versionId"))
}

// getLoggedCopySource returns the version that the copy has read, or else the one that it has named.
func (c *call) getLoggedCopySource() (bucketName, key, versionID string, err error) {
	bucketName, key, namedID, err := parseCopySource(c.request.header(copySourceHeader))
	// A source that the copy has not read may be a presigned URL.
	if !c.response.hasObjectSize {
		if redacted := accesslog.RedactBucketName(bucketName); redacted != bucketName {
			return redacted, "", "", err
		}
		key, namedID = accesslog.RedactURL(key), object.VersionID(accesslog.RedactValue(string(namedID)))
	}
	return bucketName, key, cmp.Or(c.response.headers.Get("x-amz-copy-source-version-id"), string(namedID)), err
}

func (r *request) describeAuthentication() string {
	switch scheme := r.signature.Scheme; {
	case scheme == sigv4.Anonymous:
		return ""
	case r.form != nil:
		return "form"
	case scheme == sigv4.PresignedV4 || scheme == sigv4.PresignedV2:
		return "presigned"
	}
	return "header"
}
