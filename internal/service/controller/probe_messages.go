package controller

import (
	"cmp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file probe_messages.go -io=false -tests=false -unexported

var probeMethod = rpc.NewMethod[rpc.Empty, probeReply](controlapi.FirstInternalMethod, "controller.probe", rpc.RoleController)

// logPosition identifies the last entry of a Raft log.
type logPosition struct{ Term, Index uint64 }

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// probeReply is what one controller tells another about itself.
type probeReply struct {
	// WallClock is in Unix milliseconds.
	WallClock    int64
	Term         uint64
	Log          logPosition
	AppliedIndex uint64
	// CallerAppliedIndex is the highest AppliedIndex that the caller has ever reported.
	CallerAppliedIndex uint64
	IsLeader           bool
	IsAdmitted         bool
	// HasLostData means that the controller started with an old or empty disk and has not caught up.
	HasLostData bool
	GroupID     uint64
	// IsFollowed means that the controller leads, and that most nodes hold its catalog.
	IsFollowed bool
	// ConfirmedLeaderTerm is 0 unless the controller leads that term, and is known to have every acknowledged change.
	ConfirmedLeaderTerm uint64 `msg:",omitempty"`
	// HasFastDisk and HasVeryFastDisk describe all recent writes to the Raft log. An earlier release omits them.
	HasFastDisk, HasVeryFastDisk bool
	// IsNonvoter means that the latest Raft configuration in the controller's log gives it no vote.
	IsNonvoter bool `msg:",omitempty"`
	// Controllers is nil until the first change of the controllers.
	Controllers *catalog.ControllerSet `msg:",omitempty"`
	// VoterIDs holds the voters of the latest Raft configuration. It is nil if Controllers is.
	VoterIDs []uint32 `msg:",omitempty"`
}

// confirmLeaderMethod returns the position of an entry that the leader committed after the call began.
var confirmLeaderMethod = rpc.NewMethod[rpc.Empty, logPosition](controlapi.FirstInternalMethod+1, "controller.confirm_leader",
	rpc.RoleController)

var listDigestsMethod = rpc.NewMethod[rpc.Empty, digestList](controlapi.FirstInternalMethod+2, "controller.list_digests",
	rpc.RoleController)

// digestList holds the latest digests of one controller, in order of index.
type digestList struct {
	GroupID uint64
	Digests []stateDigest
}

// stateDigest is the state.Snapshot.Digest after the log entry with Index.
type stateDigest struct{ Index, Value uint64 }
