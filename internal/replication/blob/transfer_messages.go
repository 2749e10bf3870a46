package blob

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file transfer_messages.go -io=false -tests=false -unexported
//msgp:vartuple copyName readCopiesRequest readCopiesReply ownedHeader putCopiesRequest
//msgp:limit arrays:1024 maps:16

// The limits of the copies in one request.
const (
	maxTransferCount = 1024
	maxTransferSize  = 16 << 20
)

// Repair moves whole copies of one partition with these methods.
var (
	readCopiesMethod = rpc.NewMethod[readCopiesRequest, readCopiesReply](rpc.BlobMethods+5, "blob.read_copies", writerRoles).AsLocalOnly()
	putCopiesMethod  = rpc.NewMethod[putCopiesRequest, putReply](rpc.BlobMethods+6, "blob.put_copies", writerRoles).
				WithMaxConcurrency(putCopiesConcurrency)
)

type copyName struct {
	Owner      catalog.Key
	Blob       ID
	Extent     uint32
	Fragment   uint8
	StoredSize uint32
	// PlainCopySize, unless it is 0, also requests the plain copy if the device stores one.
	PlainCopySize uint32
}

type readCopiesRequest struct {
	Route  catalog.Route
	Copies []copyName
	// IsUnlisted states that the caller knows that Route.Device is on neither list.
	IsUnlisted bool
	// IsUrgent states that some copy belongs to an extent without a margin.
	IsUrgent bool
}

// IsBulk implements rpc.BulkCarrier.
func (*readCopiesRequest) IsBulk() bool { return true }

// readCopiesReply carries the stored forms of the copies that were read, in the order of the request.
type readCopiesReply struct {
	// IsRead has one element for each of the first copies. A slow device omits the others.
	IsRead []bool
	// PlainCopyIndexes lists, in ascending order, the copies that a plain copy follows.
	PlainCopyIndexes []uint16
	rpc.Payload      `msg:"-"`
}

type ownedHeader struct {
	Owner  catalog.Key
	Header Header
	// HasPlainCopy means that the plain copy follows the stored form.
	HasPlainCopy bool
}

// putCopiesRequest carries the stored forms of Copies, in their order. The device stores all or none.
type putCopiesRequest struct {
	Route       catalog.Route
	Copies      []ownedHeader
	IsUrgent    bool
	rpc.Payload `msg:"-"`
}

// IsBulk implements rpc.BulkCarrier.
func (*putCopiesRequest) IsBulk() bool { return true }
