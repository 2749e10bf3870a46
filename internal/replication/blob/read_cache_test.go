package blob

import (
	"bytes"
	"testing"

	"ringstore/internal/base/buffer"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

func TestCachedRangesMatchContents(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const capacity = 5 * maxHotSpanSize
		c.client.EnableReadCache(capacity)
		for _, size := range []int{quorum.MinLargeSize + 1, 8*blockSize + 3, getMaxExtentSize(c.policy) + maxHotSpanSize + 7} {
			upload, contents := c.uploadBlob(size)
			c.corruptCopy(upload.Ref, 0, 10)
			c.deleteCopy(upload.Ref, 1)
			before := c.client.CacheStatistics()
			for range 40 {
				offset := c.world.Random.IntN(size)
				c.checkRange(upload.Ref, contents, offset, c.world.Random.IntN(size-offset+1)>>c.world.Random.IntN(8))
			}
			if after := c.client.CacheStatistics(); after.HitCount == before.HitCount && before.Size < capacity/2 || after.Size > capacity {
				t.Errorf("size=%d: statistics=%+v, expected hits within capacity=%d", size, after, capacity)
			}
		}
	})
}

func TestReadCacheFollowsPopularity(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const size = 9 * blockSize
		// The cache holds one chunk, whose pooled buffer also has room for the checksums.
		c.client.EnableReadCache(maxHotSpanSize + maxHotSpanSize/32)
		reads := c.recordReads()
		countRequests := func(upload *Upload, contents []byte, readCount int) int {
			for range readCount {
				*reads = nil
				c.checkRange(upload.Ref, contents, blockSize+1, 10)
			}
			return len(*reads)
		}
		for generation := range 3 {
			popular, popularContents := c.uploadBlob(size)
			if count := countRequests(popular, popularContents, 200); count != 0 {
				t.Errorf("generation=%d: the last read of a popular blob has request_count=%d, expected 0", generation, count)
			}
			for range 3 {
				scanned, contents := c.uploadBlob(size)
				countRequests(scanned, contents, 1)
			}
			if count := countRequests(popular, popularContents, 1); count != 0 {
				t.Errorf("generation=%d: request_count=%d after a scan, expected 0", generation, count)
			}
		}
	})
}

func TestRangesAdmitAChunkAfterTwiceItsSize(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.client.EnableReadCache(DefaultReadCacheBytes)
		upload, contents := c.uploadBlob(getMaxExtentSize(c.policy))
		for index, length := range []int{blockSize, maxHotSpanSize} {
			initialSize, readCount := c.client.CacheStatistics().Size, 0
			for ; c.client.CacheStatistics().Size == initialSize && readCount < 100; readCount++ {
				c.checkRange(upload.Ref, contents, index*maxHotSpanSize, length)
			}
			if expected := 2 * maxHotSpanSize / length; readCount != expected {
				t.Errorf("length=%d: admitted after read_count=%d, expected %d", length, readCount, expected)
			}
		}
	})
}

func TestEvictedChunkStaysValidForItsReader(t *testing.T) {
	var client Client
	client.EnableReadCache(maxHotSpanSize)
	addChunk := func(index uint8) {
		owner := buffer.Get(quorum.MinLargeSize)
		defer owner.Release()
		copy(owner.Data, bytes.Repeat([]byte{index}, quorum.MinLargeSize))
		client.cache.addChunk(chunkID{index: index}, rpc.Payload{Data: owner.Data, Owner: owner})
	}
	addChunk(0)
	held, _ := client.cache.findChunk(chunkID{}, 1)
	defer held.Owner.Release()
	for index := range uint8(20) {
		addChunk(index + 1)
	}
	if found, _ := client.cache.findChunk(chunkID{}, 1); found.Data != nil {
		t.Error("the oldest chunk was not evicted")
	}
	if !bytes.Equal(held.Data, make([]byte, quorum.MinLargeSize)) {
		t.Error("the buffer of an evicted chunk was reused while a reader held it")
	}
}
