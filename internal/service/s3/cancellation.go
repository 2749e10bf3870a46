package s3

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/http1"
)

// defaultMaxRequestAge exceeds the longest wait for admission and the interval of a copy's spaces, which are both 20 s.
const defaultMaxRequestAge = 25 * time.Second

// ffmpegUserAgent names libavformat, which closes the connection after every upload and deletion, without waiting for the response.
const ffmpegUserAgent = "Lavf/"

func (r *request) isFFmpegWrite() bool {
	return (r.Method == "PUT" || r.Method == "DELETE") && strings.HasPrefix(r.header("user-agent"), ffmpegUserAgent)
}

var (
	_ object.Cancelable     = (*authorizer)(nil)
	_ object.Expirable      = (*authorizer)(nil)
	_ register.TimedRequest = (*authorizer)(nil)
)

// MeasureAge implements register.TimedRequest.
func (a *authorizer) MeasureAge() (age register.RequestAge) {
	request := a.requester.request
	age.SinceFirstByte, age.SinceLastByte = request.exchange.MeasureAge()
	age.IsUnawaited = request.exchange.IsResponseOptional
	if !age.IsUnawaited {
		return age
	}
	age.SinceFirstReceipt, age.SinceLastReceipt = request.exchange.MeasureReceipts()
	age.ConnectionID, age.RequestNumber = request.exchange.IdentifyRequest()
	if request.Method != "PUT" || request.operation.subresource != "" {
		age.SinceFirstReceipt = 0
	}
	if request.predecessor != nil {
		// The coordinator would otherwise take the request for an overtaken one.
		maxAge := request.predecessor.MeasureAge()
		age.SinceLastByte, age.SinceLastReceipt = min(age.SinceLastByte, maxAge), min(age.SinceLastReceipt, maxAge)
		age.SinceFirstReceipt = min(age.SinceFirstReceipt, maxAge)
	}
	age.SinceLastByte += http1.ArrivalResolution
	return age
}

// StartWork implements register.TimedRequest.
func (a *authorizer) StartWork() func(time.Duration) { return a.requester.request.exchange.StartWork() }

// CheckCanceled implements object.Cancelable.
func (a *authorizer) CheckCanceled() error {
	if err := a.acquireUnawaitedKey(); err != nil {
		return err
	}
	return a.requester.request.checkCanceled()
}

// CheckExpired implements object.Expirable.
func (a *authorizer) CheckExpired() error { return a.requester.request.checkCanceled() }

// checkCanceled directly precedes each commit.
func (r *request) checkCanceled() error {
	switch err := r.exchange.CheckAbandoned(r.mayRunLong()); {
	case errors.Is(err, http1.ErrClientClosed):
		if r.exchange.IsResponseOptional {
			return nil
		}
		return newError("RequestTimeout", "The client closed its side of the connection before the request was committed.")
	case err != nil:
		return newError(object.CodeSlowDown, "The request waited too long in the gateway, and was not committed. Retry it.")
	}
	return nil
}

// mayRunLong reports whether the work between the body and the last commit grows with the amount of data: CompleteMultipartUpload,
// DeleteObjects, DeleteBucket, and the replacement of the lost copies of a large upload.
func (r *request) mayRunLong() bool {
	const largeBodySize = 8 << 20
	size := r.exchange.ContentLength
	return r.exchange.Method == "POST" || size < 0 || size > largeBodySize || r.operation != nil && r.operation.action == access.DeleteBucket
}

// checkBucketAge refuses a write that may have been meant for an earlier bucket of the same name. The records that
// would show that it is overtaken have been deleted with that bucket.
func (t *target) checkBucketAge() error {
	if !t.request.operation.isWrite() {
		return nil
	}
	_, age := t.request.exchange.MeasureAge()
	if age > register.MaxReordering && age-t.requester.handler.catalog.MeasureBucketAge(t.bucket.ID) > register.MaxReordering {
		return newError(object.CodeSlowDown, "The request was delayed, and may have arrived before its bucket was created. Retry it.")
	}
	return nil
}

// maxChangeDelay is register.MaxReordering for the small documents of bucket changes, which need less margin.
const maxChangeDelay = 900 * time.Millisecond

// An earlier attempt of the change may have been committed, so the code is not SlowDown.
var errDelayedChange = newError(object.CodeServiceUnavailable, "The request was delayed, and could undo a later change. Retry it.")

// checkArrivalOrder refuses a change that has waited for over maxChangeDelay, unless its bucket is known to be unchanged since
// then. The controllers compare the revision of the bucket, so the result holds until the commit.
func (t *target) checkArrivalOrder(change *controlapi.BucketChange) error {
	_, age := t.request.exchange.MeasureAge()
	if age <= maxChangeDelay || !t.mayUndoChanges(change) {
		return nil
	}
	changedAt := t.requester.handler.catalog.Current().Revision
	if t.bucket != nil {
		changedAt = t.bucket.Revision
	}
	// After a wait in the socket, t.initialRevision can already include the later change.
	hasStartedLate := age-time.Since(t.request.startedAt) > maxChangeDelay
	if hasStartedLate || changedAt > t.initialRevision {
		return errDelayedChange
	}
	return nil
}

// mayUndoChanges is false for the last step of DeleteBucket, for a document that the bucket has, and for the marker of an object's ACL.
func (t *target) mayUndoChanges(change *controlapi.BucketChange) bool {
	if configure := change.Configure; configure != nil {
		return configure.Name != controlapi.SharedVersionsDocument && !bytes.Equal(t.bucket.Configurations[configure.Name], configure.Document)
	}
	return change.SetState == nil || change.SetState.State == catalog.BucketDeleting
}
