package redundancy

import (
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple Counts Progress progressList loadRequest movesRequest requestCountReply
//msgp:limit arrays:1024 maps:16

const (
	firstMethod = rpc.BlobMethods + 64
	// maxListLength is the limit of the elements in one message.
	maxListLength = 1024
	// A handler starts no further page after workTimeout, and continues at the next request.
	workTimeout = 10 * time.Second
	callTimeout = 30 * time.Second
	// countTimeout is short, because every step of a Pacer waits for the count.
	countTimeout = 500 * time.Millisecond
)

var (
	loadProgressMethod  = rpc.NewMethod[loadRequest, progressList](firstMethod, "redundancy.load_progress", rpc.RoleDaemon)
	saveProgressMethod  = rpc.NewMethod[progressList, rpc.Empty](firstMethod+1, "redundancy.save_progress", rpc.RoleDaemon)
	finishMovesMethod   = rpc.NewMethod[movesRequest, rpc.Empty](firstMethod+2, "redundancy.finish_moves", rpc.RoleDaemon)
	countRequestsMethod = rpc.NewMethod[rpc.Empty, requestCountReply](firstMethod+4, "redundancy.count_client_requests", rpc.RoleDaemon)
	finishDrainsMethod  = rpc.NewMethod[rpc.Empty, rpc.Empty](firstMethod+3, "redundancy.finish_drains", rpc.RoleDaemon)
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
	// FaultDigest identifies the data losses and long outages that the latest scan covers.
	FaultDigest uint64
	// Cursor is where that scan continues. It is empty once the scan has finished.
	Cursor catalog.Key
	// Incomplete counts the objects that repair has left incomplete.
	Incomplete Counts
}

type progressList struct {
	Entries []Progress
	// Token is issued by a load, and permits saves of that policy until the next load.
	Token uint64
}

// loadRequest asks for the first entries at or above Lower that have its policy.
type loadRequest struct{ Lower ring.PartitionID }

type requestCountReply struct{ Count uint64 }

// movesRequest names partitions of one policy.
type movesRequest struct{ Moves []control.PartitionEpoch }
