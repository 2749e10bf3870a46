// Package lifecycle validates and evaluates S3 lifecycle rules. All its functions are pure.
package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

//go:generate go tool msgp -file rule.go -io=false -tests=false
//msgp:limit arrays:1000 maps:64

// MaxRuleCount is the limit of rules in one Configuration.
const MaxRuleCount = 1000

const (
	maxIDLength           = 255
	maxPrefixLength       = 1024
	maxTagCount           = 10
	maxNewerVersionsCount = 100
	millisecondsPerDay    = int64(24 * time.Hour / time.Millisecond)
)

// Configuration is the lifecycle document of a bucket.
type Configuration struct {
	Rules []Rule
	// HasVariedTransitionSize is S3's TransitionDefaultMinimumObjectSize=varies_by_storage_class. It affects no rule.
	HasVariedTransitionSize bool
	// StoredAt is the cluster time, in Unix milliseconds, at which a client set the rules, or 0 if it is unknown.
	StoredAt int64 `msg:",omitempty"`
}

// ComputeStoredAt returns the StoredAt of c, which replaces previous (or nil) at now. The wait for an ExpirationDate of both continues.
func (c *Configuration) ComputeStoredAt(previous *Configuration, now time.Time) int64 {
	keepsDate := func(rule Rule) bool {
		return rule.ExpirationDate != 0 && slices.ContainsFunc(c.Rules, func(other Rule) bool { return other.ExpirationDate == rule.ExpirationDate })
	}
	if previous != nil && slices.ContainsFunc(previous.Rules, keepsDate) {
		return previous.StoredAt
	}
	return now.UnixMilli()
}

// Rule applies its actions to the versions that match Filter. A zero action field is absent, so
// the parser of a request refuses an explicit 0.
type Rule struct {
	ID        string
	IsEnabled bool
	Filter    Filter
	// ExpirationDays expires the current version at that age.
	ExpirationDays int32
	// ExpirationDate expires the current version from that midnight UTC on, in Unix milliseconds.
	ExpirationDate int64
	// ExpiredObjectDeleteMarker removes a delete marker that is the only version of its key.
	ExpiredObjectDeleteMarker bool
	// NoncurrentDays removes a version that has been noncurrent for that long.
	NoncurrentDays int32
	// NewerNoncurrentVersions exempts that many of the newest noncurrent versions from NoncurrentDays.
	NewerNoncurrentVersions int32
	// AbortUploadDays aborts a multipart upload at that age.
	AbortUploadDays int32
	// Transitions applies to the current version, and NoncurrentTransitions to the others.
	Transitions           []Transition `msg:",omitempty"`
	NoncurrentTransitions []Transition `msg:",omitempty"`
	// HasBarePrefix means that the client stated Filter.Prefix in S3's older syntax, without a filter.
	HasBarePrefix bool
	// These record elements that have no effect. Terraform waits until a read returns exactly the elements that it sent.
	HasAnd             bool `msg:",omitempty"`
	HasEmptyPrefix     bool `msg:",omitempty"`
	HasFalseMarkerFlag bool `msg:",omitempty"`
}

// Transition moves a version to Class.
type Transition struct {
	Class StorageClass
	// Days, which may be 0, is the age of the version or the time for which it has been noncurrent. It applies unless Date is set.
	Days int32
	// Date is a midnight UTC in Unix milliseconds, or 0.
	Date int64
	// NewerNoncurrentVersions exempts that many of the newest noncurrent versions.
	NewerNoncurrentVersions int32
}

// Filter matches a version that meets all of its conditions.
type Filter struct {
	Prefix string
	Tags   []Tag
	// SizeGreaterThan and SizeLessThan are exclusive bounds in bytes, or nil.
	SizeGreaterThan *int64
	SizeLessThan    *int64
}

// Tag is an object tag.
//
//msgp:tuple Tag
type Tag struct {
	Key   string
	Value string
}

