package object

import (
	"io"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// DefaultChecksumAlgorithm is the checksum that S3 stores if the client names none.
const DefaultChecksumAlgorithm = checksum.CRC64NVME

// Target names an object, and the authorization under which a request accesses it.
type Target struct {
	Bucket catalog.BucketID
	Name   string
	// Authorizer is nil for internal work.
	Authorizer register.Authorizer
	// Throttle, if not nil, paces the bodies and copies above 1 MiB.
	Throttle   blob.Throttle
	Encryption Encryption
}

// Payload is the body of a request. Service reads it up to io.EOF before it commits, so an error
// that Reader returns after the last byte also prevents the write.
type Payload struct {
	Reader io.Reader
	// Size is the exact length, or UnknownSize.
	Size int64
	// MD5 is the decoded Content-MD5, or nil.
	MD5 []byte
	// Checksum.Algorithm selects the checksum to compute and store. Checksum.Digest, if not nil, is
	// its expected value.
	Checksum checksum.Value
	// GetTrailerDigest, if not nil, is called after io.EOF and returns the expected digest.
	GetTrailerDigest func() ([]byte, error)
}

// UnknownSize is the Size of a Payload that ends at io.EOF, such as the file of a POST form.
const UnknownSize = -1

// ReadConditions holds the conditional headers of a read. Zero fields are absent. An ETag
// condition is the header's text: "*", or a comma-separated list of quoted or bare ETags.
type ReadConditions struct {
	IfMatch, IfNoneMatch               string
	IfModifiedSince, IfUnmodifiedSince time.Time
}

// Range is one HTTP byte range: "First-Last", "First-" if Last is negative, or the suffix "-Last"
// if First is negative.
type Range struct{ First, Last int64 }

// PutInput is the input of Put.
type PutInput struct {
	Target
	Payload    Payload
	Attributes Attributes
	Conditions WriteConditions
	// EventType is event.CreatedByPut or event.CreatedByPost.
	EventType event.Type
}

// PutOutput describes the version that Put, Copy or CompleteUpload created.
type PutOutput struct {
	VersionID    VersionID
	Size         int64
	ETag         string
	LastModified time.Time
	Checksum     checksum.Value
	// Expiration is nil unless a lifecycle rule applies.
	Expiration *lifecycle.Expiration
	Encryption encryption.Description
}

// GetInput is the input of Get and Head.
type GetInput struct {
	Target
	VersionID  VersionID
	Conditions ReadConditions
	// Range is nil for the whole object.
	Range *Range
	// PartNumber selects the bytes of the PartNumber-th part, unless it is 0.
	PartNumber int
	// Memory is optional.
	Memory MemoryReserver
}

// MemoryReserver bounds the memory of concurrent reads.
type MemoryReserver interface {
	// ReserveMemory precedes the reading of a Body of size bytes that policy stores. Get returns its error.
	// The Body takes whatever exceeds EstimateGetMemory from the result, during WriteTo.
	ReserveMemory(policy ring.Policy, size int64) (blob.ReadAheadBudget, error)
}

// GetOutput is the output of Get and Head.
type GetOutput struct {
	Info
	// IsNotModified means that the answer is 304. Only Info is set.
	IsNotModified bool
	// Offset and Length delimit the selected bytes.
	Offset, Length int64
	// IsPartial means that the answer is 206 with a Content-Range.
	IsPartial bool
	// BodyChecksum is the checksum of exactly the selected bytes, or zero if none is stored.
	BodyChecksum checksum.Value
	// Expiration is nil unless a lifecycle rule applies.
	Expiration *lifecycle.Expiration
	// ReplicationStatus is S3's x-amz-replication-status, or empty.
	ReplicationStatus string
	// HasConfirmedTags means that the bucket is replicated, and that the other site has confirmed each change of the tags here.
	HasConfirmedTags bool
	// HasConfirmedLock means the same for the releases of its legal hold.
	HasConfirmedLock bool
	// LockTime is the time against which the retention is checked now. It is zero without one.
	LockTime time.Time
	// Body is nil for Head and if IsNotModified. Otherwise the caller closes it.
	Body *Body
}

// DeleteInput is the input of Delete.
type DeleteInput struct {
	Target
	VersionID  VersionID
	Conditions DeleteConditions
	// BypassGovernance must be set only for a caller that has the permission.
	BypassGovernance bool
}

// DeleteOutput names the version that Delete removed, or the delete marker that it created.
type DeleteOutput struct {
	VersionID      VersionID
	IsDeleteMarker bool
}

// CopySource names the source of a copy.
type CopySource struct {
	Target
	VersionID  VersionID
	Conditions ReadConditions
	// OnOpen, unless it is nil, receives the version that each attempt reads. An error ends the copy without effect.
	OnOpen func(VersionID, *Attributes) error
}

// CopyInput is the input of Copy.
type CopyInput struct {
	Target
	Source CopySource
	// Attributes.Headers is used if ReplacesHeaders, Attributes.Tags if ReplacesTags, and
	// Attributes.Lock and Attributes.ACL always.
	Attributes                    Attributes
	ReplacesHeaders, ReplacesTags bool
	// SetsStorageClass only permits the copy of an object onto itself.
	SetsStorageClass bool
	// ChecksumAlgorithm is checksum.None to keep the algorithm of the source.
	ChecksumAlgorithm checksum.Algorithm
	Conditions        WriteConditions
	// Reservation is nil unless the caller may use ReserveVersionID.
	Reservation *VersionReservation
}

// CopyOutput is the output of Copy.
type CopyOutput struct {
	PutOutput
	SourceVersionID VersionID
}

// CreateUploadInput is the input of CreateUpload.
type CreateUploadInput struct {
	Target
	Attributes        Attributes
	ChecksumAlgorithm checksum.Algorithm
	ChecksumType      checksum.Type
}

// CreateUploadOutput is the output of CreateUpload.
type CreateUploadOutput struct {
	UploadInfo
	Encryption encryption.Description
	// Abort is nil unless a lifecycle rule applies.
	Abort *lifecycle.Expiration
}

// UploadPartInput is the input of UploadPart.
type UploadPartInput struct {
	Target
	UploadID   string
	PartNumber int
	Payload    Payload
	// OnAnchoredPart, unless it is nil, precedes the transfer if the upload stores its parts in the other ring than its bucket does.
	OnAnchoredPart func() error
}

// UploadPartCopyInput is the input of UploadPartCopy.
type UploadPartCopyInput struct {
	Target
	UploadID   string
	PartNumber int
	Source     CopySource
	// Range is nil for the whole source. Otherwise both of its ends must lie in the source.
	Range *Range
	// OnAnchoredPart is UploadPartInput.OnAnchoredPart.
	OnAnchoredPart func() error
}

// UploadPartCopyOutput is the output of UploadPartCopy.
type UploadPartCopyOutput struct {
	PartInfo
	SourceVersionID VersionID
}

// CompletedPart is one element of the part list of CompleteUpload.
type CompletedPart struct {
	Number int
	// ETag may be quoted.
	ETag string
	// Checksum is zero if the request has none.
	Checksum checksum.Value
}

// CompleteUploadInput is the input of CompleteUpload.
type CompleteUploadInput struct {
	Target
	UploadID   string
	Parts      []CompletedPart
	Conditions WriteConditions
	// Checksum, ChecksumType and Size are expected of the whole object, unless they are zero or nil.
	Checksum     checksum.Value
	ChecksumType checksum.Type
	Size         *int64
}

// PartPage selects the first MaxParts parts with a number above Marker. MaxParts is capped at
// MaxPageSize.
type PartPage struct{ Marker, MaxParts int }

// PartList is one page of parts.
type PartList struct {
	Parts       []PartInfo
	IsTruncated bool
}

// ListPartsOutput is the output of ListParts.
type ListPartsOutput struct {
	UploadInfo
	PartList
	// Abort is nil unless a lifecycle rule applies.
	Abort *lifecycle.Expiration
}

// VersionList is one page of the versions and delete markers of a key, newest first. Every
// VersionID is set.
type VersionList struct {
	Versions    []Info
	IsTruncated bool
	// RecordVersion is that of the record that was read, or zero if the key has none.
	RecordVersion version.Version
	// markers holds the timestamp and nonce, in the form of a version ID, of each null or imported version by its index in Versions.
	markers map[int]VersionID
}
