package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file barrier_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple BarrierRequest BarrierReply settlement

// BarrierMethod is served by the nodes.
var BarrierMethod = rpc.NewMethod[BarrierRequest, BarrierReply](rpc.RegisterMethods+72, "register.barrier", rpc.RoleController)

// BarrierRequest asks a node to settle, through Revision, the partitions that may hold an unchosen proposal of one of
// its devices, or of one of SilentDevices.
type BarrierRequest struct {
	Revision catalog.Revision
	// MapRevision and Epoch are those of the sender's Map. All nodes must select their partitions in the same ring epoch.
	MapRevision catalog.Revision
	Epoch       ring.Epoch
	// SilentDevices is in ascending order.
	SilentDevices []ring.DeviceID
}

// BarrierReply answers a BarrierRequest.
type BarrierReply struct {
	// Devices holds those whose partitions the node has examined.
	Devices []ring.DeviceID
	// UndecidedBuckets holds the buckets of the keys that the settlements have skipped.
	UndecidedBuckets []catalog.BucketID
}

// settlement is the reply of settleMethod.
type settlement struct {
	Ballot   version.Ballot
	Revision catalog.Revision
	// UndecidedBuckets holds the buckets of the keys that it has skipped.
	UndecidedBuckets []catalog.BucketID
}
