package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple Target Plan Request Result Entry LogQuery LogPage planRequest restoreRequest RestoreResult digestReply adoptRequest
//msgp:replace jobs.Name with:string
//msgp:limit arrays:65536 maps:16

var (
	planMethod    = rpc.NewMethod[planRequest, Plan](rpc.RemovalMethods+1, "removal.plan", rpc.RoleDaemon)
	removeMethod  = rpc.NewMethod[Request, Result](rpc.RemovalMethods+2, "removal.remove", rpc.RoleDaemon)
	logMethod     = rpc.NewMethod[LogQuery, LogPage](rpc.RemovalMethods+3, "removal.query_log", rpc.OperatorRoles)
	restoreMethod = rpc.NewMethod[restoreRequest, RestoreResult](rpc.RemovalMethods+4, "removal.restore", rpc.RoleAdmin)
	digestMethod  = rpc.NewMethod[restoreRequest, digestReply](rpc.RemovalMethods+6, "removal.read_restore_digest", rpc.RoleAdmin)
	adoptMethod   = rpc.NewMethod[adoptRequest, rpc.Empty](rpc.RemovalMethods+8, "removal.adopt_log", rpc.RoleNode)
)

// The jobs that remove blobs, records and versions.
const (
	JobGarbage          jobs.Name = "garbage"
	JobSurplusReplicas  jobs.Name = "surplus-replicas"
	JobSurplusFragments jobs.Name = "surplus-fragments"
	JobSweep            jobs.Name = "sweep"
	JobTrash            jobs.Name = "trash"

	JobRecords         jobs.Name = "records"
	JobFinishedBuckets jobs.Name = "finished-buckets"

	JobParts   jobs.Name = "parts"
	JobCleanup jobs.Name = "cleanup"
	JobExpiry  jobs.Name = "expiry"
	JobPurge   jobs.Name = "purge"

	JobAnchors     jobs.Name = "anchors"
	JobAnchorSweep jobs.Name = "anchor-sweep"
	JobTransition  jobs.Name = "transition"
)

// JobLog trims the removal log, and transfers that of a removed device. It is a jobs.Worker.
const JobLog jobs.Name = "log"

// Target names blobs, or the records, of one partition on one device.
type Target struct {
	Device    ring.DeviceID
	Partition ring.PartitionID
	Blobs     []blob.Name
}

// Plan holds candidates for removal. It carries no authority and no evidence.
type Plan struct {
	Job jobs.Name
	// ID lets the node advance the job once it has served a Request with this Plan.
	ID       uint64
	Targets  []Target
	Versions []object.Removal
	// Cost is the number of bytes that the daemon's throttle charges for the planning.
	Cost int
	// IsIdle means that the job has no work.
	IsIdle bool
}

// CountCandidates returns the number of blobs, replicas and versions that p names.
func (p *Plan) CountCandidates() int {
	count := len(p.Versions)
	for _, target := range p.Targets {
		count += max(len(target.Blobs), 1)
	}
	return count
}

// Request asks a node to remove those candidates for which it finds evidence.
type Request struct {
	Lease controlapi.Lease
	// Epoch and Revision are those of the daemon's Map from before the planning.
	Epoch    ring.Epoch
	Revision catalog.Revision
	Plan     Plan
}

// Result is the outcome of a Request that was not refused as a whole.
type Result struct {
	RemovedCount, RefusedCount int
	// Cost is the number of bytes that the daemon's throttle charges.
	Cost int
}

// Action is what an Entry records.
type Action string

// The actions.
const (
	ActionTrashed     Action = "trashed"
	ActionRemoved     Action = "removed"
	ActionRestored    Action = "restored"
	ActionRefused     Action = "refused"
	ActionQuarantined Action = "quarantined"
	ActionRebuilt     Action = "rebuilt"
	// ActionUnknown is a removal of a version whose update may or may not have been applied.
	ActionUnknown Action = "unknown"
)

// Reason is one of the constants below, a register.RemovalReason, an object.RemovalKind, or the Job of a
// refused Request.
type Reason string

// The reasons for the removal of a blob.
const (
	ReasonSurplus        Reason = "surplus-copy"
	ReasonGarbage        Reason = "garbage-blob"
	ReasonAbandoned      Reason = "failed-write"
	ReasonOrphan         Reason = "orphan-blob"
	ReasonFinishedBucket Reason = "finished-bucket"
)

// Entry is one line of the removal log.
type Entry struct {
	// Time is a reference time in Unix milliseconds.
	Time   int64
	Action Action
	Reason Reason
	// Device and Partition are set together, unless the entry concerns a version or a whole Request.
	Device    ring.DeviceID
	Partition ring.PartitionID
	Bucket    catalog.BucketID
	Key       catalog.Key
	Blob      blob.ID
	// Epoch and LeaseToken are those of the Request.
	Epoch      ring.Epoch
	LeaseToken uint64
	// Version is that of the chosen record, or the checkpoint, that was the evidence.
	Version version.Version
	// Detail holds further evidence, or the cause of a refusal.
	Detail string
	// Origin is the node that has logged the entry, or 0 if the entry is still on the device that first stored it.
	Origin ring.NodeID
}

// LogQuery selects entries. A zero field matches all.
type LogQuery struct {
	Bucket catalog.BucketID
	// Key is an object key. It also matches the keys of its parts.
	Key    catalog.Key
	Action Action
	Reason Reason
	// Limit is the number of newest entries to return, from 1 to MaxLogLimit.
	Limit int
	// Origin is the node that has logged the entries.
	Origin ring.NodeID
}

// RestoreResult counts the trashed versions of one key.
type RestoreResult struct {
	RestoredCount int
	// SkippedCount counts the versions that stay in the trash because of a client's later PUT or DELETE.
	SkippedCount int
	// DueCount counts those that stay because a lifecycle rule, such as DueRuleID, would expire them again at once.
	DueCount  int
	DueRuleID string
	// UnverifiedCount and HasUnverifiedMarker are those of object.RestoreOutput.
	UnverifiedCount     int
	HasUnverifiedMarker bool
}

// LogPage is the result of a LogQuery.
type LogPage struct {
	// Entries holds the newest matching entries, oldest first.
	Entries []Entry
	// CompleteSince holds, for each of the LogClasses, the time in Unix milliseconds after which no device has
	// dropped an entry, or 0 if none ever has.
	CompleteSince [4]int64
}

// adoptRequest holds entries of a removed device of the caller, each with its Origin.
type adoptRequest struct{ Entries []Entry }

type planRequest struct{ Job jobs.Name }

type restoreRequest struct {
	Key       catalog.Key
	Undeletes bool
	// Revision is a catalog revision that the node must know, so that it evaluates the current lifecycle rules.
	Revision catalog.Revision
	// Digest and Deadline are those of object.RestoreCondition.
	Digest   [16]byte
	Deadline int64
	// Since and CurrentID are those of object.UndeleteScope. They need rpc.GateVersion6.
	Since     int64
	CurrentID string
}

type digestReply struct{ Digest [16]byte }
