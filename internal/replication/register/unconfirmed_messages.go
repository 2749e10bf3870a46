package register

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file unconfirmed_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:16777216 maps:64
//msgp:vartuple changedReply changedReplica

var changedMethod = rpc.NewMethod[rpc.Empty, changedReply](rpc.RegisterMethods+80, "register.list_changed", rpc.OperatorRoles)

type changedReply struct{ Replicas []changedReplica }

// changedReplica is the replica of a primary that has changes above its checkpoint.
type changedReplica struct {
	Partition ring.PartitionID
	// Ballot is that of the latest change, or of the replica's coordinator.
	Ballot version.Ballot
	// IsConfirmed means that the replica coordinates Ballot, and that all changes are confirmed.
	IsConfirmed bool
}
