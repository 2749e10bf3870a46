package register

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestDenseTableKeepsElementsWhileItGrows(t *testing.T) {
	t.Parallel()
	const writerCount, elementCount = 4, 100 * tableChunkLength
	var table denseTable[atomic.Int64]
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for index := range elementCount {
				table.getElement(index).Add(int64(index))
			}
		})
	}
	writers.Wait()
	for index := range elementCount {
		if sum := table.getElement(index).Load(); sum != int64(writerCount*index) {
			t.Fatalf("index=%d: sum=%d, expected %d", index, sum, writerCount*index)
		}
	}
}
