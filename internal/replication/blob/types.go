// Package blob stores immutable bytes as replicas or as 8+4 fragments.
//
// A blob is a sequence of extents. Each extent is placed, written, read and repaired on its own, so
// that a device that fails during a long upload costs one extent's retry. A copy is one replica or
// one fragment of one extent.
package blob

import (
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file types.go -io=false -tests=false
//msgp:vartuple Ref Origin Header Copy Receipt
//msgp:ignore Upload
//msgp:replace Format with:uint8
//msgp:limit arrays:1024 maps:16

// ID is the random ID of a blob. It equals the ID of the write that introduces the blob.
type ID [16]byte

// Ref is what a record stores about a blob. A Ref of size 0 has no copies.
type Ref struct {
	ID ID
	// Size includes the authentication tags.
	Size uint64
	// Digest covers the digests of all copies of all extents, as computed at upload.
	Digest uint64
	// Devices holds the devices that the upload wrote to. It is empty for an inline blob.
	Devices []ring.DeviceID
	Format  Format
	// IsAnchored means that the copies are stored under an anchor key.
	IsAnchored bool
}

// Class selects which blob fence of a record applies to a blob.
type Class uint8

// The blob classes.
const (
	// Buffered is a blob that the gateway holds in memory and can upload again under a new ID.
	Buffered Class = iota
	// Streamed is a blob whose upload may last for hours and cannot be repeated.
	Streamed
	ClassCount = 2
)

// Origin is what garbage collection needs to know about a blob that no record names.
type Origin struct {
	// UploadStartVersion is a version of the partition observed before the upload began.
	UploadStartVersion version.Version
	Class              Class
	// CreatedAt is the catalog.Environment.GetStampTime of the upload's start, in Unix milliseconds.
	CreatedAt int64
	// Upload is the multipart upload of which the blob is a part, or nil.
	Upload *catalog.UploadID
}

// Header describes one copy and is stored with it.
type Header struct {
	ID     ID
	Extent uint32
	// Fragment is 0 for a replica.
	Fragment uint8
	// ExtentSize is the number of the blob's bytes in the extent.
	ExtentSize uint32
	Origin     Origin
	// Digests holds the digest from the upload of each fragment of the extent, or of its replica.
	Digests []uint64
	// TrashedAt is the cluster time, in Unix milliseconds, of the move to the trash, or 0.
	TrashedAt int64
	Format    Format
}

// Copy is a whole copy of one block in its stored form: the payload, then its checksum.
type Copy struct {
	Header Header
	Data   []byte `msg:",zerocopy,limit=65560"`
	// IsPlain means that Data is instead the plain copy of a cold blob.
	IsPlain bool
	// RequestsPlainCopy asks the reader of a fragment to send the plain copy to its device.
	RequestsPlainCopy bool
	// Buffer is nil unless Data is pooled. Whoever has read the copy from a Device may release it.
	Buffer *buffer.Buffer `msg:"-"`
}

// Receipt states that one incarnation of a device held a durable copy outside its trash.
type Receipt struct {
	Device      ring.DeviceID
	Incarnation catalog.Incarnation
	Fragment    uint8
}

// Receipts holds, for one extent, at most one Receipt for each device.
type Receipts []Receipt

// Upload is a blob that is ready to be introduced by a record.
type Upload struct {
	Ref    Ref
	Origin Origin
	// Inline is the only copy of a small hot blob. It travels in the Accept that introduces it.
	Inline *Copy
	// Receipts holds the distinct Receipts of the extents of any other blob.
	Receipts []Receipts
	// RequestedAt is the ReceiptSet.RequestedAt of Receipts. It is zero for several extents, whose receipts always need a confirmation.
	RequestedAt time.Time
}
