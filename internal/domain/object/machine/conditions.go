package machine

import (
	"slices"
	"strings"

	"ringstore/internal/replication/register"
)

//go:generate go tool msgp -file conditions.go -io=false -tests=false
//msgp:vartuple WriteConditions DeleteConditions AccessCondition

// WriteConditions holds conditions on the current version, in the form of ReadConditions. They are
// evaluated at the commit point.
type WriteConditions struct {
	IfMatch     string
	IfNoneMatch string
	Access      *AccessCondition
	// IsExplicit means that a client has sent a condition. A gateway adds others for its logs and for append-only keys.
	IsExplicit bool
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

// AccessChangedMessage identifies the failure of an AccessCondition in a coordinator's reply.
const AccessChangedMessage = "the version that the conditions compare changed during the request"

// check accepts a nil c. compared may be nil or a delete marker.
func (c *AccessCondition) check(compared *Descriptor) error {
	if c == nil {
		return nil
	}
	exists := compared != nil && !compared.IsDeleteMarker
	if exists != (c.Authorized != nil) || exists && !c.Authorized.grantsSameAccess(&compared.Attributes) {
		return NewError(CodeSlowDown, AccessChangedMessage)
	}
	return nil
}

func NewPreconditionError(condition string) *Error {
	return NewError(CodePreconditionFailed, "the condition %s does not hold", condition)
}

// MatchesETag reports whether the list in condition names etag. A weak validator matches only if
// allowsWeak.
func MatchesETag(condition, etag string, allowsWeak bool) bool {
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

// Check takes the current version, which may be nil or a delete marker.
func (c *WriteConditions) Check(current *Descriptor) error {
	if err := c.Access.check(current); err != nil {
		return err
	}
	exists := current != nil && !current.IsDeleteMarker
	switch {
	case c.IfMatch != "" && !exists:
		return NewError(CodeNoSuchKey, "If-Match requires an existing object")
	case c.IfMatch != "" && !MatchesETag(c.IfMatch, current.FormatETag(), false):
		return NewPreconditionError("If-Match")
	case c.IfNoneMatch != "" && exists && MatchesETag(c.IfNoneMatch, current.FormatETag(), true):
		return NewPreconditionError("If-None-Match")
	}
	return nil
}

func (c *DeleteConditions) isEmpty() bool { return *c == DeleteConditions{} }

// HasClientConditions reports whether c is a PUT, copy, completion or DELETE whose client has sent a condition.
func (c *Command) HasClientConditions() bool {
	return c.Put != nil && c.Put.Conditions.IsExplicit || c.Delete != nil && !c.Delete.Conditions.isEmpty()
}

func (c *DeleteConditions) Check(target *Descriptor) error {
	if err := c.Access.check(target); err != nil {
		return err
	}
	switch {
	case c.IfMatch != "" && (target.IsDeleteMarker || !MatchesETag(c.IfMatch, target.FormatETag(), false)):
		return NewPreconditionError("If-Match")
	case c.IfMatchSize != nil && *c.IfMatchSize != target.Size:
		return NewPreconditionError("x-amz-if-match-size")
	case c.IfMatchLastModified != nil && *c.IfMatchLastModified != target.ModifiedAt().Unix():
		return NewPreconditionError("x-amz-if-match-last-modified-time")
	}
	return nil
}

// CodeSourceChanged refuses a copy within one key whose source is no longer the version that it read. No client sees it.
const CodeSourceChanged Code = "SourceChanged"

// check passes a nil c. u has a Put command.
func (c *SourceCondition) check(u *update) error {
	if c == nil {
		return nil
	}
	source, err := u.locateVersion(c.Requested)
	if err != nil && GetCode(err) != CodeNeedsPage {
		return err
	}
	if source.version == nil || source.version.MakeSelector() != c.Read ||
		c.CopiesTags && !slices.Equal(source.version.Attributes.Tags, u.command.Put.Version.Attributes.Tags) {
		return &Error{Code: CodeSourceChanged}
	}
	return nil
}

// CheckKeptPart lets a command with KeepsPart repeat the part in state, but not change it.
func (c *Command) CheckKeptPart(state *register.State) error {
	if !c.KeepsPart || state.IsTombstone {
		return nil
	}
	var current Part
	if err := Decode(state.Value, &current); err != nil {
		return err
	}
	if current.MD5 != c.PutPart.MD5 {
		return NewError(CodeAccessDenied, "the access key is append-only, and part_number=%d exists", current.Number)
	}
	return nil
}
