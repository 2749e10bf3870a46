package register

import (
	"sync"
	"sync/atomic"
)

const tableChunkLength = 64

// denseTable maps small integers to elements that never move, and takes no lock to find one. The zero value
// holds the zero T at every index. It is safe for concurrent use.
type denseTable[T any] struct {
	// mutex serializes growth.
	mutex  sync.Mutex
	chunks atomic.Pointer[[]atomic.Pointer[[tableChunkLength]T]]
}

// getElement allocates memory in proportion to index, so the caller validates that.
func (t *denseTable[T]) getElement(index int) *T {
	chunkIndex := index / tableChunkLength
	if chunks := t.chunks.Load(); chunks != nil && chunkIndex < len(*chunks) {
		if chunk := (*chunks)[chunkIndex].Load(); chunk != nil {
			return &chunk[index%tableChunkLength]
		}
	}
	return &t.addChunk(chunkIndex)[index%tableChunkLength]
}

func (t *denseTable[T]) addChunk(chunkIndex int) *[tableChunkLength]T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chunks := t.chunks.Load()
	if chunks == nil || chunkIndex >= len(*chunks) {
		grown := make([]atomic.Pointer[[tableChunkLength]T], 2*chunkIndex+1)
		for index := 0; chunks != nil && index < len(*chunks); index++ {
			grown[index].Store((*chunks)[index].Load())
		}
		chunks = &grown
		t.chunks.Store(chunks)
	}
	(*chunks)[chunkIndex].CompareAndSwap(nil, new([tableChunkLength]T))
	return (*chunks)[chunkIndex].Load()
}
