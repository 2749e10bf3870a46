package controlapi

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file removal_messages.go -io=false -tests=false
//msgp:limit arrays:65536 maps:64
//msgp:vartuple Lease BucketRemoval PermitRequest PermitReturn

const (
	// LeaseDuration is the time, on the leader's monotonic clock, for which a renewal keeps a lease live.
	LeaseDuration = 10 * time.Second
	// LeaseRenewalInterval is how often a daemon renews its lease.
	LeaseRenewalInterval = 3 * time.Second
	// PermitDuration is the life of a permit, measured on the node from before it asked.
	PermitDuration = 3 * time.Second
)

// LeaseRequest asks for a new lease, which supersedes the caller's lease of the same name.
type LeaseRequest struct {
	ID RequestID
	// Name tells apart the daemon processes or roles of one node.
	Name string
}

// Lease is a daemon's right to request removals. A node that receives one checks that Node is the
// ID of the calling daemon.
type Lease struct {
	Node ring.NodeID
	Name string
	// Token is the fencing token. It is above every earlier token of the cluster.
	Token uint64
}

// RemovalClass determines which checks of the controller apply to a removal.
type RemovalClass uint8

// The removal classes. A tripped circuit breaker stops all but RemovalRedundant.
const (
	// RemovalRedundant destroys no object: a surplus copy, a retired blob, a void record, a
	// tombstone, the remains of a finished bucket, or a trashed blob.
	RemovalRedundant RemovalClass = iota + 1
	// RemovalExpiry applies a lifecycle rule.
	RemovalExpiry
	// RemovalPurge requires a purging bucket whose grace period has passed.
	RemovalPurge
	// RemovalOrphan collects blobs that no record references.
	RemovalOrphan
	// RemovalScheduledExpiry applies a lifecycle rule to what has just fallen due. A day's versions fall due
	// together, so it has a daily limit in place of the hourly one.
	RemovalScheduledExpiry
	// RemovalTrash drops trashed versions, or removes on schedule a key's last delete marker if an expiry has added it. It counts against no limit.
	RemovalTrash
	// RemovalPacedOrphan collects orphans that a delete may have left, such as those of a returning node. It is
	// deferred at half of the hourly limit, and trips no breaker. It requires rpc.ClusterVersion3.
	RemovalPacedOrphan
	// RemovalScheduledMarker is scheduled expiry that only adds delete markers, and RemovalScheduledHiddenVersion that of the versions which
	// such markers hide. The smaller of a day's two volumes does not count against its limit. Both require rpc.ClusterVersion3.
	RemovalScheduledMarker
	RemovalScheduledHiddenVersion
	// RemovalMirroredDelete repeats a client's DELETE at the other site of a catalog.Link, and RemovalMirroredExpiry its lifecycle rule, which
	// has the daily limit. Both require rpc.GateReplication.
	RemovalMirroredDelete
	RemovalMirroredExpiry
)

// IsMirrored reports whether the run of a catalog.Link requests c. It has no Lease.
func (c RemovalClass) IsMirrored() bool {
	return c == RemovalMirroredDelete || c == RemovalMirroredExpiry
}

// IsScheduled reports whether c has the daily limit.
func (c RemovalClass) IsScheduled() bool {
	return c == RemovalScheduledExpiry || c == RemovalScheduledMarker || c == RemovalScheduledHiddenVersion || c == RemovalMirroredExpiry
}

// IsExpiry reports whether c applies a lifecycle rule.
func (c RemovalClass) IsExpiry() bool { return c == RemovalExpiry || c.IsScheduled() }

// BucketRemoval is the part of a batch that concerns one bucket.
type BucketRemoval struct {
	Bucket catalog.BucketID
	// Revision is that of the Map with which the node judged the evidence.
	Revision    catalog.Revision
	Class       RemovalClass
	ObjectCount uint32
	ByteCount   uint64
}

// PermitRequest asks for one permit for a batch of removals. It is granted or refused as a whole.
type PermitRequest struct {
	ID RequestID
	// Epoch is the ring epoch of the daemon's request.
	Epoch    ring.Epoch
	Lease    Lease
	Removals []BucketRemoval
	// ClusterTime is that of the node, in Unix milliseconds. What the batch trashes is stamped no earlier.
	ClusterTime int64
}

// PermitReturn releases the permit of the PermitRequest with this ID.
type PermitReturn struct{ ID RequestID }

// PermitRefund states which removals of the PermitRequest with this ID have had no effect, and never will.
type PermitRefund struct {
	ID RequestID
	// Unused sets only Bucket, ObjectCount and ByteCount.
	Unused []BucketRemoval
}
