package blob

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple putRequest putReply readRequest readReply cancelRequest Name Query inventoryRequest InventoryPage CopyInfo CorruptOwner corruptionReply
//msgp:replace Format with:uint8
//msgp:limit arrays:4096 maps:16

const (
	writerRoles = rpc.RoleNode | rpc.RoleGateway | rpc.RoleDaemon
	readerRoles = writerRoles | rpc.RoleAdmin

	// MaxQueryLength is the limit of Query.Blobs.
	MaxQueryLength      = 1024
	maxSmallQueryLength = 128
	// putCopiesConcurrency bounds the pages of repair in the commit queue of a device, behind which its votes wait.
	putCopiesConcurrency = 16
	// inventoryConcurrency bounds the inventories that share the processors with the committer of a device.
	inventoryConcurrency = 16
)

var (
	putMethod        = newPutMethod(rpc.BlobMethods+1, "blob.put")
	readMethod       = rpc.NewMethod[readRequest, readReply](rpc.BlobMethods+2, "blob.read", readerRoles)
	inventoryMethod  = rpc.NewMethod[inventoryRequest, InventoryPage](rpc.BlobMethods+3, "blob.inventory", readerRoles).WithMaxConcurrency(inventoryConcurrency)
	corruptionMethod = rpc.NewMethod[rpc.Empty, corruptionReply](rpc.BlobMethods+4, "blob.list_corruption", readerRoles)
	cancelMethod     = rpc.NewMethod[cancelRequest, rpc.Empty](rpc.BlobMethods+16, "blob.cancel_read", readerRoles)
)

// putRequest carries a whole copy in its stored form, which the plain copy of a small cold blob may follow.
type putRequest struct {
	Route  catalog.Route
	Owner  catalog.Key
	Header Header
	// FollowingBytes is the space that the later extents of the upload are expected to take on the device.
	FollowingBytes uint64
	// IsBackground selects storage.PriorityMaintenance on a node with clients.
	IsBackground bool
	// UsesReserve asks a full device for a part of its reserve. It counts only from a node.
	UsesReserve bool
	rpc.Payload `msg:"-"`
}

// IsBulk implements rpc.BulkCarrier.
func (r *putRequest) IsBulk() bool {
	return len(r.Data) > r.Header.Format.storedBlockSize() && r.Header.ContentSize() > maxPlainCopySize
}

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
	// IsUnlisted states that the caller knows that Route.Device is on neither list.
	IsUnlisted bool
	// Format is that of the blob. With WithHeader, the caller does not know it.
	Format Format
	// Priority is a storage.Priority. Earlier releases ignore it and ReadID.
	Priority uint8
	// ReadID names the read in a cancelRequest of the same caller.
	ReadID uint32
	// IsSequential means that the caller, or a parallel request of its client, will probably read the adjacent extents too.
	IsSequential bool
}

// cancelRequest withdraws the reads of its caller with ReadID that still wait for the disk.
type cancelRequest struct {
	Device ring.DeviceID
	ReadID uint32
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

// Name identifies a blob in its partition.
type Name struct {
	Owner catalog.Key
	ID    ID
}

// Query selects copies of one partition.
type Query struct {
	// Blobs is ordered by owner, then by ID. If it is empty, Lower and Upper apply.
	Blobs []Name
	// Lower and Upper bound the owner to [Lower, Upper). An empty Upper is the end of the partition.
	// The bound that follows an owner is its PrefixEnd.
	Lower, Upper catalog.Key
	// Verify makes the device read each copy and check it against the digest from its upload.
	Verify bool
	// UnverifiedFragments is the bit set of the fragments that Verify omits.
	UnverifiedFragments uint16
	// WithSpace asks for InventoryPage.UsedBytes and FreeBytes.
	WithSpace bool
}

type inventoryRequest struct {
	Route catalog.Route
	Query Query
	// Cursor is the storage key, without the partition, at which the page starts.
	Cursor []byte
	// IsUnlisted states that the caller knows that Route.Device is on neither list.
	IsUnlisted bool
	// IsBackground is putRequest.IsBackground for Query.Verify.
	IsBackground bool
}

// IsBulk implements rpc.BulkCarrier.
func (r *inventoryRequest) IsBulk() bool {
	return len(r.Query.Blobs) == 0 || len(r.Query.Blobs) > maxSmallQueryLength
}

// InventoryPage is a part of one device's answer to a Query, in the order of storage keys.
type InventoryPage struct {
	Incarnation catalog.Incarnation
	Copies      []CopyInfo
	// NextCursor is empty after the last page.
	NextCursor []byte
	// SurplusRemovalCount is the number of surplus blobs of the partition that this incarnation had trashed before it read Copies.
	// Earlier releases neither send nor read it.
	SurplusRemovalCount uint64
	// UsedBytes and FreeBytes are those of storage.Status, for Query.WithSpace.
	UsedBytes, FreeBytes uint64
	// verificationCost is the CPU time of Query.Verify. Only the server has it.
	verificationCost time.Duration `msg:"-"`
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
	// Sequence changes whenever the device quarantines a copy of Owner, and rarely otherwise.
	Sequence int64
}

type corruptionReply struct {
	Owners []CorruptOwner
}
