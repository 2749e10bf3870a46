package blob

import (
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// copyBatch holds verified copies until they are committed. One that fails is left to the garbage collector.
type copyBatch struct {
	device *Device
	store  storage.Store
	// batch has one operation for each copy.
	batch   storage.Batch
	respond func(*putReply, error)
	// finish is finishCommit, bound once.
	finish func(error)
}

// copyBatchPool holds empty batches.
var copyBatchPool sync.Pool

func (d *Device) beginCopies(priority storage.Priority) *copyBatch {
	b, isPooled := copyBatchPool.Get().(*copyBatch)
	if !isPooled {
		b = &copyBatch{}
		b.finish = b.finishCommit
	}
	b.device, b.store = d, storage.WithPriority(d.Store, priority)
	return b
}

// prepareCopy verifies a copy and adds it to b, which then aliases data.
func (b *copyBatch) prepareCopy(partition ring.PartitionID, owner catalog.Key, header *Header, data []byte) error {
	if err := verifyCopy(partition.Policy(), header, data); err != nil {
		return err
	}
	b.device.OnPut(Address{partition, owner, header.CopyID()})
	addLiveCopy(&b.batch, Address{Partition: partition, Owner: owner, CopyID: header.CopyID()}, *header, storage.PreparedBlob{Data: data})
	return nil
}

// joinRun asks the store to keep the last copy of b next to the other extents and parts of its object, if there are any.
func (b *copyBatch) joinRun(header *Header, isLastExtent bool) {
	describeRun(&b.batch.Operations[len(b.batch.Operations)-1], header, isLastExtent)
}

func describeRun(put *storage.Operation, header *Header, isLastExtent bool) {
	// The parts of one object share a run, although each has an anchor key of its own.
	anchorSuffixSize := catalog.MeasureAnchorSuffix(put.Key[partitionPrefixSize:])
	switch {
	case !isLastExtent:
		put.Blob.Successor = storage.SuccessorExpected
	case header.Origin.Upload != nil:
		put.Blob.Successor = storage.SuccessorUnknown
	case header.Extent > 0:
		put.Blob.Successor = storage.SuccessorNone
	case anchorSuffixSize == 0:
		return
	}
	put.Blob.RunKeyLength = uint16(len(put.Key) - copyIDSize - anchorSuffixSize)
}

// commitCopies stores the copies atomically and calls respond once, when they are durable or have failed. It ends the use of b.
// It blocks for a large copy, and below storage.PriorityClient.
func (b *copyBatch) commitCopies(respond func(*putReply, error)) {
	if err := b.store.PrepareBlobs(&b.batch); err != nil {
		respond(nil, err)
		return
	}
	d := b.device
	b.respond = respond
	d.orderMutex.Lock()
	d.stateMutex.Lock()
	for index := range b.batch.Operations {
		d.pendingPutCounts[parseCopyID(b.batch.Operations[index].Key)]++
	}
	d.stateMutex.Unlock()
	d.orderMutex.Unlock()
	if err := b.store.Commit(&b.batch, b.finish); err != nil {
		b.finishCommit(err)
	}
}

func (b *copyBatch) finishCommit(err error) {
	d, respond := b.device, b.respond
	d.stateMutex.Lock()
	for index := range b.batch.Operations {
		key := b.batch.Operations[index].Key
		if id := parseCopyID(key); d.pendingPutCounts[id] > 1 {
			d.pendingPutCounts[id]--
		} else {
			delete(d.pendingPutCounts, id)
		}
	}
	d.stateMutex.Unlock()
	if err == nil {
		b.batch.Reset()
		b.device, b.store, b.respond = nil, nil, nil
		copyBatchPool.Put(b)
	}
	respond(&putReply{Incarnation: d.Incarnation}, err)
}

// putRequestPool holds empty requests, which keep the memory of their digests.
var putRequestPool = sync.Pool{New: func() any { return new(putRequest) }}

// newPutMethod returns a method whose handler must not keep a request, or its digests, after the reply.
func newPutMethod(id rpc.MethodID, name string) *rpc.Method[*putRequest, *putReply] {
	method := rpc.NewMethod[putRequest, putReply](id, name, writerRoles)
	method.NewRequest = func() rpc.Message { return putRequestPool.Get().(*putRequest) }
	method.Recycle = func(message, _ rpc.Message) {
		request := message.(*putRequest)
		clear(request.Header.Digests)
		*request = putRequest{Header: Header{Digests: request.Header.Digests[:0]}}
		putRequestPool.Put(request)
	}
	return method
}
