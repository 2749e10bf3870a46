package object

import (
	"testing"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

func TestMemoryEstimatesCoverPooledBuffers(t *testing.T) {
	t.Parallel()
	measureBuffer := func(size int) int64 {
		pooled := buffer.Get(size)
		defer pooled.Release()
		return int64(cap(pooled.Data))
	}
	for _, size := range []int{20 << 10, 300 << 10, 1100 << 10} {
		whole, fragment := measureBuffer(size), measureBuffer(size/ring.DataFragmentCount)
		hotDownload, coldDownload := whole, whole+8*fragment
		if size > maxBufferedSize {
			hotDownload = measureBuffer(blob.MaxSegmentSize) + measureBuffer(encryption.SealedChunkSize)
			coldDownload = hotDownload
		}
		for name, sizes := range map[string][2]int64{
			"hot upload":    {EstimatePutMemory(ring.Hot, int64(size)), whole + int64(size)},
			"cold upload":   {EstimatePutMemory(ring.Cold, int64(size)), 12*fragment + int64(size)},
			"hot read":      {estimateBufferedReadMemory(ring.Hot, int64(size)), whole},
			"cold read":     {estimateBufferedReadMemory(ring.Cold, int64(size)), whole + 8*fragment},
			"hot download":  {EstimateGetMemory(ring.Hot, int64(size)), hotDownload},
			"cold download": {EstimateGetMemory(ring.Cold, int64(size)), coldDownload},
		} {
			if estimate, used := sizes[0], sizes[1]; estimate < used {
				t.Errorf("%s of size=%d has estimate=%d, expected at least %d", name, size, estimate, used)
			}
		}
	}
}
