package blob

import (
	"ringstore/internal/catalog"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple putRequest putReply readRequest readReply Query inventoryRequest inventoryReply CopyInfo CorruptOwner corruptionReply
//msgp:limit arrays:4096 maps:16

const (
	writerRoles = rpc.RoleNode | rpc.RoleGateway | rpc.RoleDaemon
	readerRoles = writerRoles | rpc.RoleAdmin

	// MaxQueryLength is the limit of Query.Owners and of Query.Blobs.
	MaxQueryLength = 1024
)

var (
	putMethod        = rpc.NewMethod[putRequest, putReply](rpc.BlobMethods+1, "blob.put", writerRoles)
	readMethod       = rpc.NewMethod[readRequest, readReply](rpc.BlobMethods+2, "blob.read", readerRoles)
	inventoryMethod  = rpc.NewMethod[inventoryRequest, inventoryReply](rpc.BlobMethods+3, "blob.inventory", readerRoles)
	corruptionMethod = rpc.NewMethod[rpc.Empty, corruptionReply](rpc.BlobMethods+4, "blob.list_corruption", readerRoles)
)

// putRequest carries a whole copy in its stored form.
type putRequest struct {
	Route       catalog.Route
	Owner       catalog.Key
	Header      Header
	rpc.Payload `msg:"-"`
}

// IsBulk implements rpc.BulkCarrier.
func (r *putRequest) IsBulk() bool { return len(r.Data) > storedBlockSize }

type putReply struct {
	Incarnation catalog.Incarnation
}

// readRequest asks for blocks of Fragment, or else of any other local fragment in Alternatives.
type readRequest struct {
	Route                  catalog.Route
	Owner                  catalog.Key
	Blob                   ID
	Extent                 uint32
	Fragment               uint8
	Alternatives           uint16
	FirstBlock, BlockCount uint8
	WithHeader             bool
}

// IsBulk implements rpc.BulkCarrier.
func (r *readRequest) IsBulk() bool { return r.BlockCount > 1 }

// readReply carries blocks in their stored form.
type readReply struct {
	Fragment uint8
	// IsCorrupt means that the local copy of Fragment failed verification. There is no payload.
	IsCorrupt   bool
	Header      *Header
	rpc.Payload `msg:"-"`
}

// Query selects copies of one partition.
type Query struct {
	// Owners holds object keys in ascending order. If it is empty, Lower and Upper apply.
	Owners []catalog.Key
	// Blobs, in ascending order, restricts a Query with exactly one owner to these blobs.
	Blobs []ID
	// Lower and Upper bound the owner to [Lower, Upper). An empty Upper is the end of the partition.
	Lower, Upper catalog.Key
	// Verify makes the device read each copy and check it against the digest from its upload.
	Verify bool
}

type inventoryRequest struct {
	Route catalog.Route
	Query Query
	// Cursor is the storage key, without the partition, at which the page starts.
	Cursor []byte
	// IsUnlisted states that the caller knows that Route.Device is on neither list.
	IsUnlisted bool
}

// IsBulk implements rpc.BulkCarrier.
func (r *inventoryRequest) IsBulk() bool { return len(r.Query.Owners) == 0 }

type inventoryReply struct {
	Incarnation catalog.Incarnation
	Copies      []CopyInfo
	// NextCursor is empty after the last page.
	NextCursor []byte
}

// CopyInfo describes a stored copy.
type CopyInfo struct {
	Owner catalog.Key
	// Header holds only ID, Extent and Fragment if the stored header is corrupt.
	Header     Header
	StoredSize uint32
	// IsCorrupt means that this or an earlier read of the copy failed verification.
	IsCorrupt bool
}

// IsLive reports whether the copy counts towards redundancy.
func (c *CopyInfo) IsLive() bool { return !c.IsCorrupt && c.Header.TrashedAt == 0 }

// CorruptOwner names a key that has a corrupt copy.
type CorruptOwner struct {
	Partition ring.PartitionID
	Owner     catalog.Key
}

type corruptionReply struct {
	Owners []CorruptOwner
}
