package s3

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/transport/rpc"
)

const (
	codeNotImplemented = object.CodeNotImplemented
	expectedErrorSize  = 1 << 10
)

// statusByCode holds the codes that package object does not define and whose status is not 400.
var statusByCode = map[object.Code]int{
	"AccessForbidden":                      403,
	"QuotaExceeded":                        403,
	"AccountProblem":                       403,
	"InvalidAccessKeyId":                   403,
	"RequestTimeTooSkewed":                 403,
	"SignatureDoesNotMatch":                403,
	"NoSuchLifecycleConfiguration":         404,
	"NoSuchBucketPolicy":                   404,
	"NoSuchCORSConfiguration":              404,
	"NoSuchPublicAccessBlockConfiguration": 404,
	"OwnershipControlsNotFoundError":       404,
	"NoSuchEntity":                         404,
	"LimitExceeded":                        409,
	"NoSuchTagSet":                         404,
	codeNoEncryption:                       404,
	codeNoReplication:                      404,
	codeNoWebsite:                          404,
	"ObjectLockConfigurationNotFoundError": 404,
	"BucketAlreadyExists":                  409,
	"BucketAlreadyOwnedByYou":              409,
	"BucketNotEmpty":                       409,
	"OperationAborted":                     409,
	"MissingContentLength":                 411,
}

var errSlowDown = newError(object.CodeSlowDown, "The gateway is at capacity. Reduce the request rate.")

func newError(code object.Code, format string, arguments ...any) error {
	return &object.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newArgumentError(name, value, expected string) error {
	return newError(object.CodeInvalidArgument, "%s is %.128q, expected %s.", name, value, expected)
}

// convertError returns the S3 error for err. SlowDown promises that the request never takes effect,
// so only the codes with that guarantee map to it.
func convertError(err error) *object.Error {
	if failure, found := errors.AsType[*object.Error](err); found {
		return failure
	}
	if refusal, found := errors.AsType[*sigv4.Error](err); found {
		return &object.Error{Code: object.Code(refusal.Code), Message: refusal.Message}
	}
	code := object.CodeServiceUnavailable
	switch rpc.GetCode(err) {
	case rpc.CodeOverloaded, rpc.CodeNoSpace:
		code = object.CodeSlowDown
	case rpc.CodeInternal, rpc.CodeInvalid:
		code = object.CodeInternalError
	}
	return &object.Error{Code: code, Message: err.Error()}
}

func getStatus(code object.Code) int {
	if status, found := statusByCode[code]; found {
		return status
	}
	return code.HTTPStatus()
}

// describeError returns the status and the error that the client sees. It logs server failures.
func (r *response) describeError(err error) (int, *object.Error) {
	failure := convertError(err)
	status := getStatus(failure.Code)
	if status == 500 || status == 503 {
		r.logFailure(err)
	}
	if status == 500 {
		failure = &object.Error{Code: failure.Code, Message: "The server had an internal error. Retry the request."}
	}
	return status, failure
}

func (r *response) sendError(err error) error {
	status, failure := r.describeError(err)
	r.headers = r.headers[:r.commonHeaderCount]
	if failure.DeleteMarker != "" {
		r.setHeader("x-amz-delete-marker", "true")
		r.setHeader(versionIDHeader, string(failure.DeleteMarker))
	}
	if failure.DeleteMarkerCreatedAt != 0 {
		r.setTimeHeader("Last-Modified", time.Unix(failure.DeleteMarkerCreatedAt, 0))
		r.setHeader("Allow", "DELETE")
	}
	if failure.IsExpired {
		r.setIntegerHeader(ExpiredAtHeader, failure.DeletedAt)
	} else if failure.DeletedAt != 0 {
		r.setIntegerHeader(DeletedAtHeader, failure.DeletedAt)
	}
	if failure.Code == object.CodeInvalidRange {
		r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(failure.ObjectSize, 10))
	}
	// An overloaded gateway sends mostly errors.
	memory := buffer.Get(expectedErrorSize)
	defer memory.Release()
	writer := s3xml.NewWriterInBuffer(memory.Data, "Error", "")
	writer.AddText("Code", string(failure.Code))
	writer.AddText("Message", failure.Message)
	writer.AddText("Resource", string(sigv4.AppendEscapedPath(nil, r.request.Path)))
	writer.AddText("RequestId", r.request.id)
	if r.isKeptAlive {
		// mc decodes any document with status 200 as the result of its copy. It reports a failure only if this is not a time.
		writer.AddText("LastModified", string(failure.Code))
	}
	return r.sendXML(status, writer)
}
