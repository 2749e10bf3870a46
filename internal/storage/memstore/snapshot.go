package memstore

import (
	"bytes"
	"fmt"

	"github.com/tidwall/btree"

	"ringstore/internal/storage"
)

type blob struct{ header, data []byte }

// Snapshot is the durable state of a Store. Its trees are copied on write and its slices never change.
type Snapshot struct {
	values    *btree.Map[string, []byte]
	blobs     *btree.Map[string, blob]
	sequence  uint64
	blobBytes uint64
}

func (s *Snapshot) clone() Snapshot {
	return Snapshot{values: s.values.Copy(), blobs: s.blobs.Copy(), sequence: s.sequence, blobBytes: s.blobBytes}
}

// applyBatch copies the slices of batch only now, as a real device does, so that a caller that
// reuses them before its callback fails in tests too.
func (s *Snapshot) applyBatch(batch *storage.Batch) {
	if len(batch.Operations) > 0 {
		s.sequence++
	}
	for _, operation := range batch.Operations {
		key, value := string(operation.Key), bytes.Clone(operation.Value)
		switch operation.Kind {
		case storage.OperationSet:
			s.values.Set(key, value)
		case storage.OperationDelete:
			s.values.Delete(key)
		case storage.OperationPutBlob:
			previous, _ := s.blobs.Set(key, blob{header: value, data: bytes.Clone(operation.Blob.Data)})
			s.blobBytes += uint64(len(operation.Blob.Data)) - uint64(len(previous.data))
		case storage.OperationSetBlobHeader:
			if stored, found := s.blobs.Get(key); found {
				s.blobs.Set(key, blob{header: value, data: stored.data})
			}
		case storage.OperationDeleteBlob:
			previous, _ := s.blobs.Delete(key)
			s.blobBytes -= uint64(len(previous.data))
		default:
			panic(fmt.Sprintf("memstore: unknown operation kind=%d", operation.Kind))
		}
	}
}
