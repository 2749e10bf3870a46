package listing

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:limit arrays:4096 maps:16
//msgp:vartuple shardAddress boundary header update feedRequest feedReply scanRequest scanReply item
//msgp:vartuple createRequest createReply boundaryRequest boundaryReply Usage shardRequest usageReply
//msgp:vartuple compactedState blockReference handoverRequest handoverReply repairRequest repairReply shardList absorbRequest absorbReply
//msgp:vartuple rebuiltRequest rebuiltState

const (
	writerRoles = rpc.RoleNode | rpc.RoleDaemon
	readerRoles = writerRoles | rpc.RoleGateway
	usageRoles  = readerRoles | rpc.OperatorRoles
	// maxListLength is the array limit of the decoders in this file.
	maxListLength = 4096
	// maxBatchBytes is the size at which a batch of entries is closed.
	maxBatchBytes = 2 << 20
)

var (
	feedMethod           = rpc.NewMethod[feedRequest, feedReply](rpc.ListingMethods, "listing.feed", writerRoles)
	scanMethod           = rpc.NewMethod[scanRequest, scanReply](rpc.ListingMethods+1, "listing.scan", readerRoles)
	usageMethod          = rpc.NewMethod[shardRequest, usageReply](rpc.ListingMethods+2, "listing.usage", usageRoles)
	createMethod         = rpc.NewMethod[createRequest, createReply](rpc.ListingMethods+3, "listing.create", writerRoles)
	putBoundaryMethod    = rpc.NewMethod[boundaryRequest, rpc.Empty](rpc.ListingMethods+4, "listing.put_boundary", writerRoles)
	getBoundariesMethod  = rpc.NewMethod[boundaryRequest, boundaryReply](rpc.ListingMethods+5, "listing.get_boundaries", usageRoles)
	dropMethod           = rpc.NewMethod[shardRequest, rpc.Empty](rpc.ListingMethods+6, "listing.drop", writerRoles)
	handoverMethod       = rpc.NewMethod[handoverRequest, handoverReply](rpc.ListingMethods+7, "listing.handover", rpc.RoleNode)
	repairMethod         = rpc.NewMethod[repairRequest, repairReply](rpc.ListingMethods+8, "listing.repair", writerRoles)
	listShardsMethod     = rpc.NewMethod[shardRequest, shardList](rpc.ListingMethods+9, "listing.list_shards", writerRoles)
	removeBoundaryMethod = rpc.NewMethod[boundaryRequest, rpc.Empty](rpc.ListingMethods+10, "listing.remove_boundary", writerRoles)
	absorbMethod         = rpc.NewMethod[absorbRequest, absorbReply](rpc.ListingMethods+11, "listing.absorb", rpc.RoleNode)

	refreshMethod      = rpc.NewMethod[scanRequest, scanReply](rpc.ListingMethods+12, "listing.refresh", readerRoles)
	checkRebuiltMethod = rpc.NewMethod[rebuiltRequest, rpc.Empty](rpc.ListingMethods+13, "listing.check_rebuilt", readerRoles)
	markRebuiltMethod  = rpc.NewMethod[rebuiltRequest, rpc.Empty](rpc.ListingMethods+14, "listing.mark_rebuilt", writerRoles)
	// relayHandoverMethod makes its receiver call handoverMethod at the device of the request's route.
	relayHandoverMethod = rpc.NewMethod[handoverRequest, handoverReply](rpc.ListingMethods+15, "listing.relay_handover", rpc.RoleNode)
	// The request of flushMethod has only a route.
	commitMethod = rpc.NewMethod[shardRequest, rpc.Empty](rpc.ListingMethods+16, "listing.commit", rpc.RoleNode)
	flushMethod  = rpc.NewMethod[shardRequest, rpc.Empty](rpc.ListingMethods+17, "listing.flush", rpc.RoleNode)
)

// shardAddress addresses a request to the coordinator of one shard.
type shardAddress struct {
	Route  catalog.Route
	Bucket catalog.BucketID
	Shard  uint64
}

// boundary states that the range of Shard starts at Name. It stays true until Shard is dropped.
type boundary struct {
	Name  string
	Shard uint64
}

// header is the durable description of a shard, which owns the names in [Lower, Next.Name).
type header struct {
	Lower string
	// Next is the following shard. For the last shard its Name is table.EndOfNames.
	Next boundary
	// Target is the unpublished shard that a split is filling, or zero.
	Target boundary
	// IsTargetAbandoned means that Target will never be published, and that its records are garbage.
	IsTargetAbandoned bool
	// IsNextUnmapped means that the boundary Next may be missing from the shard map.
	IsNextUnmapped bool
	// WasLeftFull means that the last split kept most entries here. The next one is at the median.
	WasLeftFull bool
	Compacted   compactedState
	// Compactor is the last ballot that has started a compaction.
	Compactor version.Ballot
	// IsRetired means that the shard is empty and will never accept an update again. IsRetiring precedes it.
	IsRetiring, IsRetired bool
	// Absorbed is a retired former successor whose boundary and records may remain, or zero.
	Absorbed boundary
}

