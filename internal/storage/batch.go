package storage

import (
	"fmt"
	"time"

	"ringstore/internal/base/sched"
)

// OperationKind selects the effect of an Operation. The values are part of the log format.
type OperationKind uint8

// The operation kinds.
const (
	OperationSet OperationKind = iota + 1
	OperationDelete
	OperationPutBlob
	OperationSetBlobHeader
	OperationDeleteBlob
)

// PreparedBlob holds the bytes of a blob that is not committed yet.
type PreparedBlob struct {
	// Data holds the bytes, which the commit writes to the log. Store.PrepareBlobs replaces it with address if it is large.
	Data []byte
	// address locates bytes that are already durable.
	address *location
	// Stamp, such as a creation time, must be the same in every put of one key. If the stamps of new keys
	// mostly rise, storing a blob needs no index lookup. Violating the rule leaks space, never data.
	Stamp uint64
	// RunKeyLength, unless it is zero, is the length of a prefix of the key that other large blobs share, which are written and
	// read at about the same time. A hard disk stores them next to each other.
	RunKeyLength uint16
	Successor    Successor
}

// Successor tells whether another blob with the same prefix of PreparedBlob.RunKeyLength follows.
type Successor uint8

// The values of Successor.
const (
	SuccessorUnknown Successor = iota
	// SuccessorExpected means that the writer sends the next blob without waiting for this one.
	SuccessorExpected
	SuccessorNone
)

// Operation is one change in a Batch.
type Operation struct {
	Kind OperationKind
	Key  []byte
	// Value is the value of a key, or the header of a blob.
	Value []byte
	Blob  PreparedBlob
}

// Batch is a list of changes that commit atomically. It does not copy its slices.
type Batch struct {
	Operations []Operation
	// UsesReserve lets a batch that is needed to keep reading or to free space commit on a full device.
	UsesReserve bool
	// RestoresReads gives a batch with UsesReserve space that deletes cannot take, because an election or a recovery waits for it.
	RestoresReads bool
	// FreesNoSpace keeps a batch with UsesReserve and without RestoresReads from the space that deletes and their compactions need last.
	// One with blobs takes at most a quarter of the reserve.
	FreesNoSpace bool
	// PrecedesReclamation lets a batch with FreesNoSpace use more of that space, because the removal of other entries depends on it.
	PrecedesReclamation bool
	// FreesOnlyIndexSpace marks deletions that free nothing before a compaction. On a full device they get ErrCompacting until the earlier
	// ones are compacted, so that they never take the space of that compaction.
	FreesOnlyIndexSpace bool
	// memory is the chunk from which Allocate takes its results.
	memory []byte
}

// maxBatchChunkSize bounds the growth of Batch.memory, and what Reset keeps.
const maxBatchChunkSize = 16 << 10

// Allocate returns an empty slice with a capacity of size, for a key or a value. It is valid until Reset.
func (b *Batch) Allocate(size int) []byte {
	if cap(b.memory)-len(b.memory) < size {
		b.memory = make([]byte, 0, max(size, min(2*cap(b.memory), maxBatchChunkSize)))
	}
	start := len(b.memory)
	b.memory = b.memory[:start+size]
	return b.memory[start : start : start+size]
}

// Reset empties a batch that is not queued, and keeps its memory for the next one.
func (b *Batch) Reset() {
	// Zeros make a use after Reset fail at once.
	clear(b.memory)
	clear(b.Operations)
	*b = Batch{Operations: b.Operations[:0], memory: b.memory[:0]}
	if cap(b.memory) > maxBatchChunkSize {
		*b = Batch{}
	}
}

// Set stores a non-empty value under key.
func (b *Batch) Set(key, value []byte) {
	b.Operations = append(b.Operations, Operation{Kind: OperationSet, Key: key, Value: value})
}

// Delete removes key.
func (b *Batch) Delete(key []byte) {
	b.Operations = append(b.Operations, Operation{Kind: OperationDelete, Key: key})
}

// PutBlob stores a blob under key and replaces any previous one.
func (b *Batch) PutBlob(key, header []byte, blob PreparedBlob) {
	b.Operations = append(b.Operations, Operation{Kind: OperationPutBlob, Key: key, Value: header, Blob: blob})
}

// SetBlobHeader replaces the header of the blob under key. It does nothing if there is none.
func (b *Batch) SetBlobHeader(key, header []byte) {
	b.Operations = append(b.Operations, Operation{Kind: OperationSetBlobHeader, Key: key, Value: header})
}

// DeleteBlob removes the blob under key and frees its bytes. Only package removal calls it.
func (b *Batch) DeleteBlob(key []byte) {
	b.Operations = append(b.Operations, Operation{Kind: OperationDeleteBlob, Key: key})
}

// CommitAndWait commits batch and blocks until it is durable.
func CommitAndWait(runtime sched.Runtime, store Store, batch *Batch) error {
	var commitErr error
	signal := runtime.NewSignal()
	if err := store.Commit(batch, func(err error) { commitErr = err; signal.Notify() }); err != nil {
		return err
	}
	signal.Wait(time.Time{})
	return commitErr
}

type queuedBatch struct {
	operations []Operation
	done       func(error)
	// dataBytes counts the blob bytes that go into the log. size bounds all bytes that do.
	dataBytes, size int
	// preparedBytes is the space that PrepareBlobs has reserved for large blobs.
	preparedBytes int
	// share is the part of the write-ahead log that the batch may use.
	share    int64
	priority Priority
	// isInternal marks a batch of the device itself, which Status.Sequence does not count.
	isInternal bool
	// isSeal asks for a frame even without operations. Such a frame proves to recovery that the
	// frame before it was durable, so that damage to that one is not mistaken for a torn write.
	isSeal bool
	// hasLabels means that dataBytes and size include the labels of the blobs.
	hasLabels bool
}

func measureBatch(operations []Operation, done func(error)) queuedBatch {
	batch := queuedBatch{operations: operations, done: done, share: ordinaryShare}
	for i := range operations {
		operation := &operations[i]
		batch.size += maxOperationOverhead + len(operation.Key) + len(operation.Value)
		if address := operation.getPreparedAddress(); address != nil {
			batch.preparedBytes += int(address.getPreparedBytes())
		} else if hasLocation(operation.Kind) {
			batch.dataBytes += len(operation.Blob.Data)
		}
	}
	batch.size += batch.dataBytes
	return batch
}

// getPreparedAddress returns nil unless o stores a blob whose bytes are already durable.
func (o *Operation) getPreparedAddress() *location {
	if !hasLocation(o.Kind) {
		return nil
	}
	return o.Blob.address
}

// getPreparedBytes returns the space that a large blob counts for.
func (l location) getPreparedBytes() int64 {
	if l.isBlobFile {
		return int64(l.size)
	}
	return l.getRecordRange().getSize()
}

// Validate returns the error with which every Store refuses b, or nil.
func (b *Batch) Validate() error { return validateBatch(new(measureBatch(b.Operations, nil))) }

func validateBatch(batch *queuedBatch) error {
	if batch.size > MaxBatchBytes {
		return fmt.Errorf("%w: batch size=%d exceeds the limit of %d bytes", ErrInvalid, batch.size, MaxBatchBytes)
	}
	for i := range batch.operations {
		operation := &batch.operations[i]
		if !isValidClientOperation(operation.Kind, operation.Key) {
			return fmt.Errorf("%w: operation has kind=%d key=%q", ErrInvalid, operation.Kind, operation.Key)
		}
	}
	return nil
}
