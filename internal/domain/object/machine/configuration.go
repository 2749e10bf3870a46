package machine

import (
	"cmp"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object/lifecycle"
)

//go:generate go tool msgp -file configuration.go -io=false -tests=false
//msgp:ignore Configuration
//msgp:limit arrays:16 maps:16

// The names of this package's documents in catalog.Bucket.Configurations.
const (
	VersioningDocument   = catalog.VersioningDocument
	LockDocument         = catalog.LockDocument
	LifecycleDocument    = catalog.LifecycleDocument
	NotificationDocument = "notification"
)

const (
	maxRetentionYears = 100
	maxRetentionDays  = 36500
)

// Versioning is the versioning state of a bucket. The values are part of the disk format.
type Versioning uint8

// The versioning states. A bucket never returns to Unversioned.
const (
	Unversioned Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// LockConfiguration is the Object Lock document. Its presence enables Object Lock permanently.
type LockConfiguration struct {
	// DefaultMode is NoRetention if new versions get no retention by default. Otherwise exactly
	// one of DefaultDays and DefaultYears is positive.
	DefaultMode  RetentionMode
	DefaultDays  int
	DefaultYears int
}

// Configuration holds the decoded documents of a bucket. It is immutable.
type Configuration struct {
	// Versioning is VersioningEnabled whenever Lock is set, whatever its own document says.
	Versioning Versioning
	// isVersioningUnconfirmed is catalog.UnconfirmedOrders.HasVersioning.
	isVersioningUnconfirmed bool
	// Lock and StoredLifecycle are nil if their documents are absent.
	Lock            *LockConfiguration
	StoredLifecycle *lifecycle.Configuration
	// Lifecycle holds the rules in force. It is nil while an import or a restore of the controllers suspends them.
	Lifecycle *lifecycle.Configuration
	// Notifications has no rules if its document is absent.
	Notifications event.Configuration
	// Link is nil unless the bucket is replicated.
	Link *catalog.Link
}

// DecodeConfiguration decodes the documents of bucket. Service.GetConfiguration caches its result.
func DecodeConfiguration(bucket *catalog.Bucket) (*Configuration, error) {
	configuration := &Configuration{Link: bucket.Import.FindLink(), isVersioningUnconfirmed: bucket.GetUnconfirmed().HasVersioning}
	var lock LockConfiguration
	var rules lifecycle.Configuration
	for _, document := range []struct {
		name    string
		message msgp.Unmarshaler
		publish func()
	}{
		{VersioningDocument, &configuration.Versioning, func() {}},
		{LockDocument, &lock, func() { configuration.Lock, configuration.Versioning = &lock, VersioningEnabled }},
		{LifecycleDocument, &rules, func() { configuration.StoredLifecycle = &rules }},
		{NotificationDocument, &configuration.Notifications, func() {}},
	} {
		encoded, found := bucket.Configurations[document.name]
		if !found {
			continue
		}
		if err := Decode(encoded, document.message); err != nil {
			return nil, NewError(CodeInternalError, "bucket_id=%d document=%s: %v", bucket.ID, document.name, err)
		}
		document.publish()
	}
	// Rules of an earlier release have no StoredAt.
	rules.StoredAt = cmp.Or(rules.StoredAt, bucket.CreatedAt)
	if HasLifecycle(bucket) {
		configuration.Lifecycle = configuration.StoredLifecycle
	}
	return configuration, nil
}

// EncodeVersioning returns the VersioningDocument that changes a bucket with configuration c to state.
func (c *Configuration) EncodeVersioning(state Versioning) ([]byte, error) {
	switch {
	case state != VersioningEnabled && state != VersioningSuspended:
		return nil, NewError(CodeMalformedXML, "versioning state=%d is neither enabled nor suspended", state)
	case state == VersioningSuspended && c.Lock != nil:
		return nil, NewError(CodeInvalidBucketState, "versioning cannot be suspended in a bucket with Object Lock")
	case state == VersioningSuspended && c.Link != nil:
		return nil, NewError(CodeInvalidBucketState, "versioning cannot be suspended in a replicated bucket")
	}
	return Encode(state), nil
}

// EncodeLock returns the LockDocument for an existing bucket with configuration c.
func (c *Configuration) EncodeLock(lock LockConfiguration) ([]byte, error) {
	switch {
	case c.Versioning != VersioningEnabled:
		return nil, NewError(CodeInvalidBucketState, "Object Lock requires enabled versioning")
	case lock.DefaultMode > Compliance || lock.DefaultDays != 0 && lock.DefaultYears != 0 ||
		lock.DefaultMode == NoRetention && lock != LockConfiguration{}:
		return nil, NewError(CodeMalformedXML, "a default retention needs a mode and either Days or Years")
	case lock.DefaultMode != NoRetention &&
		(lock.DefaultDays+lock.DefaultYears <= 0 || lock.DefaultDays > maxRetentionDays || lock.DefaultYears > maxRetentionYears):
		return nil, NewError(CodeInvalidRetentionPeriod, "default retention days=%d years=%d must be positive and at most %d years",
			lock.DefaultDays, lock.DefaultYears, maxRetentionYears)
	}
	return Encode(&lock), nil
}

// EncodeInitialLock returns the LockDocument of a bucket that is created with Object Lock.
func EncodeInitialLock() []byte { return Encode(&LockConfiguration{}) }

// EncodeLifecycle validates rules and returns the LifecycleDocument.
func EncodeLifecycle(rules *lifecycle.Configuration) ([]byte, error) {
	if err := rules.Validate(); err != nil {
		return nil, NewError(CodeInvalidArgument, "lifecycle configuration: %v", err)
	}
	return Encode(rules), nil
}

// HasLifecycle reports whether bucket has a lifecycle configuration that is in force.
func HasLifecycle(bucket *catalog.Bucket) bool {
	return bucket.Configurations[LifecycleDocument] != nil && !bucket.Import.SuspendsLifecycle() && !bucket.GetUnconfirmed().HasLifecycle
}
