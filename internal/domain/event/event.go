// Package event defines the events of objects, the rules that select them, and the outbox in which a record carries them.
// It does no I/O. docs/events.md describes their path.
package event

import (
	"fmt"
	"strings"

	"ringstore/internal/cluster/catalog"
)

//go:generate go tool msgp -file event.go -io=false -tests=false
//msgp:vartuple Request Version Destination Change Event Rule Configuration
//msgp:limit arrays:65536 maps:16

// Type is what has happened to a version. The values are part of the disk format.
type Type uint8

// The event types.
const (
	CreatedByPut Type = iota
	CreatedByPost
	CreatedByCopy
	CreatedByUpload
	Deleted
	DeleteMarkerCreated
	Expired
	ExpiryMarkerCreated
	TagsPut
	TagsDeleted
	ACLPut
	Transitioned

	// LockChanged has no name, so no rule selects it. Only the target of a catalog.Link receives it.
	LockChanged Type = 128
)

var typeNames = [...]string{
	CreatedByPut: "ObjectCreated:Put", CreatedByPost: "ObjectCreated:Post", CreatedByCopy: "ObjectCreated:Copy",
	CreatedByUpload: "ObjectCreated:CompleteMultipartUpload",
	Deleted:         "ObjectRemoved:Delete", DeleteMarkerCreated: "ObjectRemoved:DeleteMarkerCreated",
	Expired: "LifecycleExpiration:Delete", ExpiryMarkerCreated: "LifecycleExpiration:DeleteMarkerCreated",
	TagsPut: "ObjectTagging:Put", TagsDeleted: "ObjectTagging:Delete", ACLPut: "ObjectAcl:Put", Transitioned: "LifecycleTransition",
}

// String returns S3's name without the prefix "s3:".
func (t Type) String() string {
	if int(t) >= len(typeNames) {
		return fmt.Sprintf("Unknown:%d", t)
	}
	return typeNames[t]
}

// IsLifecycle reports whether a lifecycle rule causes t, and no client.
func (t Type) IsLifecycle() bool { return strings.HasPrefix(t.String(), "Lifecycle") }

// Request describes the client request that has caused an event. It is zero for an expiry.
type Request struct {
	// Tenant is 0 for an anonymous request.
	Tenant   catalog.TenantID
	SourceIP string
	ID       string
}

// Version is the object version or delete marker that an event concerns.
type Version struct {
	// ID is empty in a bucket that has never had versioning.
	ID string
	// ETag is empty for a removal and for a delete marker. Size is then 0.
	ETag string
	Size int64
	// StorageClass is the new class of a transition, and otherwise empty.
	StorageClass string
}

// Destination is a rule that has selected an event.
type Destination struct {
	Target catalog.TargetID
	RuleID string
}

// Change is the effect of one command: an event for each combination of Versions and Destinations.
type Change struct {
	Type Type
	// Time is in Unix milliseconds.
	Time         int64
	Request      Request
	Versions     []Version
	Destinations []Destination
}

// Event is an element of the queue of a target.
type Event struct {
	Bucket catalog.BucketID
	Name   string
	// Sequencer is a Position and an index in Change.Versions. Its byte order is the order of the events of one key.
	Sequencer []byte
	Type      Type
	Time      int64
	Request   Request
	Version   Version
	RuleID    string
}

// Rule sends the events that it selects to one target.
type Rule struct {
	ID     string
	Target catalog.TargetID
	// Element and ARN are the XML element and the destination, as the client has named them.
	Element, ARN string
	// Patterns holds S3's event names, such as "s3:ObjectCreated:*".
	Patterns       []string
	Prefix, Suffix string
	// EncodedPrefix and EncodedSuffix are as the client has sent them.
	EncodedPrefix, EncodedSuffix string
}

// Configuration is the notification document of a bucket.
type Configuration struct{ Rules []Rule }
