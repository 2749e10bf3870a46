package accesslog

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"time"

	"ringstore/internal/cluster/catalog"
)

// The values of Target.DateSource.
const (
	EventTime    = "EventTime"
	DeliveryTime = "DeliveryTime"
)

// Target is the logging configuration of a bucket.
type Target struct {
	Bucket, Prefix string
	// DateSource is empty for keys that are not partitioned.
	DateSource string
}

// Destination names the lines that can share a log object.
type Destination struct {
	Target
	Region     string
	Tenant     catalog.TenantID
	SourceID   catalog.BucketID
	SourceName string
}

// Object is a log object.
type Object struct {
	Destination
	Key     string
	Content []byte
	// LostLineCount is the number of lines of the source bucket that this process has lost, and that no other Object reports.
	LostLineCount int64
}

// getEventDay returns the zero time unless the key of a log object depends on startedAt.
func (t Target) getEventDay(startedAt time.Time) time.Time {
	if t.DateSource != EventTime {
		return time.Time{}
	}
	return startedAt.UTC().Truncate(24 * time.Hour)
}

// keySuffixPattern matches the end of each result of makeKey.
var keySuffixPattern = regexp.MustCompile(`\d{4}(-\d\d){5}-[A-Z2-7]{16}$`)

// IsLogKey reports whether key has the format of a log object, under any Target.
func IsLogKey(key string) bool { return keySuffixPattern.MatchString(key) }

// makeKey takes the result of getEventDay.
func (d *Destination) makeKey(eventDay time.Time) string {
	const uniqueLength = 16
	moment, prefix := time.Now().UTC(), d.Prefix
	if d.DateSource == EventTime {
		moment = eventDay
	}
	if d.DateSource != "" {
		prefix += fmt.Sprintf("%d/%s/%s/%s/", d.Tenant, d.Region, d.SourceName, moment.Format("2006/01/02"))
	}
	return prefix + moment.Format("2006-01-02-15-04-05-") + rand.Text()[:uniqueLength]
}
