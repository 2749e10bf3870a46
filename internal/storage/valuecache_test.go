package storage

import (
	"math"
	"math/rand/v2"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestValueCacheGrowsOnlyAsFarAsReadsGain(t *testing.T) {
	const capacityBytes, keyCount = 1 << 20, 1 << 20
	random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, meanCacheEntryBytes-8)
	for name, load := range map[string]struct {
		drawKey       func() uint64
		isWrite       bool
		expectedBytes int64
	}{
		"writes":        {drawKey: random.Uint64, isWrite: true, expectedBytes: capacityBytes},
		"uniform reads": {drawKey: func() uint64 { return random.Uint64N(keyCount) }, expectedBytes: capacityBytes},
		"Zipf reads": {
			drawKey: func() uint64 { return uint64(math.Pow(keyCount/64, random.Float64())) }, expectedBytes: maxReuseFactor * capacityBytes,
		},
	} {
		var cache valueCache
		cache.initialize(capacityBytes)
		for range 200_000 {
			key := byteOrder.AppendUint64(nil, load.drawKey())
			if load.isWrite {
				cache.updateValue(key, value, true)
			} else if _, isFound := cache.findValue(key, hashKey(key)); !isFound {
				cache.addValue(key, hashKey(key), value, 0)
			}
		}
		if byteCount := cache.table.Load().byteCount.Load(); byteCount > load.expectedBytes || byteCount <= load.expectedBytes/2 {
			t.Errorf("%s: byte_count=%d, expected at most %d and over half of that", name, byteCount, load.expectedBytes)
		}
	}
}

func TestEvictedBlobsLeaveTheCacheAndStayReadable(t *testing.T) {
	device := openTemporaryDevice(t)
	isCached := func(key string) bool {
		indexKey := appendBlobKey(nil, []byte(key))
		_, isFound := device.index.cache.findValue(indexKey, hashKey(indexKey))
		return isFound
	}
	expected := contents{}
	for _, key := range []string{"kept", "evicted in the buffer", "evicted in the cache", "trashed"} {
		testutil.RequireNoError(t, putBlob(device, key, []byte(key)))
		expected["data "+key] = key
	}
	device.EvictBlob([]byte("evicted in the buffer"))
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	device.EvictBlob([]byte("evicted in the cache"))
	expected["header trashed"] = "new"
	testutil.RequireNoError(t, prepareAndCommit(device, Operation{Kind: OperationSetBlobHeader, Key: []byte("trashed"), Value: []byte("new")}))
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	for _, key := range []string{"kept", "evicted in the buffer", "evicted in the cache", "trashed"} {
		if isCached(key) != (key == "kept") {
			t.Errorf("key=%q: is_cached=%v", key, isCached(key))
		}
	}
	expectContents(t, device, expected)
}
