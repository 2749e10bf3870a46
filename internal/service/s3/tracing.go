package s3

import (
	"ringstore/internal/cluster/trace"
	"ringstore/internal/service/s3/accesslog"
)

// maxTracedBucketLength exceeds that of every valid name.
const maxTracedBucketLength = 64

// finishTrace names what the access log names, with the same redactions.
func (c *call) finishTrace(operationName, result string) {
	r := &c.request
	_, key, _ := c.getLoggedResource(result)
	bucketName, key := accesslog.RedactBucketName(r.bucketName), accesslog.RedactSecretURL(key)
	request := trace.Request{
		ID: r.id, Operation: operationName, Result: result, Status: c.response.status, ByteCount: r.exchange.ReceivedBytes + c.response.sentBytes,
		Bucket: bucketName[:min(len(bucketName), maxTracedBucketLength)], Key: key[:min(len(key), maxKeyLength)],
		SchedulingDelay: c.handler.load.Delay(),
	}
	// A request that admission refuses is not verified, but counts for the tenant whose key it names.
	if c.requester.isAuthenticated || c.response.status == 503 && c.requester.credential != nil {
		request.Tenant = c.requester.credential.Tenant
	}
	c.timeline.Finish(request)
}
