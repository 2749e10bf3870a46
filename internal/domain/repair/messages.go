package repair

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple Counts Progress progressList loadRequest movesRequest movesReply requestCountReply
//msgp:vartuple surveyRequest assignmentPoll Assignments substituteRequest substituteOffer partitionList
//msgp:limit arrays:1024 maps:16

const (
	firstMethod = rpc.BlobMethods + 64
	// maxListLength is the limit of the elements in one message.
	maxListLength = 1024
	// A handler starts no further page after workTimeout, and continues at the next request.
	workTimeout = 10 * time.Second
	callTimeout = 30 * time.Second
)

var (
	loadProgressMethod  = rpc.NewMethod[loadRequest, progressList](firstMethod, "redundancy.load_progress", rpc.RoleDaemon)
	saveProgressMethod  = rpc.NewMethod[progressList, rpc.Empty](firstMethod+1, "redundancy.save_progress", rpc.RoleDaemon)
	finishMovesMethod   = rpc.NewMethod[movesRequest, movesReply](firstMethod+2, "redundancy.finish_moves", rpc.RoleDaemon)
	countRequestsMethod = rpc.NewMethod[rpc.Empty, requestCountReply](firstMethod+4, "redundancy.count_client_requests", rpc.RoleDaemon)
	finishDrainsMethod  = rpc.NewMethod[rpc.Empty, rpc.Empty](firstMethod+3, "redundancy.finish_drains", rpc.RoleDaemon)
	surveysMethod       = rpc.NewMethod[surveyRequest, controlapi.SurveyList](firstMethod+5, "redundancy.exchange_surveys", rpc.RoleDaemon)
	assignmentsMethod   = rpc.NewMethod[assignmentPoll, Assignments](firstMethod+7, "redundancy.poll_assignments", rpc.RoleDaemon)
	substituteMethod    = rpc.NewMethod[substituteRequest, substituteOffer](firstMethod+8, "redundancy.request_substitute", rpc.RoleNode)
	degradedMethod      = rpc.NewMethod[loadRequest, partitionList](firstMethod+9, "redundancy.list_degraded", rpc.OperatorRoles)
)

// Counts holds numbers of objects by Health. Degraded includes the unavailable ones.
type Counts struct{ Misplaced, Degraded, Lost int64 }

// AddObjects adds delta objects of the given health.
func (c *Counts) AddObjects(health Health, delta int64) {
	switch health {
	case Misplaced:
		c.Misplaced += delta
	case Degraded, Unavailable:
		c.Degraded += delta
	case Lost:
		c.Lost += delta
	}
}

// Progress is what a daemon must remember of a partition across its restarts. No removal relies on it.
type Progress struct {
	Partition ring.PartitionID
	// FaultDigest identifies the outages that the latest scan covers.
	FaultDigest uint64
	// Cursor is where that scan continues. It is empty once the scan has finished.
	Cursor catalog.Key
	// Incomplete counts the objects that repair has left incomplete.
	Incomplete Counts
	// SurveyDigest, unless it is 0, identifies the survey that the controllers lack and that the scan provides.
	SurveyDigest uint64
	// Writer identifies the daemon process that has stored the entry.
	Writer uint64
	// IsComparisonDue means that no comparison of the records has succeeded since their slot.
	IsComparisonDue bool
	// UnconfirmedCount is the part of Incomplete.Degraded for which Object.IsUnconfirmed holds.
	UnconfirmedCount int64
}

type progressList struct {
	Entries []Progress
	// Token is issued by a load, and permits saves of that policy until the next load.
	Token uint64
	// Sequence rises with each save under Token, from 1, so that a late duplicate cannot replace newer entries.
	Sequence uint64
}

// loadRequest asks for the first entries at or above Lower. A load of progress covers only the policy of Lower.
type loadRequest struct{ Lower ring.PartitionID }

type partitionList struct{ Partitions []ring.PartitionID }

// requestCountReply serves the daemons of cluster version 5, which pace their steps by the number of the clients' requests.
type requestCountReply struct{ Count uint64 }

// movesRequest names partitions of one policy.
type movesRequest struct{ Moves []controlapi.PartitionEpoch }

// movesReply counts the copies that the node has added since its last reply.
type movesReply struct{ CopyCount int }

type surveyRequest struct {
	Policy ring.Policy
	// Token is that of the latest load of the progress of Policy.
	Token    uint64
	Exchange controlapi.SurveyExchange
}

type assignmentPoll struct {
	Roles []string
	// AssignedCount is the number of nodes other than its own for which the daemon works.
	AssignedCount int
}

// Assignments is a node's answer to the poll of a daemon.
type Assignments struct {
	// Roles holds those of the daemon's roles in which it works for the node.
	Roles []string
	// NewNodes holds the nodes that have asked for the daemon as a substitute since its last poll of its own node.
	NewNodes []ring.NodeID
}

// substituteRequest asks a node which of Roles its daemon can take over, and assigns them if IsAssignment is set.
type substituteRequest struct {
	Roles        []string
	IsAssignment bool
}

type substituteOffer struct {
	Roles         []string
	AssignedCount int
}