// Validate returns an error that names the first invalid rule.
func (c *Configuration) Validate() error {
	if len(c.Rules) == 0 || len(c.Rules) > MaxRuleCount {
		return fmt.Errorf("rule_count=%d is outside [1, %d]", len(c.Rules), MaxRuleCount)
	}
	seenIDs := make(map[string]bool, len(c.Rules))
	for index := range c.Rules {
		rule := &c.Rules[index]
		if rule.ID != "" && seenIDs[rule.ID] {
			return fmt.Errorf("rule_id=%q is not unique", rule.ID)
		}
		seenIDs[rule.ID] = true
		if err := errors.Join(rule.validateActions(), rule.validateTransitions(), rule.Filter.validate()); err != nil {
			return fmt.Errorf("rule_index=%d rule_id=%.64q: %w", index, rule.ID, err)
		}
	}
	return nil
}

func (r *Rule) validateActions() error {
	expirationCount := 0
	for _, isPresent := range []bool{r.ExpirationDays != 0, r.ExpirationDate != 0, r.ExpiredObjectDeleteMarker} {
		if isPresent {
			expirationCount++
		}
	}
	switch {
	case len(r.ID) > maxIDLength:
		return fmt.Errorf("ID length=%d exceeds %d", len(r.ID), maxIDLength)
	case min(r.ExpirationDays, r.NoncurrentDays, r.AbortUploadDays) < 0:
		return errors.New("a number of days is negative")
	case expirationCount > 1:
		return errors.New("only one of Days, Date and ExpiredObjectDeleteMarker is allowed in Expiration")
	case expirationCount == 0 && r.NoncurrentDays == 0 && r.AbortUploadDays == 0 && !r.hasTransitions():
		return errors.New("the rule has no action")
	case r.ExpirationDate < 0 || r.ExpirationDate%millisecondsPerDay != 0:
		return fmt.Errorf("expiration date=%v is not a midnight UTC after 1970", time.UnixMilli(r.ExpirationDate).UTC())
	case r.NewerNoncurrentVersions < 0 || r.NewerNoncurrentVersions > maxNewerVersionsCount:
		return fmt.Errorf("NewerNoncurrentVersions=%d is outside [1, %d]", r.NewerNoncurrentVersions, maxNewerVersionsCount)
	case r.NewerNoncurrentVersions > 0 && r.NoncurrentDays == 0:
		return errors.New("NewerNoncurrentVersions requires NoncurrentDays")
	case len(r.Filter.Tags) > 0 && (r.ExpiredObjectDeleteMarker || r.AbortUploadDays > 0):
		return errors.New("a tag filter is not allowed with ExpiredObjectDeleteMarker or AbortIncompleteMultipartUpload")
	case r.AbortUploadDays > 0 && (r.Filter.SizeGreaterThan != nil || r.Filter.SizeLessThan != nil):
		return errors.New("a size filter is not allowed with AbortIncompleteMultipartUpload")
	}
	return nil
}

func (f *Filter) validate() error {
	lower, upper := f.SizeGreaterThan, f.SizeLessThan
	switch {
	case len(f.Prefix) > maxPrefixLength:
		return fmt.Errorf("prefix length=%d exceeds %d", len(f.Prefix), maxPrefixLength)
	case len(f.Tags) > maxTagCount:
		return fmt.Errorf("tag_count=%d exceeds %d", len(f.Tags), maxTagCount)
	case lower != nil && *lower < 0 || upper != nil && *upper < 1:
		return errors.New("ObjectSizeGreaterThan must be at least 0, and ObjectSizeLessThan at least 1")
	case lower != nil && upper != nil && *lower >= *upper:
		return fmt.Errorf("ObjectSizeGreaterThan=%d is not below ObjectSizeLessThan=%d", *lower, *upper)
	}
	seenKeys := make(map[string]bool, len(f.Tags))
	for _, tag := range f.Tags {
		if tag.Key == "" || seenKeys[tag.Key] {
			return fmt.Errorf("tag_key=%.64q is empty or repeated", tag.Key)
		}
		seenKeys[tag.Key] = true
	}
	return nil
}
