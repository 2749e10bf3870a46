package object

import (
	"errors"
	"strings"
	"time"
)

//go:generate go tool msgp -file conditions.go -io=false -tests=false
//msgp:vartuple WriteConditions DeleteConditions AccessCondition

// WriteConditions holds conditions on the current version, in the form of ReadConditions. They are
// evaluated at the commit point.
type WriteConditions struct {
	IfMatch     string
	IfNoneMatch string
	Access      *AccessCondition
}

// DeleteConditions holds conditions on the version to delete. Zero fields are absent.
type DeleteConditions struct {
	IfMatch     string
	IfMatchSize *int64
	// IfMatchLastModified is in Unix seconds.
	IfMatchLastModified *int64
	Access              *AccessCondition
}

// AccessCondition requires that the requester may still read the version that the other conditions compare.
type AccessCondition struct {
	// Authorized holds the tags and the ACL that permitted the read. It is nil if the version was absent or a delete marker.
	Authorized *Attributes
}

// accessChangedMessage identifies the failure of an AccessCondition in a coordinator's reply.
const accessChangedMessage = "the version that the conditions compare changed during the request"

// IsAccessConditionFailure reports whether err is the failure of an AccessCondition, after which the write has no effect.
func IsAccessConditionFailure(err error) bool {
	failure, found := errors.AsType[*Error](err)
	return found && failure.Code == CodeSlowDown && failure.Message == accessChangedMessage
}

// check accepts a nil c. compared may be nil or a delete marker.
func (c *AccessCondition) check(compared *descriptor) error {
	if c == nil {
		return nil
	}
	exists := compared != nil && !compared.IsDeleteMarker
	if exists != (c.Authorized != nil) || exists && !c.Authorized.grantsSameAccess(&compared.Attributes) {
		return newError(CodeSlowDown, accessChangedMessage)
	}
	return nil
}

func newPreconditionError(condition string) *Error {
	return newError(CodePreconditionFailed, "the condition %s does not hold", condition)
}

// matchesETag reports whether the list in condition names etag. A weak validator matches only if
// allowsWeak.
func matchesETag(condition, etag string, allowsWeak bool) bool {
	for candidate := range strings.SplitSeq(condition, ",") {
		candidate = strings.TrimSpace(candidate)
		if allowsWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if candidate == "*" || strings.Trim(candidate, `"`) == etag {
			return true
		}
	}
	return false
}

// evaluate follows the precedence of RFC 9110, section 13.2.2. HTTP dates have whole seconds.
func (c *ReadConditions) evaluate(etag string, lastModified time.Time) (isNotModified bool, err error) {
	switch {
	case c.IfMatch != "" && !matchesETag(c.IfMatch, etag, false):
		return false, newPreconditionError("If-Match")
	case c.IfMatch == "" && !c.IfUnmodifiedSince.IsZero() && lastModified.Unix() > c.IfUnmodifiedSince.Unix():
		return false, newPreconditionError("If-Unmodified-Since")
	case c.IfNoneMatch != "":
		return matchesETag(c.IfNoneMatch, etag, true), nil
	}
	return !c.IfModifiedSince.IsZero() && lastModified.Unix() <= c.IfModifiedSince.Unix(), nil
}

// check takes the current version, which may be nil or a delete marker.
func (c *WriteConditions) check(current *descriptor) error {
	if err := c.Access.check(current); err != nil {
		return err
	}
	exists := current != nil && !current.IsDeleteMarker
	switch {
	case c.IfMatch != "" && !exists:
		return newError(CodeNoSuchKey, "If-Match requires an existing object")
	case c.IfMatch != "" && !matchesETag(c.IfMatch, current.formatETag(), false):
		return newPreconditionError("If-Match")
	case c.IfNoneMatch != "" && exists && matchesETag(c.IfNoneMatch, current.formatETag(), true):
		return newPreconditionError("If-None-Match")
	}
	return nil
}

func (c *DeleteConditions) isEmpty() bool { return *c == DeleteConditions{} }

func (c *DeleteConditions) check(target *descriptor) error {
	if err := c.Access.check(target); err != nil {
		return err
	}
	switch {
	case c.IfMatch != "" && (target.IsDeleteMarker || !matchesETag(c.IfMatch, target.formatETag(), false)):
		return newPreconditionError("If-Match")
	case c.IfMatchSize != nil && *c.IfMatchSize != target.Size:
		return newPreconditionError("x-amz-if-match-size")
	case c.IfMatchLastModified != nil && *c.IfMatchLastModified != convertTimestamp(target.Timestamp).Unix():
		return newPreconditionError("x-amz-if-match-last-modified-time")
	}
	return nil
}
