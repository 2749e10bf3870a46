package register

import (
	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple header versionSpan deviceIncarnation progress statusReply prepareRequest proposal acceptRequest
//msgp:vartuple scanRequest changesRequest change changesReply
//msgp:vartuple copyRequest checkpointRequest stageRequest switchRequest observeRequest observeReply partitionBallot
//msgp:vartuple updateRequest updateReply resolveRequest resolveReply fenceRequest fenceReply rewriteRequest
//msgp:vartuple sealRequest listChangesRequest ConfirmedRange Work workReply ChangePage bucketRequest bucketReply devicePartitions
//msgp:vartuple settlementRequest predecessorRequest predecessorReply undecidedReply

const (
	clientRoles      = rpc.RoleNode | rpc.RoleGateway
	readerRoles      = clientRoles | rpc.RoleDaemon | rpc.RoleAdmin
	maintenanceRoles = rpc.RoleNode | rpc.RoleDaemon

	// bulkEntryCount is the number of records from which a message uses the bulk connection.
	bulkEntryCount = 64
	// scanConcurrency bounds the scans that share the processors with the committer of a device.
	scanConcurrency = 8
)

// Methods of an acceptor.
var (
	statusMethod = rpc.NewMethod[header, statusReply](rpc.RegisterMethods, "register.status", rpc.RoleNode|rpc.OperatorRoles).
			AsLocalOnly()
	prepareMethod  = rpc.NewMethod[prepareRequest, statusReply](rpc.RegisterMethods+1, "register.prepare", rpc.RoleNode).AsLocalOnly()
	acceptMethod   = newAcceptMethod(rpc.RegisterMethods+2, "register.accept")
	probeMethod    = newProbeMethod(rpc.RegisterMethods+3, "register.probe").WithDiskAccess(loadsignal.DiskRead)
	fetchMethod    = newProbeMethod(rpc.RegisterMethods+4, "register.fetch").AsLocalOnly()
	scanMethod     = rpc.NewMethod[scanRequest, readReply](rpc.RegisterMethods+5, "register.scan", readerRoles).WithMaxConcurrency(scanConcurrency)
	changesMethod  = rpc.NewMethod[changesRequest, changesReply](rpc.RegisterMethods+6, "register.changes", rpc.RoleNode).AsLocalOnly()
	copyMethod     = rpc.NewMethod[copyRequest, rpc.Empty](rpc.RegisterMethods+7, "register.copy", rpc.RoleNode).AsLocalOnly()
	sealMethod     = rpc.NewMethod[sealRequest, statusReply](rpc.RegisterMethods+8, "register.seal", rpc.RoleNode).AsLocalOnly()
	commitMethod   = rpc.NewMethod[checkpointRequest, rpc.Empty](rpc.RegisterMethods+9, "register.commit", rpc.RoleNode).AsLocalOnly()
	stageMethod    = rpc.NewMethod[stageRequest, rpc.Empty](rpc.RegisterMethods+10, "register.stage", rpc.RoleNode).AsLocalOnly()
	switchMethod   = rpc.NewMethod[switchRequest, rpc.Empty](rpc.RegisterMethods+11, "register.switch", rpc.RoleNode).AsLocalOnly()
	activateMethod = rpc.NewMethod[prepareRequest, rpc.Empty](rpc.RegisterMethods+12, "register.activate", rpc.RoleNode).AsLocalOnly()
	repairedMethod = rpc.NewMethod[checkpointRequest, rpc.Empty](rpc.RegisterMethods+13, "register.mark_repaired", rpc.RoleNode).
			AsLocalOnly()
	adoptMethod = rpc.NewMethod[checkpointRequest, rpc.Empty](rpc.RegisterMethods+14, "register.adopt", rpc.RoleNode).AsLocalOnly()
	floorMethod = rpc.NewMethod[checkpointRequest, rpc.Empty](rpc.RegisterMethods+15, "register.raise_floor", rpc.RoleNode).AsLocalOnly()

	storeSettlementMethod = rpc.NewMethod[settlementRequest, rpc.Empty](rpc.RegisterMethods+16, "register.store_settlement", rpc.RoleNode).
				AsLocalOnly()
	predecessorMethod = rpc.NewMethod[predecessorRequest, predecessorReply](rpc.RegisterMethods+17, "register.fetch_predecessor",
		rpc.RoleNode).AsLocalOnly()
)

// Methods of a coordinator.
var (
	observeMethod     = rpc.NewMethod[observeRequest, observeReply](rpc.RegisterMethods+32, "register.observe", readerRoles|rpc.RoleObserver)
	updateMethod      = rpc.NewMethod[updateRequest, updateReply](rpc.RegisterMethods+33, "register.update", clientRoles)
	resolveMethod     = rpc.NewMethod[resolveRequest, resolveReply](rpc.RegisterMethods+34, "register.resolve", readerRoles)
	recoverMethod     = rpc.NewMethod[header, rpc.Empty](rpc.RegisterMethods+35, "register.recover", rpc.RoleNode)
	fenceMethod       = rpc.NewMethod[fenceRequest, fenceReply](rpc.RegisterMethods+36, "register.raise_fence", rpc.RoleNode)
	listChangesMethod = rpc.NewMethod[listChangesRequest, ChangePage](rpc.RegisterMethods+37, "register.list_changes",
		maintenanceRoles|rpc.RoleAdmin)
	checkpointMethod = rpc.NewMethod[sealRequest, rpc.Empty](rpc.RegisterMethods+38, "register.checkpoint", maintenanceRoles)
	moveMethod       = rpc.NewMethod[header, rpc.Empty](rpc.RegisterMethods+39, "register.synchronize_move", maintenanceRoles)
	rewriteMethod    = rpc.NewMethod[rewriteRequest, rpc.Empty](rpc.RegisterMethods+40, "register.rewrite", maintenanceRoles)
	settleMethod     = rpc.NewMethod[header, settlement](rpc.RegisterMethods+41, "register.settle", readerRoles)
)

// Methods of a node.
var (
	workMethod   = rpc.NewMethod[rpc.Empty, workReply](rpc.RegisterMethods+64, "register.list_work", maintenanceRoles)
	bucketMethod = rpc.NewMethod[bucketRequest, bucketReply](rpc.RegisterMethods+65, "register.find_bucket", readerRoles)

	undecidedMethod = rpc.NewMethod[rpc.Empty, undecidedReply](rpc.RegisterMethods+66, "register.list_undecided", rpc.RoleNode|rpc.OperatorRoles)
)

// IsIdempotent reports whether a second delivery of a request of method is harmless.
func IsIdempotent(method *rpc.Descriptor) bool {
	return method.ID != updateMethod.ID && method.ID != updateBatchMethod.ID
}

// header starts every request to an acceptor.
type header struct {
	Route catalog.Route
	// Ballot is zero for a request that neither checks nor raises the promise.
	Ballot version.Ballot
	// Incarnation, if not zero, restricts the request to that incarnation of the device, and lets
	// the device take part although it is recovering.
	Incarnation catalog.Incarnation
}

type deviceIncarnation struct {
	Device      ring.DeviceID
	Incarnation catalog.Incarnation
}

// progress is what a replica has learned from coordinators about the changes above its checkpoint. Each
// fact stays true forever. Without it, a new coordinator does more work.
type progress struct {
	// ChosenThrough holds one version for each of some ballots, in order. Every proposal of that ballot at
	// or below it is chosen.
	ChosenThrough []version.Version
	// FedThrough means that the listing index durably holds every key whose latest chosen record is at or below it.
	FedThrough version.Version
}

// versionSpan holds the versions in (After, Through].
type versionSpan struct{ After, Through version.Version }

type statusReply struct {
	Markers record.Markers
	Promise version.Ballot
	// Highest is at or above every record that the replica has stored above its checkpoint.
	Highest                        version.Version
	Incarnation                    catalog.Incarnation
	Incarnations                   []deviceIncarnation
	IsRecovering, IsIntact, IsFull bool
	Progress                       progress
	// RepairedThrough is the checkpoint that the replica can adopt without an Install, or zero.
	RepairedThrough version.Version
	IsCoordinating  bool
	ObsoleteRanges  []record.VersionRange
	// ActiveIncarnation is the latest one that was activated in the partition on this disk, or 0.
	ActiveIncarnation catalog.Incarnation
	// LostKeys holds each skippedKey with HasLostData of which the replica has no record at or above its version.
	LostKeys []change
	// IsCurrent means that the node has evidence that the disk holds all votes of the replica.
	IsCurrent bool
	// Accepted is replica.accepted.
	Accepted []versionSpan
	// Revision is set in a promise. The node has read it after storing that.
	Revision catalog.Revision
	// IsSlow means that the device should coordinate only if no other primary can.
	IsSlow bool
	// OutageAge is the encodeOutageAge of replica.outageEndedAt.
	OutageAge int64
}

// settlementRequest stores ObsoleteRanges and SkippedKeys or, once a quorum has done that, states that the partition is
// settled through Revision.
type settlementRequest struct {
	Header         header
	ObsoleteRanges []record.VersionRange
	// Revision is unused. It keeps the positions of the later fields.
	Revision    catalog.Revision
	SkippedKeys []record.SkippedKey
}

// prepareRequest also activates a device.
type prepareRequest struct {
	Header       header
	Incarnations []deviceIncarnation
	// RecoveredThrough is set in an activation. It becomes recoveryMark.Through.
	RecoveredThrough version.Version
	// Progress is set in an activation, so that it survives a rolling restart.
	Progress progress
	// Revision is set in the Prepare of a recovery, and contains the incarnations that it announces.
	Revision catalog.Revision
	// ObsoleteRanges is set in an activation, so that they survive the loss of disks.
	ObsoleteRanges []record.VersionRange
	// SkippedKeys is set in an activation.
	SkippedKeys []record.SkippedKey
	// OutageAge is set in an activation, and is the encodeOutageAge of coordinator.outageEndedAt.
	OutageAge int64
}

type proposal struct {
	Key    catalog.Key
	Record *Record
	// Blobs holds the copies that Record.Attached names.
	Blobs []*blob.Copy
	// Predecessor is the version of the chosen record that Record changes, which is zero for an absent key. It is nil
	// for a re-proposal and for the listing index.
	Predecessor *version.Version
	// Checkpoint is that of the replica from which Predecessor was read. Unless it is nil,
	// the voter applies rules.IsOutdated.
	Checkpoint *version.Version
	// PredecessorRecord, from rpc.GateVersion6, is empty or the stored encoding of Predecessor. It saves the voter a lookup.
	PredecessorRecord []byte
}

// predecessorRequest asks for the chosen record that the proposal of version Proposed has replaced.
type predecessorRequest struct {
	Route    catalog.Route
	Proposed version.Version
}

// predecessorReply has a nil Record unless the replica has retained it.
type predecessorReply struct{ Record *Record }

type acceptRequest struct {
	Header    header
	Proposals []proposal
	// Accesses holds the authorizations of the client writes in the proposals.
	Accesses []catalog.Access
	// UsesReserve is set for a proposal that reads or the freeing of space depend on.
	UsesReserve bool
	// ChosenSequence and FedSequence are the progress under Header.Ballot, or 0.
	ChosenSequence, FedSequence uint64
	// SettledRevision is unused. It keeps the positions of the later fields.
	SettledRevision catalog.Revision
	// Spans contains Proposals and no other proposal of the partition that a device has received.
	// The spans of all accepts of a ballot leave no gap.
	Spans []versionSpan
	// Payload, unless it is empty, is the Data of the only blob of the only proposal.
	rpc.Payload `msg:"-"`
}

func (r *acceptRequest) IsBulk() bool { return len(r.Proposals) >= bulkEntryCount }

type scanRequest struct {
	Header       header
	Lower, Upper catalog.Key
	Limit        int
	WithHistory  bool
	// Drain makes the voter reach Route.Revision and finish all earlier accepts before it reads.
	Drain bool
}

func (r *scanRequest) IsBulk() bool { return r.Limit >= bulkEntryCount }

// changesRequest lists the records of a replica whose versions lie in (After, Through].
type changesRequest struct {
	Header         header
	After, Through version.Version
	// OmitsObjects asks for the keys of the listing index. A page may end with one other key.
	OmitsObjects bool
}

type change struct {
	Key     catalog.Key
	Version version.Version
}

type changesReply struct {
	Markers record.Markers
	Changes []change
	HasMore bool
	// SkippedKeys holds those above the After of the request.
	SkippedKeys []record.SkippedKey
}

// copyRequest carries chosen records.
type copyRequest struct {
	Header  header
	Entries []Entry
}

func (r *copyRequest) IsBulk() bool { return len(r.Entries) >= bulkEntryCount }

type checkpointRequest struct {
	Header  header
	Through version.Version
}

// Generation identifies the contents of the blob primaries of a placement. It rises when one of them starts after a
// crash or with an old or empty disk, which voids its earlier receipts. It is never 0.
type Generation uint64

// sealRequest starts a checkpoint.
type sealRequest struct {
	Header  header
	Through version.Version
	// Generation is that of the confirmed changes that were not surveyed, or 0 if all were.
	Generation Generation
}

type listChangesRequest struct {
	Route catalog.Route
	After version.Version
	// Generation, unless it is 0, omits the changes that are confirmed in it.
	Generation Generation
}

// ConfirmedRange states that all changes in (After, Through] that no checkpoint covers are confirmed in Generation.
type ConfirmedRange struct {
	Generation     Generation
	After, Through version.Version
}

// stageRequest carries all records in [Lower, Upper) that a replica complete through Through holds.
// The pages of one Install are adjacent. The first has an empty Lower and the last an empty Upper.
type stageRequest struct {
	Header       header
	InstallID    uint64
	Through      version.Version
	Lower, Upper catalog.Key
	Entries      []Entry
}

func (r *stageRequest) IsBulk() bool { return len(r.Entries) >= bulkEntryCount }

type switchRequest struct {
	Header           header
	InstallID        uint64
	ReclaimedThrough version.Version
	// SkippedKeys holds the keys that the pages have omitted.
	SkippedKeys        []record.SkippedKey
	ReclaimedWrittenAt int64
}

// observeRequest asks a primary for the coordinator, and to take over if there is none.
type observeRequest struct {
	Route catalog.Route
	// Above is a ballot that the answer must exceed.
	Above version.Ballot
	// Suspected holds the primaries that the caller cannot reach. If one of them coordinates, the receiver takes over.
	Suspected ring.List
	// IsRelayed means that a primary asks the presumed coordinator, which must not take over.
	IsRelayed bool
	// NeedsSpace asks for a coordinator that can store new data on its own device and on a quorum.
	NeedsSpace bool
	// NeedsCheckpoint means that the caller holds records that no checkpoint covers.
	NeedsCheckpoint bool
	// WithBallots asks for observeReply.Ballots.
	WithBallots bool
	// HasOverdueWrite makes the receiver check whether its disk has stalled.
	HasOverdueWrite bool
}

type partitionBallot struct {
	Partition ring.PartitionID
	Ballot    version.Ballot
}

type observeReply struct {
	// Observed is below every version that its ballot has yet to assign.
	Observed version.Version
	// Ballots holds every ballot of the coordinator's device.
	Ballots []partitionBallot
	// Clock is that of the coordinator.
	Clock clockReading
}

type updateRequest struct {
	Route  catalog.Route
	Key    catalog.Key
	Access catalog.Access
	ID     blob.ID
	// Observed names the only ballot under which this attempt may run.
	Observed version.Version
	// RetryBound is the Observed of the first attempt whose outcome is unknown, or zero.
	RetryBound version.Version
	// Deadline is the reference time, in Unix milliseconds, after which the write must not start.
	Deadline int64
	Command  []byte `msg:",zerocopy"`
	// Origin is that of the blob that the command introduces, or nil.
	Origin *blob.Origin
	// Inline has no Data. That is the Payload.
	Inline   *blob.Copy
	Receipts []blob.Receipts
	// Acknowledged holds applied writes, to any key, that the caller will never send again.
	Acknowledged []blob.ID
	// BucketRevision is the latest change of the bucket that the caller knows. Voters check only the
	// caller's revision, so the coordinator must not apply Command under an older configuration.
	BucketRevision catalog.Revision
	// Timing is nil without a Change.Request.
	Timing      *requestTiming
	rpc.Payload `msg:"-"`
}

// updateStatus is a definite outcome: it also settles all earlier attempts of the write.
type updateStatus uint8

const (
	statusEvaluated updateStatus = iota
	statusBlobFenced
	statusMissingCopies
	// statusHistoryTruncated is not definite: the record no longer shows whether an earlier attempt applied.
	statusHistoryTruncated
	// statusUnlisted is not definite: the command was evaluated, but a listing may not show its record.
	statusUnlisted
	// statusOvertaken means that the key has a write that arrived over MaxReordering later.
	statusOvertaken
)

type updateReply struct {
	Status   updateStatus
	Result   []byte `msg:",zerocopy"`
	Sequence uint64
	// NeedsAcknowledgment means that the write is applied, and that its record has a long history.
	NeedsAcknowledgment bool
	// Clock is the time at which the coordinator received a request with a Timing.
	Clock clockReading
}

// resolveRequest asks for a chosen record of each key at or above the given version.
type resolveRequest struct {
	Route       catalog.Route
	Access      catalog.Access
	Changes     []change
	WithHistory bool
	// WithBlob asks for the local copy of the State.ProbeBlob of the first key.
	WithBlob      bool
	WithUndecided bool
}

type resolveReply struct {
	Records []*Record
	Copy    probedCopy
	// UndecidedKeys, after resolveRequest.WithUndecided, replaces an error with the keys that have caused it. There are no Records then.
	UndecidedKeys []catalog.Key
}

// PayloadField implements rpc.PayloadCarrier.
func (r *resolveReply) PayloadField() *rpc.Payload { return &r.Copy.Payload }

func (r *resolveRequest) IsBulk() bool { return len(r.Changes) >= bulkEntryCount }

type fenceRequest struct {
	Route  catalog.Route
	Key    catalog.Key
	Origin blob.Origin
}

type fenceReply struct{ WasAlreadyRaised bool }

type rewriteRequest struct {
	Route catalog.Route
	Keys  []catalog.Key
}

// Work is a partition that needs a checkpoint or, if it is joint, the completion of its move.
type Work struct {
	Partition ring.PartitionID
	IsJoint   bool
	// Latest changes with every write to a partition that is not joint.
	Latest version.Version
	// CanCheckpoint means that every primary is reachable. While silent handoffs prevent the commit, it holds once per checkpoint interval.
	CanCheckpoint bool
	// IsUrgent means that the partition has too many changes to wait for the checkpoint interval.
	IsUrgent bool
	// IsSparse means that the requests of a checkpoint cost more than its changes do.
	IsSparse bool
	// CanDefer means that nothing waits for the checkpoint, so that it may collect changes for Settings.GetCheckpointDeferral.
	CanDefer  bool
	Confirmed ConfirmedRange
}

type workReply struct {
	Work []Work
	// Recovering is the result of Client.ListRecovering. It only affects the order of scans, and an earlier release skips it.
	Recovering []ring.PartitionID `msg:",omitempty"`
}

// undecidedReply holds at most MaxBatchSize keys.
type undecidedReply struct{ Keys []catalog.Key }

// ChangePage holds keys that have changed since the last checkpoint, in the order of their versions.
type ChangePage struct {
	Keys []catalog.Key
	// Through is the version up to which this and the earlier pages list every key whose latest
	// record is above the checkpoint. It is the cursor of the next page.
	Through version.Version
	// HasMore is false if Through was current at the time of the call.
	HasMore bool
}

type bucketRequest struct {
	Bucket   catalog.BucketID
	Revision catalog.Revision
}

type bucketReply struct {
	// Revision is that of the node's Map after it has read.
	Revision catalog.Revision
	Devices  []devicePartitions
}

// devicePartitions lists, in order, the partitions in which a device is recovering or holds a live
// record of a bucket.
type devicePartitions struct {
	Device     ring.DeviceID
	Partitions []ring.PartitionID
}
