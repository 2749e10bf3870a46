// Package budget shares a node between its clients and all background work.
//
// Work is counted in estimated CPU time, so a rate is a number of cores. A job waits for the budget of its own node before
// each step, while it holds no permit, and no lock that a client needs. The node that executes a request of such a step
// charges it too, and may defer it briefly. The decisions are in type state, which does no I/O
// (journal/repair/background-budget.md).
package budget

import (
	"time"

	"ringstore/internal/transport/rpc"
)

// The classes of work. Their values are part of the wire format.
const (
	// Repair surveys, copies and verifies.
	Repair rpc.Class = iota + 1
	// Collection frees the space of what clients have replaced or deleted, so it must keep up with them.
	Collection
	// Maintenance is all other work, such as the audit, lifecycle rules and bulk jobs.
	Maintenance
	classCount
)

// ByteCost is the CPU time that one process spends on one byte of a transfer.
const ByteCost = time.Nanosecond

// classProperties holds the share of the node's CPU time that a class may take under any load, at an urgency of 0 and of 1.
var classProperties = [classCount]struct {
	name               string
	minShare, maxShare float64
}{
	Repair:      {name: "repair", minShare: 0.06, maxShare: 0.3},
	Collection:  {name: "collection", minShare: 0.12, maxShare: 0.5},
	Maintenance: {name: "maintenance", minShare: 0.03, maxShare: 0.25},
}
