package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestMemoryLimitsOfAllDevicesFitTheNode(t *testing.T) {
	for _, deviceCount := range []int64{1, 2, 24, 128} {
		limits := computeMemoryLimits(Options{MemoryBytes: DefaultMemoryBytes / deviceCount, tuning: defaultTuning})
		totalBytes := deviceCount * (limits.writeBufferBytes + maxReuseFactor*limits.cacheBytes + limits.maxBlockCacheBytes + limits.versionTableBytes)
		if totalBytes > DefaultMemoryBytes || limits.maxBlockCacheBytes < limits.cacheBytes ||
			limits.versionTableBytes < DefaultMemoryBytes/deviceCount/4 {
			t.Errorf("device_count=%d: limits=%+v have total_bytes=%d, expected at most %d", deviceCount, limits, totalBytes, DefaultMemoryBytes)
		}
	}
}

func TestDeviceStaysWithinItsMemory(t *testing.T) {
	const memoryBytes, recordCount = 1 << 20, 50_000
	device := openDevice(t, Options{Directory: t.TempDir(), ClusterID: "test", DeviceID: 1, AllowEmpty: true, MemoryBytes: memoryBytes})
	defer device.Close()
	testutil.RequireNoError(t, storeRecords(device, 0, recordCount))
	testutil.WaitUntil(t, time.Minute, "the write buffer was flushed", func() bool { return device.index.countBufferBytes() <= memoryBytes/4 })
	if cachedBytes := device.index.cache.table.Load().byteCount.Load(); cachedBytes == 0 || cachedBytes > memoryBytes/4 {
		t.Errorf("cached_bytes=%d, expected from 1 to %d", cachedBytes, memoryBytes/4)
	}
}

// sampledFS counts the samples of its free space.
type sampledFS struct {
	vfs.FS
	sampleCount    atomic.Int64
	availableBytes atomic.Uint64
}

func (f *sampledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.sampleCount.Add(1)
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 1 << 40, UsedBytes: 1<<40 - f.availableBytes.Load()}, nil
}

func TestIdleDeviceIsSampledOnlyByItsProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout = 15 * time.Second
		fs := &sampledFS{FS: newFaultFS()}
		fs.availableBytes.Store(1 << 39)
		options := buildFaultOptions(newFaultFS())
		options.FS, options.IndexDirectory, options.StallTimeout, options.tuning = fs, "", stallTimeout, defaultTuning
		device := openDevice(t, options)
		defer device.Close()
		pollStatus := func(duration time.Duration) Status {
			for range duration / (250 * time.Millisecond) {
				device.Status()
				time.Sleep(250 * time.Millisecond)
			}
			return device.Status()
		}
		testutil.RequireNoError(t, storeRecords(device, 0, 1))
		pollStatus(5 * time.Second)
		fs.sampleCount.Store(0)
		pollStatus(4 * stallTimeout)
		if fs.sampleCount.Load() != 4 {
			t.Errorf("sample_count=%d, expected one for each of 4 probes", fs.sampleCount.Load())
		}
		fs.availableBytes.Store(0)
		if !pollStatus(stallTimeout).IsFull {
			t.Error("no probe has found the filesystem full")
		}
		fs.availableBytes.Store(1 << 39)
		if pollStatus(time.Second).IsFull {
			t.Error("a full device has not found the freed space within 1 s")
		}
	})
}

// identityCountingFS counts the openings of the identity file.
type identityCountingFS struct {
	vfs.FS
	openCount atomic.Int64
}

func (f *identityCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.PathBase(name) == identityName {
		f.openCount.Add(1)
	}
	return f.FS.Open(name, options...)
}

func TestEachProbeReadsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout, probeCount = 15 * time.Second, 4
		fs := &identityCountingFS{FS: newFaultFS()}
		options := buildFaultOptions(newFaultFS())
		options.FS, options.IndexDirectory, options.StallTimeout, options.tuning = fs, "", stallTimeout, defaultTuning
		defer openDevice(t, options).Close()
		time.Sleep(time.Second)
		fs.openCount.Store(0)
		time.Sleep(probeCount * stallTimeout)
		if actual := fs.openCount.Load(); actual != probeCount {
			t.Errorf("open_count=%d, expected %d", actual, probeCount)
		}
	})
}
