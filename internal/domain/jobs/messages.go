package jobs

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple JobStatus DaemonStatus NodeStatus jobList stepRequest StepResult Progress
//msgp:limit arrays:65536 maps:16

var (
	pollMethod   = rpc.NewMethod[DaemonStatus, jobList](rpc.JobMethods+1, "jobs.poll", rpc.RoleDaemon)
	stepMethod   = rpc.NewMethod[stepRequest, StepResult](rpc.JobMethods+2, "jobs.run_step", rpc.RoleDaemon)
	statusMethod = rpc.NewMethod[rpc.Empty, NodeStatus](rpc.JobMethods+3, "jobs.get_status", rpc.OperatorRoles)
)

// Name names one kind of background work.
type Name string

type jobList struct{ Jobs []Name }

type stepRequest struct{ Job Name }

// StepResult is the outcome of one step of a job.
type StepResult struct {
	// Cost is what the daemon charges to the node's budget, and in bytes to its own limit.
	Cost int
	// IsIdle means that the job has no work.
	IsIdle bool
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
	// Counts holds, for each removal.Action, the number of blobs, records, versions or requests.
	Counts map[string]uint64 `json:"counts"`
}

// Progress is where a job continues on a device after a restart. No removal relies on it.
type Progress struct {
	Partition ring.PartitionID

	// The other fields belong to the audit. The sweeps also use FinishedAt, and ReadSize as a count of items.
	// The times are cluster times in Unix milliseconds.

	// DueAt ends the pause before a pass, and StartedAt is 0 until that pass has begun.
	DueAt, StartedAt int64
	// ReadSize is the stored size of the copies that the pass has visited, and Cost also counts their seeks.
	ReadSize, Cost int64
	// HasSkipped means that the pass has met a copy of an unknown format.
	HasSkipped bool
	// FinishedAt is the end of the last complete pass, or 0. UnauditedSince is that time, or else the first start of the auditor.
	FinishedAt, UnauditedSince int64
	// Cursor is that of the first storage.AuditPage that the pass has not completed.
	Cursor []byte
}
