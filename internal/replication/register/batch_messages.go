package register

import "ringstore/internal/transport/rpc"

//go:generate go tool msgp -file batch_messages.go -io=false -tests=false -unexported
//msgp:limit arrays:256 maps:64
//msgp:vartuple updateBatchRequest updateBatchReply updateOutcome

// MaxBatchedWrites is the limit of writes in one call of CommitBatch.
const MaxBatchedWrites = recordBatchSize

// updateBatchMethod needs rpc.GateVersion6.
var updateBatchMethod = rpc.NewMethod[updateBatchRequest, updateBatchReply](rpc.RegisterMethods+48, "register.update_batch", clientRoles)

// updateBatchRequest holds updates without blobs that have one Route and one bucket. Those of one key apply in their order.
type updateBatchRequest struct{ Updates []updateRequest }

func (r *updateBatchRequest) IsBulk() bool { return len(r.Updates) >= bulkEntryCount }

// updateBatchReply has one element for each update.
type updateBatchReply struct{ Outcomes []updateOutcome }

// updateOutcome is the answer that updateMethod would give. Reply is valid if Error is nil.
type updateOutcome struct {
	Reply updateReply
	Error *rpc.Error
}
