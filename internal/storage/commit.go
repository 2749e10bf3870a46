package storage

import (
	"sync"
	"time"

	"ringstore/internal/buffer"
	"ringstore/internal/rpc"
)

// MaxBatchBytes is the limit of the encoded size of a Batch.
const MaxBatchBytes = 64 << 20

const (
	maxQueuedBytes      = 64 << 20
	maxQueuedBatchCount = 1 << 16
	// maxGroupBytes ends a group, which always takes at least one batch.
	maxGroupBytes = 4 << 20
)

var errReadOnly = rpc.Errorf(rpc.CodeForbidden, "device is open read-only")

type queuedBatch struct {
	operations []Operation
	done       func(error)
	// dataBytes counts the blob bytes that go into the log. size bounds all bytes that do.
	dataBytes, size int
	// blobFileBytes counts the bytes in prepared files, whose space PrepareBlob has reserved.
	blobFileBytes int
	hasBlobFiles  bool
	// isSeal asks for a frame even without operations. Such a frame proves to recovery that the
	// frame before it was durable, so that damage to that one is not mistaken for a torn write.
	isSeal bool
}

// commitQueue feeds two workers that take turns: one writes and syncs a group while the other
// applies the previous group. A group stays on one goroutine from its write to its callbacks.
type commitQueue struct {
	mutex       sync.Mutex
	changed     sync.Cond
	batches     []queuedBatch
	queuedBytes int
	isWriting   bool
	sealTimer   *time.Timer
	// window belongs to the worker that has set isWriting.
	window commitWindow
	// applyMutex is taken before isWriting is cleared, which keeps groups in log order.
	applyMutex sync.Mutex
}

func measureBatch(operations []Operation, done func(error)) queuedBatch {
	batch := queuedBatch{operations: operations, done: done}
	for i := range operations {
		operation := &operations[i]
		batch.size += maxOperationOverhead + len(operation.Key) + len(operation.Value)
		if usesBlobFile(operation) {
			batch.hasBlobFiles = true
			batch.blobFileBytes += operation.Blob.FileSize
		} else if hasLocation(operation.Kind) {
			batch.dataBytes += len(operation.Blob.Data)
		}
	}
	batch.size += batch.dataBytes
	return batch
}

func usesBlobFile(operation *Operation) bool {
	return operation.Kind == OperationPutBlob && operation.Blob.FileID != 0
}

// Validate returns the error with which every Store refuses b, or nil.
func (b *Batch) Validate() error { return validateBatch(new(measureBatch(b.Operations, nil))) }

func validateBatch(batch *queuedBatch) error {
	if batch.size > MaxBatchBytes {
		return rpc.Errorf(rpc.CodeInvalid, "batch size=%d exceeds the limit of %d bytes", batch.size, MaxBatchBytes)
	}
	for i := range batch.operations {
		operation := &batch.operations[i]
		if !isValidClientOperation(operation.Kind, operation.Key) {
			return rpc.Errorf(rpc.CodeInvalid, "invalid operation: kind=%d key=%q", operation.Kind, operation.Key)
		}
	}
	return nil
}

// Commit implements Store. Keys of the key-value space must start with a byte other than zero.
func (d *Device) Commit(batch *Batch, done func(error)) error {
	if d.isStopped() {
		return ErrOffline
	}
	if d.options.ReadOnly {
		return errReadOnly
	}
	queued := measureBatch(batch.Operations, done)
	if err := validateBatch(&queued); err != nil {
		return err
	}
	if queued.size > 0 {
		if err := d.reserveSpace(int64(queued.size), batch.UsesReserve); err != nil {
			return err
		}
	}
	err := d.enqueueBatch(queued)
	if err != nil {
		d.space.reservedBytes.Add(-int64(queued.size))
	}
	return err
}

// enqueueBatch passes the space reservation of batch to the commit workers, unless it fails.
func (d *Device) enqueueBatch(batch queuedBatch) error {
	q := &d.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d.isStopped() {
		return ErrOffline
	}
	if len(q.batches) >= maxQueuedBatchCount || q.queuedBytes >= maxQueuedBytes {
		return ErrOverloaded
	}
	if batch.hasBlobFiles {
		if err := d.files.claimPrepared(batch.operations); err != nil {
			return err
		}
	}
	q.batches = append(q.batches, batch)
	q.queuedBytes += batch.size
	if !q.isWriting && len(q.batches) == 1 {
		q.changed.Signal()
	}
	return nil
}

func (d *Device) requestSeal() {
	if !d.options.ReadOnly {
		// A stopped device writes nothing, and a full queue is followed by another seal.
		_ = d.enqueueBatch(queuedBatch{isSeal: true, done: func(error) {}})
	}
}

func (d *Device) scheduleSeal() { d.queue.sealTimer.Reset(d.options.tuning.sealDelay) }

