package controlapi

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file catalog_messages.go -io=false -tests=false
//msgp:limit arrays:4194304 maps:64
//msgp:vartuple PollRequest PollReply

// RequestID is a random value that makes a retried request take effect once. Client sets it.
type RequestID [16]byte

// PollRequest asks for the deltas after Revision. From a node it also confirms that Revision is persisted.
type PollRequest struct {
	Revision catalog.Revision
	// IsLinearizable asks for an immediate reply that reflects every change committed before the
	// request. Otherwise the leader waits for a change, for at most MaxPollWait.
	IsLinearizable bool
	// Fingerprint and Hash are those of the caller's Map.
	Fingerprint, Hash uint64
	// ClusterTime is the highest one that the caller has seen since its start, in Unix milliseconds.
	ClusterTime int64
	// StoredClusterTime is the one that a node found in its state directory, from rpc.ClusterVersion3.
	StoredClusterTime int64
}

// GetLatestClusterTime returns a cluster time that the controllers have committed.
func (r *PollRequest) GetLatestClusterTime() int64 { return max(r.ClusterTime, r.StoredClusterTime) }

// MaxPollWait bounds the time that the leader holds a PollRequest.
const MaxPollWait = 3 * time.Second

// PollReply brings a follower to Revision.
type PollReply struct {
	Revision catalog.Revision
	// Deltas holds encoded, consecutive deltas. It is empty if the caller is current or needs a snapshot.
	Deltas [][]byte
	// OmittedCount is the number of deltas between those and Revision, for which the caller polls again.
	OmittedCount int
	// ClusterTime and ReferenceTime are in Unix milliseconds.
	ClusterTime   int64
	ReferenceTime int64
	// WaitDuration is the time that the leader held the request.
	WaitDuration time.Duration
	// NeedsUpload asks a node for its Map, which is newer than the backup that is being restored.
	NeedsUpload bool
	// IsUnconfirmed tells an administrator that the controllers may have been rolled back, from rpc.ClusterVersion3.
	IsUnconfirmed bool
}

// SnapshotRequest asks for one chunk of a recent snapshot.
type SnapshotRequest struct {
	// Revision is that of the first reply, and is ignored if Offset is 0.
	Revision catalog.Revision
	Offset   int
}

// IsBulk implements rpc.BulkCarrier.
func (*SnapshotRequest) IsBulk() bool { return true }

// SnapshotReply is one chunk of an encoded snapshot.
type SnapshotReply struct {
	Revision catalog.Revision
	Data     []byte
	IsLast   bool
}

// ChangeReply is the result of a committed change.
type ChangeReply struct {
	// NextTicket, unless it is 0, means that the leader has done nothing, and expects the AdminChange again with this Ticket.
	NextTicket uint64 `msg:",omitempty"`
	// Revision is the first one that contains the change.
	Revision catalog.Revision
	// Tenant and Bucket identify what the change created.
	Tenant catalog.TenantID
	Bucket catalog.BucketID
	// IsPending means that some quorum may not know the restricting change yet.
	IsPending bool
}

// BucketChange holds exactly one operation on a bucket.
type BucketChange struct {
	ID RequestID
	// Access is that of the S3 request, or zero. A newer restricting change of its tenant gives rpc.CodeStaleMap.
	Access    catalog.Access
	Create    *BucketCreation      `msg:",omitempty"`
	Configure *BucketConfiguration `msg:",omitempty"`
	SetState  *BucketTransition    `msg:",omitempty"`
}

// BucketCreation adds a bucket.
type BucketCreation struct {
	Tenant catalog.TenantID
	Name   string
	Policy ring.Policy
	// Configurations holds the documents that the bucket has from the start.
	Configurations map[string][]byte
}

// BucketConfiguration sets one document of an active bucket, or deletes it if Document is empty.
type BucketConfiguration struct {
	Bucket catalog.BucketID
	// IfRevision must equal the bucket's revision.
	IfRevision catalog.Revision
	Name       string
	Document   []byte
}

// BucketTransition changes a bucket from active to deleting, or from deleting to deleted or active.
type BucketTransition struct {
	Bucket catalog.BucketID
	// IfRevision must equal the bucket's revision.
	IfRevision catalog.Revision
	State      catalog.BucketState
}
