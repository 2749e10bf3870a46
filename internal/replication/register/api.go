package register

import (
	"errors"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// Machine defines the meaning of commands. Apply is a pure function that runs at the coordinator.
type Machine interface {
	// Apply returns an error if the command is malformed or the caller may not issue it.
	Apply(input Input) (Outcome, error)
}

// Input is a command and the state that it applies to.
type Input struct {
	Key     catalog.Key
	Command []byte
	// Current is the latest state. An absent key is a tombstone without a Value.
	Current State
	// WrittenAt is the Record.WrittenAt of Current.
	WrittenAt int64
	// Version lies between the versions of the current and the next record. Several commands may share one.
	Version version.Version
	// Map is at least as new as the revision under which the command was authorized.
	Map *catalog.Map
	// ClusterTime was read before Map, which so has all time gaps below it.
	ClusterTime, ReferenceTime time.Time
	// Caller is the role of the process that issued the command.
	Caller rpc.Role
}

// Outcome is the effect of a command.
type Outcome struct {
	// Next is nil if the command changes nothing, for example after a failed precondition.
	Next *State
	// Result is returned to the caller. If Next is set it is also stored, so it should be short.
	Result []byte
	// Retired holds at least the inline blobs that Current references and Next does not. It keeps
	// them out of a shared proposal, whose re-proposal would otherwise need a collected blob.
	// The ID of a multipart upload stands for all of its parts.
	Retired []blob.ID
	// RetiresUnlisted means that the command may also retire blobs or part records that Retired lacks.
	RetiresUnlisted bool
	// FreesSpace lets the command enlarge the record on a full device, because it leads to the removal of blobs.
	FreesSpace bool
	// NeedsIndexSpace means that no deletion depends on the command, so Feed.IsShardFull refuses it for an existing key too.
	NeedsIndexSpace bool
	// KeepsHistory means that the effect of the command can reappear after a later overwrite, so it is refused if it is overtaken.
	KeepsHistory bool
	// IsConditional means that the client has made the command depend on Current, so a second primary must confirm that.
	IsConditional bool
}

// Feed receives the changes of the partitions that a node coordinates. No method but WaitUntilFed blocks.
type Feed interface {
	// AnnounceProposal reports a proposal of client writes that has just begun. If it is chosen, PublishRecord follows.
	AnnounceProposal(key catalog.Key, proposed version.Version)
	// PublishRecord reports a chosen record that was the latest of its key at some time after the
	// local time since. Clients are answered when the Feed calls done, which it does within a bound.
	// isOverloaded means that the index lacks the record although it has not failed. done is nil if no client waits.
	PublishRecord(partition ring.PartitionID, entry Entry, since time.Time, done func(isOverloaded bool))
	// PublishKeys reports keys whose latest change may never have been fed. The Feed reads them.
	PublishKeys(partition ring.PartitionID, keys []catalog.Key)
	// WaitUntilFed reports whether all that was published for partition before the call became
	// durable in the index, or was dropped, before deadline. A checkpoint requires it. hasDropped
	// means that the coordinator must publish all changes again.
	WaitUntilFed(partition ring.PartitionID, deadline time.Time) (isFed, hasDropped bool)
	// HasDropped reports whether the next WaitUntilFed for partition would return hasDropped.
	HasDropped(partition ring.PartitionID) bool
	// IsBacklogged reports whether client writes must be refused until the Feed catches up.
	IsBacklogged() bool
	// IsShardOverloaded reports whether client writes to key must be refused until its part of the index catches up.
	IsShardOverloaded(key catalog.Key) bool
	// IsShardFull reports whether client writes that create key or have Outcome.NeedsIndexSpace must be refused until
	// its part of the index has space.
	IsShardFull(key catalog.Key) bool
}

// Authorizer keeps the authorization of a client request current. It is nil for internal work.
type Authorizer interface {
	// Authorize returns the Access of the request under m, or the error that ends the request.
	// It is called again whenever a newer Map arrives.
	Authorize(m *catalog.Map) (catalog.Access, error)
}

// ReadOptions selects what a read returns.
type ReadOptions struct {
	Authorizer Authorizer
	// WithBlob asks for small copies of State.ProbeBlob.
	WithBlob bool
	// KnownBlob, if not zero, is a blob that the caller already has.
	KnownBlob blob.ID
	// WithHistory asks for Record.History.
	WithHistory bool
	// WithUndecided makes ReadBatch and Scan set Entry.IsUndecided, instead of failing, for a key that waits for a silent voter.
	WithUndecided bool
}

// ReadResult is the latest chosen record of a key. Concurrent readers may share its memory.
type ReadResult struct {
	// Record is nil if the key is absent.
	Record *Record
	// Copies holds unverified copies of Record.State.ProbeBlob that arrived with the probes.
	Copies []blob.Copy
	// Buffers own the Data of Copies. The caller holds one reference to each.
	Buffers buffer.List
}

// Write is the identity of one client write, obtained before its blob is uploaded.
type Write struct {
	Key catalog.Key
	// ID is also the ID of the blob that the write introduces.
	ID blob.ID
	// Origin is for the upload of that blob.
	Origin blob.Origin
	// IsUnconfirmed is set for the Abandon of a conditional write that Commit has refused. It then needs a second primary too,
	// because its proposal would replace the record that the refusal has protected.
	IsUnconfirmed bool
}

// Change is the contents of a Write.
type Change struct {
	Command    []byte
	Authorizer Authorizer
	// Upload is the blob that the command introduces, or nil.
	Upload *blob.Upload
	// Referenced holds existing blobs of the key, such as parts, that must meet the write rule.
	Referenced []blob.Ref
	// CheckCanceled, unless it is nil, directly precedes each attempt. Its error ends the write.
	CheckCanceled func() error
	// Request, unless it is nil, protects the write against those that arrived over MaxReordering earlier.
	Request TimedRequest
	// MayUndoWrites refuses the write if its key has one that arrived over MaxReordering after Request.
	MayUndoWrites bool
	// IsOverwrite means that Command has no condition, and replaces the current value without a trace. In place of that refusal, such a
	// write waits for the next one of its kind, and is applied directly before it.
	IsOverwrite bool
	// ReplacesValue means that Command puts or deletes a value. It then also refuses a write with RequestAge.IsUnawaited that arrived just before.
	ReplacesValue bool
}

// TimedRequest is a client request whose arrival is known.
type TimedRequest interface {
	// MeasureAge is called after the whole request has been read. It is safe for concurrent use.
	MeasureAge() RequestAge
	// StartWork begins work that grows with the size of the object, and so is no delay. finishWork, which is called once, subtracts
	// its duration, up to maxDuration, from RequestAge.SinceLastByte. Neither runs concurrently with another use of the request.
	StartWork() (finishWork func(maxDuration time.Duration))
}

// ErrBlobFenced means that the write had no effect because the upload of its blob started below the record's
// fence. A buffered blob can be uploaded again under a new Write.
var ErrBlobFenced = errors.New("the upload of the blob started below the fence of its record")

// ErrMissingCopies means that the write had no effect because one of its blobs no longer meets the write rule.
// A buffered blob can be uploaded again under a new Write.
var ErrMissingCopies = errors.New("a blob of the write has lost copies")

// Records is the client side of the protocol. Client implements it.
//
// An error with rpc.CodeUnavailable from Commit is an unknown outcome: the write has happened whole
// or not at all. After any other error the write never takes effect.
type Records interface {
	// Read is linearizable.
	Read(key catalog.Key, options ReadOptions) (ReadResult, error)
	// ReadBatch returns the latest chosen record of each of at most MaxBatchSize keys of partition.
	ReadBatch(partition ring.PartitionID, keys []catalog.Key, options ReadOptions) ([]Entry, error)
	// Scan returns the latest chosen records, tombstones included, of at most limit keys in
	// [lower, upper). An empty upper is the end of the partition. next is the lower bound of the
	// following page, or empty after the last. A page may be empty.
	Scan(partition ring.PartitionID, lower, upper catalog.Key, limit int, options ReadOptions) (entries []Entry, next catalog.Key, err error)
	// Begin returns a new Write. For class blob.Buffered it usually needs no request.
	Begin(key catalog.Key, class blob.Class) (Write, error)
	// CheckUploadSpace refuses an upload for key that could be neither committed nor abandoned. It usually needs no request.
	CheckUploadSpace(key catalog.Key) error
	// Commit applies change exactly once, and returns Outcome.Result.
	Commit(write Write, change Change) ([]byte, error)
	// CommitBatch is Commit for at most MaxBatchedWrites writes of one bucket and one partition, which share their rounds.
	// Each has its own outcome. Those of one key are evaluated in their order, except for retries.
	CommitBatch(writes []BatchedWrite)
	// Abandon has the blob of write collected. It is for a write that is known never to take effect. It never
	// blocks, and after a failure the blob is an orphan.
	Abandon(write Write)
}

// MaxBatchSize is the limit of keys in one request.
const MaxBatchSize = 1024

// Coordinator is a partition that the local node coordinates under one ballot. Its methods fail with
// rpc.CodeNotLeader once the ballot has ended.
type Coordinator interface {
	// Observe returns a version below all that this or any later ballot will assign. It never blocks.
	Observe() version.Version
	// IsCurrent reports whether the ballot is not known to have ended. It never blocks.
	IsCurrent() bool
	// Modify updates at most MaxBatchSize distinct keys with one round of proposals, each key on
	// its own. modify receives the latest chosen record of keys[index], where an absent key is a
	// tombstone with the zero Version and inherited History bounds, and returns the next state or
	// nil. On success every result is chosen and the ballot is confirmed, also without keys.
	// mayUseReserve lets new records use the reserve of a full device, as all other changes do.
	Modify(keys []catalog.Key, mayUseReserve bool, deadline time.Time, modify func(index int, current *Record) *State) error
	// Confirm waits until the local replica holds every record of the listing index chosen so far, and confirms the
	// ballot with a quorum. An Iterate that follows misses no update of that index that completed before Confirm.
	Confirm(deadline time.Time) error
	// WaitForFeeds precedes a page of the listing index. If restarts have recently cost the partition its quorum, it waits
	// until the index has all earlier writes, and fails with rpc.CodeOverloaded at deadline.
	WaitForFeeds(deadline time.Time) error
	// Iterate visits local records in [lower, upper), which may include proposals in progress. visit
	// returns whether to continue and, optionally, a key to skip to. It must not block, and
	// state is valid only during the call.
	Iterate(lower, upper catalog.Key, visit func(key catalog.Key, state *State) (skipTo catalog.Key, proceed bool)) error
}

// LocalCoordinators gives services that run at the coordinator of a partition access to it. Server implements it.
type LocalCoordinators interface {
	// FindLocalCoordinator validates route and returns the partition if route.Device coordinates it, or else
	// an error such as rpc.CodeNotLeader. It never blocks.
	FindLocalCoordinator(caller rpc.Peer, route catalog.Route) (Coordinator, error)
}
