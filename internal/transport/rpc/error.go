package rpc

import (
	"errors"
	"fmt"
	"syscall"
)

//go:generate go tool msgp -file error.go -io=false -tests=false
//msgp:vartuple Error Empty

// Code classifies an Error. The values are part of the wire format.
type Code uint8

// The error codes.
const (
	// CodeInternal is an unexpected failure. The request may have taken effect.
	CodeInternal Code = iota + 1
	// CodeNoReply is a timeout or a broken connection. The request may have taken effect.
	CodeNoReply
	// CodeUnavailable is a failure to reach enough devices. The request may have taken effect.
	CodeUnavailable
	// CodeUnreachable means that the request was never sent, or that its device is stopped or has failed.
	CodeUnreachable
	// CodeOverloaded means that the request was refused for lack of capacity and had no effect.
	CodeOverloaded
	// CodeInvalid means that the request is malformed or misrouted and had no effect.
	CodeInvalid
	// CodeForbidden means that the caller may not make the request.
	CodeForbidden
	// CodeStaleMap means that the two sides disagree on the placement epoch or the catalog.
	CodeStaleMap
	// CodeRecovering means that the device does not vote in the partition yet.
	CodeRecovering
	// CodeNoSpace means that the device is full and stored nothing.
	CodeNoSpace
	// CodeNotFound means that the named entity does not exist.
	CodeNotFound
	// CodeCorrupt means that bytes failed a checksum.
	CodeCorrupt
	// CodeConflict means that the current state does not permit the request, which had no effect.
	CodeConflict
	// CodeNotLeader means that the process does not lead the controllers or the partition.
	CodeNotLeader
)

// Error is the only error type that crosses a transport.
type Error struct {
	Code    Code
	Message string
	// Revision is the catalog revision of the refusing process, for CodeStaleMap.
	Revision uint64
	// IsConnectionRefused means that the last dial found no listener at the address of the peer. It is not sent.
	IsConnectionRefused bool `msg:"-"`
}

// Empty is a message without fields.
type Empty struct{}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// FindCode returns the code of the first *Error in the chain of err, or else that of an error of a device.
func FindCode(err error) (code Code, found bool) {
	if inner, found := errors.AsType[*Error](err); found {
		return inner.Code, true
	}
	code = findStorageCode(err)
	return code, code != 0
}

// ToError returns an *Error with the text of err, and the code that GetCode returns.
func ToError(err error) *Error {
	if inner, found := errors.AsType[*Error](err); found {
		return &Error{Code: inner.Code, Message: err.Error(), Revision: inner.Revision, IsConnectionRefused: inner.IsConnectionRefused}
	}
	return &Error{Code: GetCode(err), Message: err.Error()}
}

// GetCode returns the code that FindCode finds or else CodeInternal, or 0 if err is nil.
func GetCode(err error) Code {
	if err == nil {
		return 0
	}
	if code, found := FindCode(err); found {
		return code
	}
	return CodeInternal
}

func newUnreachableError(cause error) error {
	return &Error{Code: CodeUnreachable, Message: cause.Error(), IsConnectionRefused: errors.Is(cause, syscall.ECONNREFUSED)}
}

// IsConnectionRefused reports whether a call has failed with err because no process listens at the address of its peer.
// A paused or overloaded process still listens, and a reset of an open connection does not count.
func IsConnectionRefused(err error) bool {
	inner, found := errors.AsType[*Error](err)
	return found && inner.IsConnectionRefused
}
