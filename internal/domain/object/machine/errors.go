package machine

import (
	"errors"
	"fmt"
)

//go:generate go tool msgp -file errors.go -io=false -tests=false
//msgp:vartuple Error
//msgp:replace VersionID with:string

// Code is an S3 error code.
type Code string

// The error codes of this package.
const (
	CodeAccessDenied                  Code = "AccessDenied"
	CodeBadDigest                     Code = "BadDigest"
	CodeEntityTooLarge                Code = "EntityTooLarge"
	CodeEntityTooSmall                Code = "EntityTooSmall"
	CodeIncompleteBody                Code = "IncompleteBody"
	CodeInternalError                 Code = "InternalError"
	CodeInvalidArgument               Code = "InvalidArgument"
	CodeInvalidBucketState            Code = "InvalidBucketState"
	CodeInvalidPart                   Code = "InvalidPart"
	CodeInvalidPartNumber             Code = "InvalidPartNumber"
	CodeInvalidPartOrder              Code = "InvalidPartOrder"
	CodeInvalidRange                  Code = "InvalidRange"
	CodeInvalidRequest                Code = "InvalidRequest"
	CodeInvalidRetentionPeriod        Code = "InvalidRetentionPeriod"
	CodeInvalidTag                    Code = "InvalidTag"
	CodeKeyTooLong                    Code = "KeyTooLongError"
	CodeMalformedXML                  Code = "MalformedXML"
	CodeMetadataTooLarge              Code = "MetadataTooLarge"
	CodeMethodNotAllowed              Code = "MethodNotAllowed"
	CodeNoSuchBucket                  Code = "NoSuchBucket"
	CodeNoSuchKey                     Code = "NoSuchKey"
	CodeNoSuchObjectLockConfiguration Code = "NoSuchObjectLockConfiguration"
	CodeNoSuchUpload                  Code = "NoSuchUpload"
	CodeNoSuchVersion                 Code = "NoSuchVersion"
	CodeNotImplemented                Code = "NotImplemented"
	CodePreconditionFailed            Code = "PreconditionFailed"
	// CodeSlowDown is a transient failure of a request that never takes effect.
	CodeSlowDown Code = "SlowDown"
	// CodeServiceUnavailable is a failed read, or a write that has happened whole or not at all.
	CodeServiceUnavailable Code = "ServiceUnavailable"
)

// HTTPStatus returns the status with which S3 sends c.
func (c Code) HTTPStatus() int {
	switch c {
	case CodeAccessDenied:
		return 403
	case CodeNoSuchBucket, CodeNoSuchKey, CodeNoSuchObjectLockConfiguration, CodeNoSuchUpload, CodeNoSuchVersion:
		return 404
	case CodeMethodNotAllowed:
		return 405
	case CodeInvalidBucketState:
		return 409
	case CodePreconditionFailed:
		return 412
	case CodeInvalidPartNumber, CodeInvalidRange:
		return 416
	case CodeInternalError:
		return 500
	case CodeNotImplemented:
		return 501
	case CodeSlowDown, CodeServiceUnavailable:
		return 503
	default:
		return 400
	}
}

// Error is a failure with an S3 error code. Service returns no other error, except that it passes
// on those of the caller's Authorizer, Payload and io.Writer.
type Error struct {
	Code    Code
	Message string
	// DeleteMarker is the ID of the delete marker that the request found, or "".
	DeleteMarker VersionID
	// ObjectSize is set with CodeInvalidRange.
	ObjectSize int64
	// DeleteMarkerCreatedAt, in Unix seconds, is set if the request named DeleteMarker by its ID.
	DeleteMarkerCreatedAt int64
	// ClusterTime, in Unix milliseconds, is the coordinator's. It is set with the CodeNeedsPage of an edit.
	ClusterTime int64
	// DeletedAt, in Unix milliseconds, is set with CodeNoSuchVersion if a read has found the version's removal in the mark of a link.
	DeletedAt int64 `msg:"-"`
	// IsExpired means that a lifecycle rule has caused that removal, and that no client has deleted the version.
	IsExpired bool `msg:"-"`
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetCode returns the code of the *Error in the chain of err, or "".
func GetCode(err error) Code {
	if failure, found := errors.AsType[*Error](err); found {
		return failure.Code
	}
	return ""
}

func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
