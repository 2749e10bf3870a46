package machine

import (
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object/lifecycle"
)

// S3's limits.
const (
	// MaxPutSize is the limit of one PUT, copy or part, in bytes.
	MaxPutSize = 5 << 30
	// MinPartSize is the minimum size of every part but the last.
	MinPartSize = 5 << 20
	// MaxPartNumber is the highest part number. The lowest is 1.
	MaxPartNumber = 10000
	// MaxPageSize is the limit of parts or versions in one reply.
	MaxPageSize = 1000
)

// VersionID is S3's version ID. In an input, "" selects the current version. In an output, "" means
// that S3 sends no version ID.
type VersionID string

// NullVersion is the ID of a version that was written while versioning was not enabled.
const NullVersion VersionID = "null"

// Info describes one version or delete marker.
type Info struct {
	VersionID      VersionID
	IsLatest       bool
	IsDeleteMarker bool
	// IsExpiry is set for a delete marker that a lifecycle rule has added.
	IsExpiry bool
	Size     int64
	// ETag has no quotes, as in every output of this package.
	ETag         string
	LastModified time.Time
	// Checksum is that of the whole object.
	Checksum checksum.Value
	// PartCount is 0 unless a multipart upload created the version.
	PartCount int
	Attributes
	// AgeOffset is Descriptor.AgeOffset.
	AgeOffset uint32
}

// UploadInfo describes an open multipart upload.
type UploadInfo struct {
	UploadID          string
	InitiatedAt       time.Time
	ChecksumAlgorithm checksum.Algorithm
	ChecksumType      checksum.Type
	StorageClass      lifecycle.StorageClass
	// Initiator is the value of InitiatorHeader, or empty.
	Initiator string
}

// PartInfo describes one part.
type PartInfo struct {
	Number       int
	Size         int64
	ETag         string
	LastModified time.Time
	Checksum     checksum.Value
	// Encryption is set only in the result of storing a part.
	Encryption encryption.Description
}
