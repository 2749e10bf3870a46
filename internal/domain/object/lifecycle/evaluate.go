package lifecycle

import (
	"math"
	"slices"
	"strings"
	"time"
)

// ObjectVersion is what the rules need to know about one version or delete marker.
type ObjectVersion struct {
	Name           string
	Size           int64
	Tags           []Tag
	IsDeleteMarker bool
	ModifiedAt     time.Time
	// NoncurrentSince is zero for the current version.
	NoncurrentSince time.Time
	// NewerNoncurrentCount is the number of noncurrent versions of the key that are newer.
	NewerNoncurrentCount int
	// IsOnlyVersion means that the key has no other version or delete marker.
	IsOnlyVersion bool
	// ClusterTimeAge is the period before ModifiedAt or NoncurrentSince whose time gaps the writer did not know.
	ClusterTimeAge time.Duration
}

// Expiration is the time from which a rule applies.
type Expiration struct {
	RuleID string
	DueAt  time.Time
	// NewerNoncurrentVersions is that of the rule.
	NewerNoncurrentVersions int
	// IsRuleDate means that DueAt is the ExpirationDate of the rule.
	IsRuleDate bool
}

// FindExpiration returns the earliest expiration of version, if a rule applies to it. day is the
// length of a lifecycle day. A nil Configuration has no rules.
func (c *Configuration) FindExpiration(version ObjectVersion, day time.Duration) (Expiration, bool) {
	return c.findEarliest(func(rule *Rule) (time.Time, bool) {
		if !rule.Filter.matchesVersion(&version) {
			return time.Time{}, false
		}
		return rule.findDueTime(&version, day)
	})
}

// FindAbort returns the earliest time at which a rule aborts an upload of the object name.
func (c *Configuration) FindAbort(name string, initiatedAt time.Time, day time.Duration) (Expiration, bool) {
	return c.findEarliest(func(rule *Rule) (time.Time, bool) {
		if !strings.HasPrefix(name, rule.Filter.Prefix) {
			return time.Time{}, false
		}
		return addDays(initiatedAt, rule.AbortUploadDays, day)
	})
}

func (c *Configuration) findEarliest(findDueTime func(rule *Rule) (time.Time, bool)) (earliest Expiration, found bool) {
	if c == nil {
		return earliest, false
	}
	for index := range c.Rules {
		rule := &c.Rules[index]
		if !rule.IsEnabled {
			continue
		}
		if dueAt, applies := findDueTime(rule); applies && (!found || dueAt.Before(earliest.DueAt)) {
			isRuleDate := rule.ExpirationDate != 0 && rule.ExpirationDate == dueAt.UnixMilli()
			earliest, found = Expiration{rule.ID, dueAt, int(rule.NewerNoncurrentVersions), isRuleDate}, true
		}
	}
	return earliest, found
}

func (r *Rule) findDueTime(version *ObjectVersion, day time.Duration) (time.Time, bool) {
	switch {
	case !version.NoncurrentSince.IsZero():
		if version.NewerNoncurrentCount < int(r.NewerNoncurrentVersions) {
			return time.Time{}, false
		}
		return addDays(version.NoncurrentSince, r.NoncurrentDays, day)
	case version.IsDeleteMarker && !version.IsOnlyVersion:
		// The removal of this marker would make an older version current.
		return time.Time{}, false
	case version.IsDeleteMarker && r.ExpiredObjectDeleteMarker:
		return version.ModifiedAt, true
	case r.ExpirationDate != 0:
		return time.UnixMilli(r.ExpirationDate), true
	}
	return addDays(version.ModifiedAt, r.ExpirationDays, day)
}

func (f *Filter) matchesVersion(version *ObjectVersion) bool {
	return strings.HasPrefix(version.Name, f.Prefix) &&
		(f.SizeGreaterThan == nil || version.Size > *f.SizeGreaterThan) &&
		(f.SizeLessThan == nil || version.Size < *f.SizeLessThan) &&
		!slices.ContainsFunc(f.Tags, func(tag Tag) bool { return !slices.Contains(version.Tags, tag) })
}

// addDays returns start plus dayCount days, rounded up to a multiple of day since the Unix epoch.
// It returns false for an absent action, and for a time too distant to represent.
func addDays(start time.Time, dayCount int32, day time.Duration) (time.Time, bool) {
	dayLength := max(day.Milliseconds(), 1)
	dayIndex := findDayIndex(start, dayCount, dayLength)
	if dayCount <= 0 || dayIndex > math.MaxInt64/dayLength {
		return time.Time{}, false
	}
	return time.UnixMilli(dayIndex * dayLength), true
}

// findDayIndex returns the index of the first day that begins at least dayCount days after start. dayLength is in milliseconds.
func findDayIndex(start time.Time, dayCount int32, dayLength int64) int64 {
	return (start.UnixMilli()+dayLength-1)/dayLength + int64(dayCount)
}
