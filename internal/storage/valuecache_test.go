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

// openDeviceWithUncachedBlobs stores a blob for each of keys in the tables. One set of the value cache holds them all.
func openDeviceWithUncachedBlobs(t *testing.T, keys [cacheWayCount]string) (*Device, contents) {
	device, stored := openTemporaryDevice(t), contents{}
	for _, key := range keys {
		testutil.RequireNoError(t, putBlob(device, key, []byte(key)))
		device.EvictBlob([]byte(key))
		stored["data "+key] = key
	}
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	return device, stored
}

func TestScanCachesOnlyTheRangesWithFillsCache(t *testing.T) {
	keys := [...]string{"a", "b", "c", "d"}
	device, expected := openDeviceWithUncachedBlobs(t, keys)
	listCachedKeys := func() (cachedKeys string) {
		for _, key := range keys {
			indexKey := appendBlobKey(nil, []byte(key))
			if _, isFound := device.index.cache.findValue(indexKey, hashKey(indexKey)); isFound {
				cachedKeys += key
			}
		}
		return cachedKeys
	}
	ranges := []KeyRange{{Lower: []byte("a"), Upper: []byte("b")}, {Lower: []byte("b"), Upper: []byte("d"), FillsCache: true}, {Lower: []byte("d")}}
	testutil.RequireNoError(t, device.ScanBlobs(ranges, func(_, _ []byte, _ int) bool { return true }))
	if cachedKeys := listCachedKeys(); cachedKeys != "bc" {
		t.Errorf("cached_keys=%q after the scan, expected \"bc\"", cachedKeys)
	}
	testutil.RequireNoError(t, prepareAndCommit(device,
		Operation{Kind: OperationSetBlobHeader, Key: []byte("b"), Value: []byte("new")}, Operation{Kind: OperationDeleteBlob, Key: []byte("c")}))
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	expected["header b"] = "new"
	delete(expected, "data c")
	expectContents(t, device, expected)
}

func TestScanDoesNotCacheAnEntryThatAFlushHasReplaced(t *testing.T) {
	device, expected := openDeviceWithUncachedBlobs(t, [...]string{"a", "b", "c", "d"})
	testutil.RequireNoError(t, device.ScanBlobs([]KeyRange{{FillsCache: true}}, func(key, _ []byte, _ int) bool {
		if string(key) == "a" {
			testutil.RequireNoError(t, prepareAndCommit(device, Operation{Kind: OperationSetBlobHeader, Key: []byte("b"), Value: []byte("new")}))
			testutil.RequireNoError(t, device.flusher.flushBuffer())
		}
		return true
	}))
	if header, _, err := device.ReadBlob([]byte("b"), 0, nil); string(header) != "new" || err != nil {
		t.Errorf("header=%q error=%v, expected \"new\"", header, err)
	}
	expected["header b"] = "new"
	expectContents(t, device, expected)
}
