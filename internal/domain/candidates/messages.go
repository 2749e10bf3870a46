package candidates

import (
	"ringstore/internal/domain/removal"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple retirementList
//msgp:limit arrays:65536 maps:16

var retirementsMethod = rpc.NewMethod[retirementList, rpc.Empty](rpc.RemovalMethods+5, "candidates.add_retirements", rpc.RoleNode)

// retirementList names retired blobs. A zero ID stands for any blob of its owner, and a Target
// without Blobs for any blob of its partition.
type retirementList struct {
	Targets []removal.Target
	// IsUrgent is set for the blobs of failed streamed writes.
	IsUrgent bool
}
