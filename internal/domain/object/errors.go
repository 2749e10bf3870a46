package object

import (
	"errors"

	"ringstore/internal/base/encryption"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// convertCommitError converts an error of register.Records.Commit.
func convertCommitError(err error) error {
	if errors.Is(err, register.ErrBlobFenced) {
		return &Error{Code: CodeSlowDown, Message: err.Error()}
	}
	if rpc.HasUnknownOutcome(err) {
		return convertError(err, CodeServiceUnavailable)
	}
	return convertError(err, CodeSlowDown)
}

// convertReadError converts an error of a read of contents.
func convertReadError(err error) error {
	if errors.Is(err, encryption.ErrAuthentication) {
		return &Error{Code: CodeInternalError, Message: err.Error()}
	}
	return convertError(err, CodeServiceUnavailable)
}

// ForbiddenPrefix begins the message of an error that stands for rpc.CodeForbidden.
const ForbiddenPrefix = "the cluster refuses this process: "

// convertError turns a failure of a lower layer into an *Error, which has transientCode unless the
// failure is an overload or permanent. It returns any other error unchanged.
func convertError(err error, transientCode Code) error {
	cause, found := rpc.FindCode(err)
	if !found {
		return err
	}
	code := transientCode
	switch cause {
	case rpc.CodeOverloaded:
		code = CodeSlowDown
	case rpc.CodeForbidden:
		// The peers refuse this process, as after its revocation, which may have followed an attempt that took effect.
		return &Error{Code: CodeServiceUnavailable, Message: ForbiddenPrefix + err.Error()}
	case rpc.CodeInvalid:
		code = CodeInternalError
	}
	return &Error{Code: code, Message: err.Error()}
}