// compactedState is the result of the last compaction of a shard.
type compactedState struct {
	// LogStart is the stamp of the directory, and the lowest stamp of a log record that the blocks lack.
	LogStart version.Version
	// MinObserved is above every observation that preceded the commit of a dropped tombstone.
	MinObserved version.Version
	// The directory is in every second slot from DirectorySlot, which alternates between 0 and 1.
	DirectorySlot, DirectoryRecordCount int
	// End is above header.Next.Name while the blocks or the log may hold names that a split has moved.
	End string
}

// blockReference is the element of a directory for one block. A block holds no tombstone.
type blockReference struct {
	First string
	Slot  int
	Stamp version.Version
	// Views has the bit of every view that shows an entry.
	Views                 uint8
	EntryCount, ByteCount int
	Usage                 Usage
	// Prefixes is the result of table.SummarizePrefixes.
	Prefixes []string
}

// update is the state of one name at one version of its source record.
type update struct {
	Name string
	// Value is an encoded entry.
	Value []byte `msg:",zerocopy,limit=1048576"`
	// Observed is a version that the receiving shard reported before the source was read, or zero.
	Observed version.Version
	// Proposed, unless it is zero, makes the update a hint of that source version. A hint has no Value, and needs no Observed.
	Proposed version.Version
}

// feedRequest without Updates asks only for the commit progress.
type feedRequest struct {
	Address shardAddress
	Updates []update
	// IsSplitCopy marks a request to the target of a split. Its reply waits until the updates are durable.
	IsSplitCopy bool
	// AwaitsCommit delays the reply until the next regular commit, which saves the request for its progress.
	AwaitsCommit bool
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
	// HoldsHints is false if the shard has ignored the hints of the request.
	HoldsHints bool
	// IsFull asks the node to refuse the writes that would add or overwrite a name of the shard.
	IsFull bool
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
	// These fields are the sums of those of object.HiddenUsage.
	NoncurrentCount, NoncurrentByteCount, UploadCount, PartByteCount int64
	// ColdClassByteCount is the share of ByteCount and NoncurrentByteCount that has a cold storage class.
	ColdClassByteCount int64
	// ColdClassCount is about the number of those versions. The blocks that an earlier release has written lack it.
	ColdClassCount int64
}

// Add adds other to u if sign is 1, and subtracts it if sign is -1.
func (u *Usage) Add(other Usage, sign int64) {
	u.ObjectCount += sign * other.ObjectCount
	u.ByteCount += sign * other.ByteCount
	u.NoncurrentCount += sign * other.NoncurrentCount
	u.NoncurrentByteCount += sign * other.NoncurrentByteCount
	u.UploadCount += sign * other.UploadCount
	u.PartByteCount += sign * other.PartByteCount
	u.ColdClassByteCount += sign * other.ColdClassByteCount
	u.ColdClassCount += sign * other.ColdClassCount
}

type shardRequest struct{ Address shardAddress }

type usageReply struct {
	Usage Usage
	Next  boundary
}

// createRequest stores Header unless the shard has or had one.
type createRequest struct {
	Address shardAddress
	Header  header
	// Observed is that of an earlier reply, or zero. It keeps a delayed request from creating a dropped shard again.
	Observed version.Version
}

type createReply struct {
	Observed  version.Version
	HasHeader bool
}

// repairRequest holds the header for a shard that has lost its own.
type repairRequest struct {
	Address shardAddress
	Header  header
}

// boundaryRequest adds or removes Boundary in the shard map, or reads the boundaries above Boundary.Name.
type boundaryRequest struct {
	Address  shardAddress
	Boundary boundary
}

// boundaryReply has maxListLength boundaries unless it is the last page.
type boundaryReply struct{ Boundaries []boundary }

// handoverRequest asks for the uncommitted updates, from Offset on, of a session below Ballot.
type handoverRequest struct {
	Address shardAddress
	Ballot  version.Ballot
	Offset  int
}

// handoverReply has no Updates after the last page.
type handoverReply struct {
	Updates []update
	// FormerPrimaries is unused. It keeps the position of any later field.
	FormerPrimaries []ring.DeviceID
}

// shardList has maxListLength IDs unless it is the last page.
type shardList struct{ Shards []uint64 }

type repairReply struct {
	Header     header
	WasMissing bool
}

// absorbRequest has the predecessor of Successor extend its range to Next. Without IsRetired it changes nothing.
type absorbRequest struct {
	Address         shardAddress
	Successor, Next boundary
	IsRetired       bool
}

// absorbReply describes the shard after the request.
type absorbReply struct {
	Next      boundary
	IsSettled bool
}

// rebuiltState states that a complete rebuild of the index began after the rebuild order of Epoch.
type rebuiltState struct{ Epoch ring.Epoch }

// rebuiltRequest checks or raises the rebuiltState of a root shard.
type rebuiltRequest struct {
	Address shardAddress
	Epoch   ring.Epoch
}
