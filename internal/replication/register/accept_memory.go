package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// This file lets the usual Accept, which has one proposal and at most one blob, make few allocations.

// operationsPerProposal covers a blob, a record, and the old and the new entry of the change index.
const operationsPerProposal = 4

// newAcceptRequest returns an empty request whose slices and pointers offer memory to UnmarshalMsg.
func newAcceptRequest() rpc.Message {
	a := &struct {
		request   acceptRequest
		proposals [1]proposal
		accesses  [1]catalog.Access
		record    Record
		probeBlob blob.ID
		attached  [1]blob.ID
		blobs     [1]*blob.Copy
	}{}
	a.record = Record{State: State{ProbeBlob: &a.probeBlob}, Attached: a.attached[:0]}
	a.proposals[0] = proposal{Record: &a.record, Blobs: a.blobs[:0]}
	a.request = acceptRequest{Proposals: a.proposals[:0], Accesses: a.accesses[:0]}
	return &a.request
}

func newAcceptMethod(id rpc.MethodID, name string) *rpc.Method[*acceptRequest, *rpc.Empty] {
	method := rpc.NewMethod[acceptRequest, rpc.Empty](id, name, rpc.RoleNode)
	method.NewRequest = newAcceptRequest
	return method
}

func newAcceptBatch(request *acceptRequest) *replicaBatch {
	a := &struct {
		batch      replicaBatch
		operations [operationsPerProposal]storage.Operation
		entries    [1]*Entry
	}{}
	a.batch = replicaBatch{
		Batch: storage.Batch{UsesReserve: request.UsesReserve, Operations: a.operations[:0]}, entries: a.entries[:0], blobBuffer: request.Owner,
	}
	return &a.batch
}