func (d *Device) startCommitWorkers() {
	d.queue.sealTimer = time.AfterFunc(d.options.tuning.sealDelay, d.requestSeal)
	for range 2 {
		d.workers.Go(func() {
			var group []queuedBatch
			for group = d.takeGroup(group); len(group) > 0; group = d.takeGroup(group) {
				d.commitGroup(group)
				clear(group)
			}
		})
	}
}

// takeGroup waits for batches and sets isWriting. It returns none once the device has stopped and
// the queue is empty. It reuses the memory of spare.
func (d *Device) takeGroup(spare []queuedBatch) []queuedBatch {
	q := &d.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isWriting || len(q.batches) == 0 {
		if len(q.batches) == 0 && d.isStopped() {
			q.changed.Broadcast()
			return nil
		}
		q.changed.Wait()
	}
	q.isWriting = true
	if q.queuedBytes > 0 && q.queuedBytes < maxDelayedBytes {
		q.mutex.Unlock()
		q.window.waitForBatches()
		q.mutex.Lock()
	}
	count, groupBytes := 0, 0
	for count < len(q.batches) && groupBytes < maxGroupBytes {
		groupBytes += q.batches[count].size
		count++
		// A seal starts a new frame, because it vouches only for earlier frames.
		if count < len(q.batches) && q.batches[count].isSeal {
			break
		}
	}
	q.window.machineWindow.RecordBatch(count)
	group := q.batches[:count]
	rest := q.batches[count:]
	q.batches = spare[:0]
	q.batches = append(q.batches, rest...)
	clear(rest)
	q.queuedBytes -= groupBytes
	return group
}

func (d *Device) commitGroup(group []queuedBatch) {
	var header frameHeader
	var encoded []byte
	groupBytes, blobFileBytes := 0, 0
	for i := range group {
		blobFileBytes += group[i].blobFileBytes
		groupBytes += group[i].size
		header.dataBytes += uint32(group[i].dataBytes)
	}
	needsFrame := groupBytes > 0 || group[0].isSeal
	err := d.getFailure()
	if err == nil && needsFrame {
		frame := buffer.Get(frameHeaderBytes + groupBytes)
		defer frame.Release()
		startedAt := time.Now()
		encoded, err = d.writeGroup(group, frame.Data, &header)
		if observe := d.options.ObserveCommit; observe != nil && err == nil {
			observe(time.Since(startedAt), len(encoded)-frameHeaderBytes+blobFileBytes)
		}
	}
	if err != nil {
		// The failure is recorded before the other worker can write the next frame.
		_ = d.fail(err)
	}

	q := &d.queue
	q.applyMutex.Lock()
	defer q.applyMutex.Unlock()
	q.mutex.Lock()
	q.isWriting = false
	if len(q.batches) > 0 {
		q.changed.Signal()
	}
	q.mutex.Unlock()

	if err = d.getFailure(); err == nil && needsFrame {
		err = d.applyFrame(&header, encoded)
	}
	d.space.reservedBytes.Add(-int64(groupBytes + blobFileBytes))
	if err != nil {
		err = d.fail(err)
	} else if groupBytes > 0 {
		d.scheduleSeal()
	}
	for i := range group {
		group[i].done(err)
	}
}

// writeGroup encodes group into frame, makes it durable and returns the part of frame that it has used.
func (d *Device) writeGroup(group []queuedBatch, frame []byte, header *frameHeader) ([]byte, error) {
	if err := d.rotateSegmentIfFull(); err != nil {
		return nil, err
	}
	header.kind = frameKindGroup
	dataOffset := frameHeaderBytes
	frame = frame[:frameHeaderBytes+int(header.dataBytes)]
	for _, batch := range group {
		if len(batch.operations) > 0 && isClientOperation(batch.operations[0].Kind) {
			d.log.sequence++
		}
		for i := range batch.operations {
			operation := &batch.operations[i]
			var address location
			if usesBlobFile(operation) {
				address.fileName = fileName{isBlobFile: true, id: operation.Blob.FileID}
				address.size = uint32(operation.Blob.FileSize)
			} else if hasLocation(operation.Kind) {
				address = d.locateLoggedBlob(dataOffset, len(operation.Blob.Data))
				dataOffset += copy(frame[dataOffset:], operation.Blob.Data)
			}
			frame = appendOperation(frame, operation, address)
		}
	}
	return frame, d.writeFrame(frame, header)
}

// locateLoggedBlob returns the location of size bytes at frameOffset in the next frame.
func (d *Device) locateLoggedBlob(frameOffset, size int) location {
	if size <= d.options.tuning.maxInlineBytes {
		return location{isInline: true, offset: uint32(frameOffset - frameHeaderBytes), size: uint32(size)}
	}
	return location{fileName: fileName{id: d.log.position.segmentID}, offset: uint32(d.log.position.offset) + uint32(frameOffset), size: uint32(size)}
}
