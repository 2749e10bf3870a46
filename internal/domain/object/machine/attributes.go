package machine

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object/lifecycle"
)

//go:generate go tool msgp -file attributes.go -io=false -tests=false
//msgp:vartuple Attributes Header Lock Retention
//msgp:replace encryption.Envelope with:[]byte
//msgp:ignore Tag
//msgp:limit arrays:4096 maps:16

const (
	MaxTagCount         = 10
	MaxTagKeyLength     = 128
	MaxTagValueLength   = 256
	maxUserMetadataSize = 2 << 10
	MaxHeadersSize      = 8 << 10
	MaxACLSize          = 1 << 10
	userMetadataPrefix  = "x-amz-meta-"
)

// Tag is an object tag.
type Tag = lifecycle.Tag

// Attributes is what a client states about a new object besides its bytes.
type Attributes struct {
	// Headers holds the HTTP headers to return with the object, such as "content-type" and
	// "x-amz-meta-color", under lowercase names. This package does not interpret them.
	Headers []Header
	Tags    []lifecycle.Tag
	Lock    Lock
	// ACL is the encoded access control list, or empty for a private object. This package does not interpret it.
	ACL []byte
	// Envelope holds the data key, or is empty for plaintext. Package object sets it.
	Envelope encryption.Envelope
	// StorageClass is a result of object.Service.ResolveStorageClass.
	StorageClass lifecycle.StorageClass
	// Source is nil unless an import has created the version or upload.
	Source *Source
}

// Header is a stored HTTP header.
type Header struct {
	Name  string
	Value string
}

// RetentionMode is the mode of an Object Lock retention. The values are part of the disk format.
type RetentionMode uint8

// The retention modes.
const (
	NoRetention RetentionMode = iota
	Governance
	Compliance
)

// Retention protects a version until a time. The zero Retention is none.
type Retention struct {
	Mode RetentionMode
	// RetainUntil is in Unix milliseconds.
	RetainUntil int64
}

// LegalHold is the legal hold status of a version. The values are part of the disk format.
type LegalHold uint8

// The legal hold statuses.
const (
	LegalHoldUnset LegalHold = iota
	LegalHoldOff
	LegalHoldOn
)

// Lock is the Object Lock state of a version.
type Lock struct {
	Retention Retention
	LegalHold LegalHold

	// GovernanceUntil, unless it is 0, is the date of a governance retention that outlasts Retention, which is a compliance one.
	GovernanceUntil int64
	// ClockOffset is the number of seconds by which cluster time was ahead of the time that the version's source applied to these dates.
	ClockOffset uint32
}

func (a *Attributes) Validate() error {
	var totalSize, userSize, uploadSize int
	for _, header := range a.Headers {
		if strings.HasPrefix(header.Name, UploadHeaderPrefix) {
			uploadSize += len(header.Name) + len(header.Value)
			continue
		}
		totalSize += len(header.Name) + len(header.Value)
		if name, isUserMetadata := strings.CutPrefix(header.Name, userMetadataPrefix); isUserMetadata {
			userSize += len(name) + len(header.Value)
		}
	}
	if totalSize > MaxHeadersSize || userSize > maxUserMetadataSize {
		return NewError(CodeMetadataTooLarge, "headers_size=%d (limit %d) user_metadata_size=%d (limit %d)",
			totalSize, MaxHeadersSize, userSize, maxUserMetadataSize)
	}
	if uploadSize > MaxHeadersSize {
		return NewError(CodeMetadataTooLarge, "the headers for the ACL and the encryption have size=%d (limit %d)", uploadSize, MaxHeadersSize)
	}
	if len(a.ACL) > MaxACLSize {
		return NewError(CodeInvalidArgument, "acl_size=%d exceeds %d", len(a.ACL), MaxACLSize)
	}
	if err := a.Lock.Retention.validate(); err != nil {
		return err
	}
	if l := a.Lock; l.GovernanceUntil != 0 && (l.Retention.Mode != Compliance || l.GovernanceUntil <= l.Retention.RetainUntil) {
		return NewError(CodeInvalidArgument, "governance_until=%d follows no compliance retention", l.GovernanceUntil)
	}
	return ValidateTags(a.Tags, MaxTagCount)
}

func (r Retention) validate() error {
	if r.Mode > Compliance || (r.Mode == NoRetention) != (r.RetainUntil == 0) {
		return NewError(CodeInvalidArgument, "a retention needs both a mode and a retain-until date: mode=%d retain_until=%d",
			r.Mode, r.RetainUntil)
	}
	return nil
}

// ValidateTags checks S3's limits on a set of at most maxCount tags.
func ValidateTags(tags []Tag, maxCount int) error {
	if len(tags) > maxCount {
		return NewError(CodeInvalidTag, "tag_count=%d exceeds %d", len(tags), maxCount)
	}
	for index, tag := range tags {
		switch {
		case !utf8.ValidString(tag.Key) || !utf8.ValidString(tag.Value):
			return NewError(CodeInvalidTag, "the tag with key=%.64q is not valid UTF-8", tag.Key)
		case tag.Key == "" || countTagCharacters(tag.Key) > MaxTagKeyLength:
			return NewError(CodeInvalidTag, "tag key=%.64q must have 1 to %d characters", tag.Key, MaxTagKeyLength)
		case countTagCharacters(tag.Value) > MaxTagValueLength:
			return NewError(CodeInvalidTag, "the value of tag key=%q exceeds %d characters", tag.Key, MaxTagValueLength)
		case slices.ContainsFunc(tags[:index], func(other Tag) bool { return other.Key == tag.Key }):
			return NewError(CodeInvalidTag, "tag key=%q is repeated", tag.Key)
		}
	}
	return nil
}

// countTagCharacters counts UTF-16 code units, as S3 does.
func countTagCharacters(text string) (count int) {
	for _, character := range text {
		count += utf16.RuneLen(character)
	}
	return count
}

func (a *Attributes) grantsSameAccess(other *Attributes) bool {
	return slices.Equal(a.Tags, other.Tags) && bytes.Equal(a.ACL, other.ACL)
}
