package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
	"sync"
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
		spans     [1]versionSpan
		record    Record
		probeBlob blob.ID
		attached  [1]blob.ID
		blobs     [1]*blob.Copy
	}{}
	a.record = Record{State: State{ProbeBlob: &a.probeBlob}, Attached: a.attached[:0]}
	a.proposals[0] = proposal{Record: &a.record, Blobs: a.blobs[:0]}
	a.request = acceptRequest{Proposals: a.proposals[:0], Accesses: a.accesses[:0], Spans: a.spans[:0]}
	return &a.request
}

func newAcceptMethod(id rpc.MethodID, name string) *rpc.Method[*acceptRequest, *rpc.Empty] {
	method := rpc.NewMethod[acceptRequest, rpc.Empty](id, name, rpc.RoleNode)
	method.NewRequest = newAcceptRequest
	return method
}

// acceptBatchPool holds empty batches.
var acceptBatchPool = sync.Pool{New: func() any {
	return &replicaBatch{Batch: storage.Batch{Operations: make([]storage.Operation, 0, operationsPerProposal)}, isPooled: true}
}}

func newAcceptBatch(request *acceptRequest) *replicaBatch {
	batch := acceptBatchPool.Get().(*replicaBatch)
	batch.UsesReserve, batch.blobBuffer, batch.acceptedSpans = request.UsesReserve, request.Owner, request.Spans
	return batch
}

// recycle takes the only reference to b and to its entries.
func (b *replicaBatch) recycle() {
	b.Reset()
	clear(b.entries)
	*b = replicaBatch{Batch: b.Batch, entries: b.entries[:0], finish: b.finish, isPooled: true}
	acceptBatchPool.Put(b)
}
