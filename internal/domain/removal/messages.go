package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple Target Plan Request Result JobStatus DaemonStatus NodeStatus Entry LogQuery LogPage jobList planRequest retirementList restoreRequest RestoreResult progress quarantinedCopy
//msgp:limit arrays:65536 maps:16

var (
	pollMethod        = rpc.NewMethod[DaemonStatus, jobList](rpc.FenceMethods+1, "fence.poll", rpc.RoleDaemon)
	planMethod        = rpc.NewMethod[planRequest, Plan](rpc.FenceMethods+2, "fence.plan", rpc.RoleDaemon)
	removeMethod      = rpc.NewMethod[Request, Result](rpc.FenceMethods+3, "fence.remove", rpc.RoleDaemon)
	retirementsMethod = rpc.NewMethod[retirementList, rpc.Empty](rpc.FenceMethods+4, "fence.add_retirements", rpc.RoleNode)
	statusMethod      = rpc.NewMethod[rpc.Empty, NodeStatus](rpc.FenceMethods+5, "fence.get_status", rpc.RoleAdmin)
	logMethod         = rpc.NewMethod[LogQuery, LogPage](rpc.FenceMethods+6, "fence.query_log", rpc.RoleAdmin)
	restoreMethod     = rpc.NewMethod[restoreRequest, RestoreResult](rpc.FenceMethods+7, "fence.restore", rpc.RoleAdmin)
)

// Job names one kind of background work.
type Job string

// The jobs that remove blobs, records and versions.
const (
	JobGarbage          Job = "garbage"
	JobSurplusReplicas  Job = "surplus-replicas"
	JobSurplusFragments Job = "surplus-fragments"
	JobSweep            Job = "sweep"
	JobTrash            Job = "trash"

	JobRecords         Job = "records"
	JobFinishedBuckets Job = "finished-buckets"

	JobParts   Job = "parts"
	JobCleanup Job = "cleanup"
	JobExpiry  Job = "expiry"
	JobPurge   Job = "purge"
)

// The jobs that remove nothing. The node does their work in Client.Plan.
const (
	JobRetirements  Job = "retirements"
	JobObjectCounts Job = "object-counts"
	JobLog          Job = "log"
	JobAudit        Job = "audit"
)

// Target names blobs, or the records, of one partition on one device.
type Target struct {
	Device    ring.DeviceID
	Partition ring.PartitionID
	Blobs     []blob.Name
}

// Plan holds candidates for removal. It carries no authority and no evidence.
type Plan struct {
	Job Job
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

// JobStatus describes one job of a daemon since the daemon's start.
type JobStatus struct {
	Role string `json:"role"`
	Job  string `json:"job"`
	// LastPassAt is the reference time, in Unix milliseconds, at which the last pass ended, or 0.
	LastPassAt int64  `json:"last_pass_at_ms"`
	PassCount  uint64 `json:"passes"`
	// LastError is that of the last pass.
	LastError string `json:"last_error,omitempty"`
	// PlannedCount is the number of candidates that are planned and not yet requested.
	PlannedCount int    `json:"planned"`
	RemovedCount uint64 `json:"removed"`
}

// DaemonStatus is what a daemon tells its node at each poll.
type DaemonStatus struct {
	Epoch ring.Epoch `json:"ring_epoch"`
	// LeaseToken is that of the latest lease, or 0. An idle daemon lets its lease expire.
	LeaseToken uint64      `json:"lease_token"`
	Jobs       []JobStatus `json:"jobs"`
}

// NodeStatus describes the removals of a node since its start, and its daemon.
type NodeStatus struct {
	Daemon DaemonStatus `json:"daemon"`
	// DaemonSeenAt is the reference time, in Unix milliseconds, of the daemon's last poll, or 0.
	DaemonSeenAt int64 `json:"daemon_seen_at_ms"`
	// Counts holds, for each Action, the number of blobs, records, versions or requests.
	Counts map[string]uint64 `json:"counts"`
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
}

// RestoreResult counts the trashed versions of one key.
type RestoreResult struct {
	RestoredCount int
	// SkippedCount counts the versions that stay in the trash because of a client's later PUT or DELETE.
	SkippedCount int
	// DueCount counts those that stay because a lifecycle rule, such as DueRuleID, would expire them again at once.
	DueCount  int
	DueRuleID string
}

// LogPage is the result of a LogQuery.
type LogPage struct {
	// Entries holds the newest matching entries, oldest first.
	Entries []Entry
	// CompleteSince holds, for each of the LogClasses, the time in Unix milliseconds after which no device has
	// dropped an entry, or 0 if none ever has.
	CompleteSince [4]int64
}

type jobList struct{ Jobs []Job }

type planRequest struct{ Job Job }

// retirementList names retired blobs. A zero ID stands for any blob of its owner, and a Target
// without Blobs for any blob of its partition.
type retirementList struct {
	Targets []Target
	// IsUrgent is set for the blobs of failed streamed writes.
	IsUrgent bool
}

type restoreRequest struct {
	Key       catalog.Key
	Undeletes bool
	// Revision is a catalog revision that the node must know, so that it evaluates the current lifecycle rules.
	Revision catalog.Revision
}

// progress is where a job continues on a device after a restart. No removal relies on it.
type progress struct {
	Partition ring.PartitionID
	// DueAt is a cluster time in Unix milliseconds.
	DueAt int64
}

// quarantinedCopy is a blob.Address.
type quarantinedCopy struct {
	Partition ring.PartitionID
	Name      blob.Name
	Extent    uint32
	Fragment  uint8
}
