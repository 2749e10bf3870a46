package listing

import (
	"ringstore/internal/catalog"
	"ringstore/internal/rpc"
	"ringstore/internal/version"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:limit arrays:4096 maps:16
//msgp:vartuple shardAddress boundary header update feedRequest feedReply scanRequest scanReply item
//msgp:vartuple createRequest createReply boundaryRequest boundaryReply Usage shardRequest usageReply

const (
	writerRoles = rpc.RoleNode | rpc.RoleDaemon
	readerRoles = writerRoles | rpc.RoleGateway
	// maxListLength is the array limit of the decoders in this file.
	maxListLength = 4096
	// maxBatchBytes is the size at which a batch of entries is closed.
	maxBatchBytes = 2 << 20
)

var (
	feedMethod          = rpc.NewMethod[feedRequest, feedReply](rpc.ListingMethods, "listing.feed", writerRoles)
	scanMethod          = rpc.NewMethod[scanRequest, scanReply](rpc.ListingMethods+1, "listing.scan", readerRoles)
	usageMethod         = rpc.NewMethod[shardRequest, usageReply](rpc.ListingMethods+2, "listing.usage", readerRoles)
	createMethod        = rpc.NewMethod[createRequest, createReply](rpc.ListingMethods+3, "listing.create", writerRoles)
	putBoundaryMethod   = rpc.NewMethod[boundaryRequest, rpc.Empty](rpc.ListingMethods+4, "listing.put_boundary", rpc.RoleNode)
	getBoundariesMethod = rpc.NewMethod[boundaryRequest, boundaryReply](rpc.ListingMethods+5, "listing.get_boundaries", readerRoles)
	dropMethod          = rpc.NewMethod[shardRequest, rpc.Empty](rpc.ListingMethods+6, "listing.drop", rpc.RoleNode)
)

// shardAddress addresses a request to the coordinator of one shard.
type shardAddress struct {
	Route  catalog.Route
	Bucket catalog.BucketID
	Shard  uint64
}

// boundary states that the range of Shard starts at Name. Shards never merge, so it stays true.
type boundary struct {
	Name  string
	Shard uint64
}

// header is the durable description of a shard, which owns the names in [Lower, Next.Name).
type header struct {
	Lower string
	// Next is the following shard. For the last shard its Name is endOfNames.
	Next boundary
	// Target is the unpublished shard that a split is filling, or zero.
	Target boundary
	// IsTargetAbandoned means that Target will never be published, and that its records are garbage.
	IsTargetAbandoned bool
	// HasLeftovers means that Next was split off, and that its boundary may be missing from the
	// shard map and its entries may remain in this shard.
	HasLeftovers bool
	// WasLeftFull means that the last split kept most entries here. The next one is at the median.
	WasLeftFull bool
}

// update is the state of one name at one version of its source record.
type update struct {
	Name string
	// Value is an encoded entry.
	Value []byte `msg:",zerocopy,limit=1048576"`
	// Observed is a version that the receiving shard reported before the source was read, or zero.
	Observed version.Version
}

// feedRequest without Updates asks only for the commit progress.
type feedRequest struct {
	Address shardAddress
	Updates []update
	// IsSplitCopy marks a request to the target of a split. Its reply waits until the updates are durable.
	IsSplitCopy bool
}

// feedReply acknowledges the updates that are below Next.Name and have Observed >= MinObserved,
// unless Observed is zero. The shard ignored the others.
type feedReply struct {
	Next                  boundary
	MinObserved, Observed version.Version
	// The acknowledged updates are durable once a reply with the same Session has a
	// CommittedGeneration of at least this Generation. Another Session may have lost them.
	Session, Generation, CommittedGeneration uint64
	// IsCongested asks the Feeder to withhold the updates for which no client waits.
	IsCongested bool
}

// scanRequest asks for at most Limit items of one view from the name From on.
type scanRequest struct {
	Address                 shardAddress
	Access                  catalog.Access
	View                    uint8
	Prefix, Delimiter, From string
	Limit                   int
}

// item is a name with its encoded entry or, if Value is empty, a common prefix.
type item struct {
	Name  string
	Value []byte `msg:",zerocopy,limit=1048576"`
}

type scanReply struct {
	Items []item
	// Resume is the lowest name that Items does not account for.
	Resume string
	Next   boundary
}

// Usage is the size of a bucket according to its index.
type Usage struct {
	// ObjectCount counts the keys whose current version is not a delete marker.
	ObjectCount int64
	// ByteCount is the size of their current versions.
	ByteCount int64
	// The remaining fields are the sums of those of object.HiddenUsage.
	NoncurrentCount, NoncurrentByteCount, UploadCount, PartByteCount int64
}

// Add adds other to u if sign is 1, and subtracts it if sign is -1.
func (u *Usage) Add(other Usage, sign int64) {
	u.ObjectCount += sign * other.ObjectCount
	u.ByteCount += sign * other.ByteCount
	u.NoncurrentCount += sign * other.NoncurrentCount
	u.NoncurrentByteCount += sign * other.NoncurrentByteCount
	u.UploadCount += sign * other.UploadCount
	u.PartByteCount += sign * other.PartByteCount
}

type shardRequest struct{ Address shardAddress }

type usageReply struct {
	Usage Usage
	Next  boundary
}

// createRequest stores Header unless the shard has one.
type createRequest struct {
	Address shardAddress
	Header  header
}

type createReply struct{ Observed version.Version }

// boundaryRequest stores Boundary in the shard map, or reads the boundaries above Boundary.Name.
type boundaryRequest struct {
	Address  shardAddress
	Boundary boundary
}

// boundaryReply has maxListLength boundaries unless it is the last page.
type boundaryReply struct{ Boundaries []boundary }
