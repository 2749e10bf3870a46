// Package controller runs one of the 3 or 5 processes that replicate the cluster's state with Raft.
// Its subpackages make the decisions, without I/O: state is the replicated state machine, monitor is
// the leader's volatile state, and scheduler chooses the ring changes.
package controller
