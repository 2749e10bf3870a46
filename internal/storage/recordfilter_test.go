package storage

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

func storeRecords(device *Device, first, count int) error {
	var batch Batch
	for index := range count {
		batch.Set(makeObjectKey(PrefixRecord, first+index), []byte{1})
	}
	return CommitAndWait(sched.System{}, device, &batch)
}

func countFilterHits(device *Device, first, count int) (hitCount int) {
	for index := range count {
		if device.index.records.current.Load().mayContain(makeObjectKey(PrefixRecord, first+index)) {
			hitCount++
		}
	}
	return hitCount
}

func TestRecordFilterHoldsRecordsStoredBeforeDuringAndAfterRebuild(t *testing.T) {
	const batchKeyCount = 50
	device := openDevice(t, buildFaultOptions(newFaultFS()))
	defer device.Close()
	storedCount := 2*filterScanKeyCount + 1
	testutil.RequireNoError(t, storeRecords(device, 0, storedCount))
	for round := range 3 {
		var rebuild errgroup.Group
		rebuild.Go(func() error { return device.index.rebuildRecordFilter(func() bool { return true }) })
		for batchIndex := range 40 {
			if batchIndex == 39 {
				testutil.RequireNoError(t, rebuild.Wait())
			}
			testutil.RequireNoError(t, storeRecords(device, storedCount, batchKeyCount))
			storedCount += batchKeyCount
		}
		if hitCount := countFilterHits(device, 0, storedCount); hitCount != storedCount {
			t.Fatalf("round=%d: the filter holds %d of %d records", round, hitCount, storedCount)
		}
	}
}

func TestLookupsBuildAndEnlargeRecordFilter(t *testing.T) {
	const probeCount = 2 * filterTriggerCount
	device := openDevice(t, buildFaultOptions(newFaultFS()))
	defer device.Close()
	for _, storedCount := range []int{1, 4 * minFilterKeyCount} {
		testutil.RequireNoError(t, storeRecords(device, 0, storedCount))
		testutil.RequireNoError(t, waitUntil("the filter rejects 98% of absent records", func() bool {
			for index := -probeCount; index <= 0; index++ {
				if value, err := device.Get(makeObjectKey(PrefixRecord, index)); err != nil || (value != nil) != (index == 0) {
					t.Fatalf("Get(index=%d) = %x, %v", index, value, err)
				}
			}
			return countFilterHits(device, -probeCount, probeCount) < probeCount/50
		}))
	}
}

func TestRecordFilterScansOneStepForEachTriggerCount(t *testing.T) {
	device := openDevice(t, buildFaultOptions(newFaultFS()))
	defer device.Close()
	testutil.RequireNoError(t, storeRecords(device, 0, 4*filterScanKeyCount))
	for stepCount := 1; stepCount <= 2; stepCount++ {
		for index := range filterTriggerCount {
			testutil.MustSucceed(device.Get(makeObjectKey(PrefixRecord, -1-index)))
		}
		testutil.RequireNoError(t, waitUntil("the scan has taken exactly one more step", func() bool {
			time.Sleep(50 * time.Millisecond)
			partial, coveredCount := device.index.records.partial.Load(), 0
			for index := 0; partial != nil && index < 4*filterScanKeyCount; index++ {
				if bytes.Compare(makeObjectKey(PrefixRecord, index), partial.upper) < 0 {
					coveredCount++
				}
			}
			return coveredCount == stepCount*(filterScanKeyCount-1)
		}))
	}
}

func TestBlockCacheFollowsIndexSize(t *testing.T) {
	blocks := newBlockCache(defaultCacheBytes, (1+maxCacheGrowthFactor)*defaultCacheBytes)
	defer blocks.cache.Unref()
	for _, testCase := range []struct{ tableMiB, expectedGrowthMiB int }{{100, 0}, {4800, 100}, {1 << 20, 256}, {960, 20}} {
		blocks.fitToIndex(int64(testCase.tableMiB) << 20)
		growthBytes := int(blocks.cache.MaxSize()) - len(blocks.releaseSteps)*cacheStepBytes - defaultCacheBytes - 2*memtableBytes
		if growthBytes != testCase.expectedGrowthMiB<<20 {
			t.Errorf("%+v: growth_bytes=%d", testCase, growthBytes)
		}
	}
}

func TestRecordsAreFoundWhileFilterIsPartial(t *testing.T) {
	const storedCount, stride = 8 * filterScanKeyCount, 7919
	device := openDevice(t, buildFaultOptions(newFaultFS()))
	defer device.Close()
	testutil.RequireNoError(t, storeRecords(device, 0, storedCount))
	var rebuild errgroup.Group
	rebuild.Go(func() error { return device.index.rebuildRecordFilter(func() bool { return true }) })
	for count := 0; count < storedCount && device.index.records.current.Load() == nil; count++ {
		index := count * stride % storedCount
		if value, err := device.Get(makeObjectKey(PrefixRecord, index)); value == nil {
			t.Fatalf("Get(index=%d) = nil, %v", index, err)
		}
	}
	testutil.RequireNoError(t, rebuild.Wait())
	upper := makeObjectKey(PrefixRecord, 0)
	empty := &partialFilter{&bloomFilter{words: make([]atomic.Uint64, 1)}, upper}
	if !empty.mayContain(upper) || empty.mayContain(upper[:1]) {
		t.Errorf("an empty partial filter must reject exactly the keys below upper=%x", upper)
	}
}
