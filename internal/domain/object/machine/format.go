package machine

import (
	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file format.go -io=false -tests=false -unexported
//msgp:vartuple Value Descriptor PageRef Page OpenUpload Part Manifest TimestampRange
//msgp:vartuple UploadPageRef UploadPage partCounter NoncurrentBound
//msgp:limit arrays:65536 maps:16

// Value is the value of the record of an object key.
//
// Invariants:
//   - Versions and Pages are ordered by descending timestamp, and timestamps are distinct.
//   - At most one version is null. It is never in a page, nor between the ends of one.
//   - If there are pages, Versions holds a version that is not null and is newer than every page. So the current
//     version is Versions[0], and a PUT never needs a page.
//   - An import can insert a version below or between the ends of a page. A spill moves it there.
type Value struct {
	// LastTimestamp is the highest timestamp that the key has issued.
	LastTimestamp int64
	Versions      []Descriptor
	Pages         []PageRef
	// Uploads is ordered by ascending timestamp.
	Uploads []OpenUpload
	// Trash and TrashPages hold, in no order, the versions that expiry and purge removed. The record
	// still references their blobs. The ends of a trash page are TrashedAt values.
	Trash      []Descriptor
	TrashPages []PageRef
	// NullReplacedAt and DeletedRanges record what clients would have done to the versions in the trash, had those
	// still existed. A client has replaced or deleted every null version with a Timestamp below NullReplacedAt.
	NullReplacedAt int64
	// DeletedRanges is ordered, and covers the Timestamp of every trashed version that a client has deleted by its ID.
	DeletedRanges []TimestampRange
	// UploadPages holds the open uploads that are older than Uploads, oldest first.
	UploadPages []UploadPageRef
	// ImportMark is nil unless an import has been open since the previous update, or has relocated a version.
	ImportMark *ImportMark
	// NoncurrentBound is nil unless a version has arrived with ImportCondition.FollowsUnlisted, or a failback has
	// mirrored the DELETE of a noncurrent version.
	NoncurrentBound *NoncurrentBound
	// TrashRetainedSince, unless it is 0, is a cluster time in Unix milliseconds before which no retention of the trash has started,
	// or pendingRetention. It needs rpc.GateVersion6.
	TrashRetainedSince int64

	// RecordVersion is that of the record from which the value was decoded.
	RecordVersion version.Version `msg:"-"`
}

// NoncurrentBound means that the versions with a Timestamp below Below may have been current at their source until
// Since, which is cluster time in Unix microseconds. It also covers versions in pages, whose NoncurrentSince cannot change.
type NoncurrentBound struct {
	Below int64
	Since int64
}

// TimestampRange includes both ends.
type TimestampRange struct {
	Oldest int64
	Newest int64
}

// Descriptor is one version or delete marker.
type Descriptor struct {
	// Timestamp, in Unix microseconds, is the time of the commit and orders the versions of a key.
	Timestamp int64
	// Nonce is random. With Timestamp it identifies the version, even after the key was reclaimed.
	Nonce          uint32
	IsNull         bool
	IsDeleteMarker bool
	// NoncurrentSince is the Timestamp of the version that superseded this one, or 0.
	NoncurrentSince int64
	Size            int64
	// MD5 is that of the bytes or, if PartCount is positive, of the parts' MD5 digests. Under a customer's key, the digests
	// of the bytes and of each part are masked with the data key.
	MD5      [16]byte
	Checksum checksum.Value
	// Blob holds the bytes or, if PartCount is positive, the manifest.
	Blob      blob.Ref
	PartCount int
	// Upload is the multipart upload that created the version, or nil.
	Upload     *catalog.UploadID
	Attributes Attributes
	// RestoredFor is the catalog.Link.CreatedAt of the link during which the version has returned from the trash. Format version 1
	// has a time in microseconds here, which equals none.
	RestoredFor int64
	// TrashedAt, in Unix milliseconds of cluster time, and TrashedBy are set only in the trash.
	TrashedAt int64
	TrashedBy RemovalKind
	// WasAdded marks the trash entry of a delete marker that an expiry added. Restoring the entry removes the marker.
	WasAdded bool
	// ClusterTimeLag is the number of whole seconds by which cluster time was behind Timestamp at the commit, or at the request
	// for its retention if that is more.
	ClusterTimeLag uint32
	// ClusterTimeAge is the number of whole seconds for which the coordinator had not seen cluster time advance when it issued
	// Timestamp or NoncurrentSince, whichever is more. It is 0 before cluster version 3.
	ClusterTimeAge uint32
	// MarkerOrigin is set for a delete marker that was added at cluster version 3 or later.
	MarkerOrigin markerOrigin
	// AgeOffset is the number of seconds by which the source's dates of an imported version, or of its successor, overstate their
	// ages.
	AgeOffset uint32
	// ReservedTimestamp, unless it is 0, replaces Timestamp in the ID and the date of a long copy that has announced them before
	// another version was added.
	ReservedTimestamp int64
}

// markerOrigin states how a delete marker was added.
type markerOrigin uint8

const (
	MarkerOriginUnknown markerOrigin = iota
	markerOriginClient
	// markerOriginExpiry hides the version that expired, and markerOriginNullExpiry has replaced it.
	markerOriginExpiry
	markerOriginNullExpiry
)

// PageRef names a page and bounds the timestamps in it.
type PageRef struct {
	Blob   blob.Ref
	Newest int64
	Oldest int64
	// VersionCount and ByteCount, the sum of the sizes, cover the versions that are not removed. For one Blob, VersionCount never grows.
	VersionCount int
	ByteCount    int64
	// Removed has a bit for each index of the page, lowest first, up to the last element that no longer counts.
	// So a removal writes no blob, and works on a full device.
	Removed []byte
	// ColdClassByteCount is the share of ByteCount that has a cold storage class.
	ColdClassByteCount int64
}

// Page is an immutable blob with consecutive noncurrent versions, newest first, or with trashed versions.
type Page struct {
	Versions []Descriptor
}

// OpenUpload is a multipart upload that is neither completed nor aborted.
type OpenUpload struct {
	ID                catalog.UploadID
	Timestamp         int64
	ChecksumAlgorithm checksum.Algorithm
	ChecksumType      checksum.Type
	Attributes        Attributes
	// PartByteCount is the size of the acknowledged parts. It includes replaced ones, which stay on disk until the upload closes.
	PartByteCount int64
	// ClusterTimeAge is as in a descriptor. With a retention, it also covers the ClusterTimeLag of one.
	ClusterTimeAge uint32
}

// UploadPageRef names an uploadPage.
type UploadPageRef struct {
	// Page counts uploads in place of versions, and their parts' bytes. It has no timestamps.
	Page PageRef
	// Counters holds the size of the parts that the uploads have received since the page was written.
	Counters []partCounter
}

// partCounter belongs to the upload at Index of a page.
type partCounter struct {
	Index     int
	ByteCount int64
}

// UploadPage is an immutable blob with open uploads, oldest first.
type UploadPage struct {
	Uploads []OpenUpload
}

// Part is the value of the record of a part key, and an element of a manifest.
type Part struct {
	Number    int
	Timestamp int64
	MD5       [16]byte
	Checksum  checksum.Value
	Blob      blob.Ref
	// CRCs holds a checksum for each of crcAlgorithms if the upload declared no algorithm, because CompleteUpload may
	// state any of them. It is empty in a manifest and in format version 1.
	CRCs []checksum.Value
	// Salt derives the key of Blob from the data key of the upload. It is empty for plaintext.
	Salt []byte
}

// Manifest is an immutable blob with the parts of a completed upload, in order.
type Manifest struct {
	Parts []Part
}
