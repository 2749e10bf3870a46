package storage

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ringstore/internal/base/sched"
	"ringstore/internal/base/storageerr"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// buildFullOptions has a write-ahead log that is large enough to start and free space with.
func buildFullOptions(filesystem *faultFS) Options {
	options := buildFaultOptions(filesystem)
	options.tuning.walBytes = 2 << 20
	return options
}

func setValueWithReserve(device *Device, key string, value []byte) error {
	batch := Batch{UsesReserve: true}
	batch.Set([]byte(key), value)
	return CommitAndWait(sched.System{}, device, &batch)
}

// closeFullDevice accepts the error of an index flush that was still waiting for space.
func closeFullDevice(t *testing.T, device *Device) {
	t.Helper()
	if err := device.Close(); !storageerr.IsOutOfSpace(err) {
		testutil.RequireNoError(t, err)
	}
}

// A capacity of 1 stands for another program that takes every byte that the device frees.
func TestRepeatedStartsOnFullFilesystem(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFullOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", []byte("data")), device.Close()))
	filesystem.capacityBytes = 1
	filler := make([]byte, 8000)
	for incarnation := range 20 {
		device = openDevice(t, buildFullOptions(filesystem))
		if device.Status().HasLostData {
			t.Fatalf("incarnation=%d: the device reports a loss", incarnation)
		}
		err := setValueWithReserve(device, "incarnation", fmt.Append(nil, incarnation))
		testutil.RequireNoError(t, err)
		for err == nil {
			err = setValueWithReserve(device, "filler", filler)
		}
		if !errors.Is(err, ErrNoSpace) {
			t.Fatalf("setValueWithReserve() = %v, expected ErrNoSpace", err)
		}
		expectContents(t, device, contents{"data key": "data", "value incarnation": fmt.Sprint(incarnation), "value filler": string(filler)})
		closeFullDevice(t, device)
		filesystem = filesystem.cloneAfterPowerLoss(selectRandomly(incarnation))
	}
}

func TestStartOnFullFilesystemWhileIndexCompactionIsDue(t *testing.T) {
	const flushCount = 20
	filesystem := newFaultFS()
	device := openDevice(t, buildFullOptions(filesystem))
	testutil.RequireNoError(t, device.Close())
	database := testutil.MustSucceed(pebble.Open(device.paths.getIndexPath(), &pebble.Options{
		FS: filesystem, Logger: indexLogger{index: device.index}, DisableWAL: true,
		DisableAutomaticCompactions: true, L0StopWritesThreshold: 2 * flushCount,
	}))
	for range flushCount {
		testutil.RequireNoError(t, errors.Join(database.Set([]byte("key"), []byte("old"), pebble.NoSync), database.Flush()))
	}
	testutil.RequireNoError(t, database.Close())

	filesystem.capacityBytes = 1
	device = openDevice(t, buildFullOptions(filesystem))
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	expectContents(t, device, contents{"value key": "old", "value incarnation": "2"})

	filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
	testutil.RequireNoError(t, waitUntil("the index is compacted", func() bool { return device.index.database.Metrics().Compact.Count > 0 }))
	testutil.RequireNoError(t, device.Close())
}

// An index write that waits for space can report ENOSPC before the device has sampled the filesystem.
func TestLogIsWritableAfterIndexLacksSpace(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.maintenanceInterval = time.Hour
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", make([]byte, 4<<20)), device.Close()))
	filesystem.capacityBytes = 1
	device = openDevice(t, options)
	device.space.mutex.Lock()
	device.space.sampleTime, device.space.sampleBytes = time.Time{}, 0
	device.space.mutex.Unlock()
	device.space.recordOutOfSpace()
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	closeFullDevice(t, device)
}

func TestDeviceOpenedOnFullFilesystemFreesSpace(t *testing.T) {
	const blobCount, fillerBytes = 200, 64 << 10
	for name, blobBytes := range map[string]int{"segments": 1900, "files": 4096} {
		t.Run(name, func(t *testing.T) {
			filesystem := newFaultFS()
			device := openDevice(t, buildFullOptions(filesystem))
			for key := range blobCount {
				testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, blobBytes)))
			}
			// The second flush records that the first was durable.
			for range 2 {
				testutil.RequireNoError(t, setValueWithReserve(device, "filler", make([]byte, fillerBytes)))
				testutil.RequireNoError(t, waitUntil("the index is flushed past the segment of the filler", func() bool {
					table := device.segments
					table.mutex.Lock()
					defer table.mutex.Unlock()
					return table.flushedID.Load() == table.appliedID && table.segments[table.appliedID].fileBytes < fillerBytes
				}))
			}
			testutil.RequireNoError(t, device.Close())
			fullBytes := countDataBytes(filesystem)
			filesystem.capacityBytes = 1

			device = openDevice(t, buildFullOptions(filesystem))
			for key := range blobCount {
				if key%10 != 0 {
					testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
				}
			}
			testutil.RequireNoError(t, waitUntil("half of the blob bytes are free", func() bool {
				return countDataBytes(filesystem) < fullBytes-blobCount*blobBytes/2
			}))
			expected := testutil.MustSucceed(readContents(device))
			closeFullDevice(t, device)
			device = openDevice(t, buildFullOptions(filesystem.cloneAfterPowerLoss(selectNone)))
			if state, err := readContents(device); err != nil || !maps.Equal(state, expected) {
				t.Errorf("readContents() = %d entries, %v, expected the %d entries from before the power loss", len(state), err, len(expected))
			}
			closeFullDevice(t, device)
		})
	}
}

func TestPowerLossAtEveryCallAfterOpenOnFullFilesystem(t *testing.T) {
	start := crashPoint{"full filesystem", buildClosedDevice(t), uint64(len(workloadBatches))}
	start.filesystem.capacityBytes = 1
	points, err := start.recordCrashPoints(func(filesystem *faultFS, _ *atomic.Uint64) error {
		device := openDevice(t, buildFullOptions(filesystem))
		filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
		return errors.Join(waitUntil("the first segment is removed", func() bool {
			device.committer.requestSeal()
			_, err := filesystem.Stat(firstSegmentPath)
			return err != nil
		}), device.Close())
	})
	testutil.RequireNoError(t, err)
	runCases(t, len(points), func(i int) error {
		points[i].filesystem.capacityBytes = 1 << 40
		return errors.Join(points[i].verifyRestarts(2), points[i].losePower(selectRandomly(i)).verifyRestarts(1))
	})
}

// Writers outrun the estimate of the free space, which must not let them take the space that a start needs.
func TestStartAfterPowerLossUnderLoadOnFullFilesystem(t *testing.T) {
	// A large frame stands for the batches that were all admitted before the first write lacked space.
	for _, frameBytes := range []int{4 << 10, 400 << 10, 2000 << 10, 5 << 20} {
		t.Run(fmt.Sprint(frameBytes), func(t *testing.T) { verifyStartAfterPowerLossUnderLoad(t, frameBytes) })
	}
}

func verifyStartAfterPowerLossUnderLoad(t *testing.T, frameBytes int) {
	testutil.SetTimeout(t, 3*time.Minute)
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.maintenanceInterval, options.tuning.minSegmentBytes = 100*time.Millisecond, 1<<30
	options.tuning.fileThresholdBytes, options.tuning.maxWALFrameBytes = 1<<30, 512<<10
	device := openDevice(t, options)
	testutil.RequireNoError(t, putBlob(device, "first", make([]byte, 4096)))
	var acknowledgedCount atomic.Uint64
	var isRefused atomic.Bool
	filesystem.runLocked(func() { filesystem.capacityBytes, filesystem.hasHiddenQuota = 1, true })
	go func() {
		for key := 0; putBlob(device, fmt.Sprint(key), make([]byte, frameBytes)) == nil; key++ {
			acknowledgedCount.Add(1)
		}
		isRefused.Store(true)
	}()
	testutil.RequireNoError(t, waitUntil("the writer stops", func() bool {
		previousCount := acknowledgedCount.Load()
		time.Sleep(2 * options.tuning.maintenanceInterval)
		return isRefused.Load() || acknowledgedCount.Load() == previousCount
	}))
	minSequence := acknowledgedCount.Load() + 1
	var image *faultFS
	filesystem.runLocked(func() { image = filesystem.cloneAfterPowerLoss(selectRandomly(1)) })
	closeFullDevice(t, device)

	options.FS = image
	device = openDevice(t, options)
	if status := device.Status(); status.Sequence < minSequence || status.HasLostData {
		t.Errorf("status=%+v, expected at least sequence=%d and no loss", status, minSequence)
	}
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	for key := range 100 {
		testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
	}
	closeFullDevice(t, device)
}

// Another program has taken all free space once. The deletes write many times the size of the write-ahead log.
func TestDeletesContinueOnFullFilesystem(t *testing.T) {
	const blobCount, blobBytes = 300, 16 << 10
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.walBytes, options.tuning.reserveStepBytes = 1<<20, 64<<10
	options.tuning.minSegmentBytes, options.tuning.fileThresholdBytes = 256<<10, 1<<20
	device := openDevice(t, options)
	for key := range blobCount {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, blobBytes)))
	}
	testutil.RequireNoError(t, waitUntil("the reserve file is allocated", func() bool {
		return device.space.measure().reserveFileBytes == 32*options.tuning.reserveStepBytes
	}))
	testutil.RequireNoError(t, device.Close())
	filesystem.capacityBytes = filesystem.countUsedBytes()

	device = openDevice(t, options)
	// A delete first rewrites a record, which frees nothing.
	for key := range 3 * blobCount {
		testutil.RequireNoError(t, waitUntil("the segments catch up", func() bool {
			return device.wal.getUsedBytes() < device.log.getShareBytes(ordinaryShare)
		}))
		testutil.RequireNoError(t, setValueWithReserve(device, fmt.Sprint("record", key), make([]byte, 500)))
	}
	for key := range blobCount {
		testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
	}
	testutil.RequireNoError(t, waitUntil("writes resume", func() bool { return putBlob(device, "accepted", []byte("data")) == nil }))
	testutil.RequireNoError(t, device.Close())
}

func TestDeviceAboveCapacityStartsAndDeletes(t *testing.T) {
	const blobCount, blobBytes = 100, 16 << 10
	options := buildFaultOptions(newFaultFS())
	device := openDevice(t, options)
	for key := range blobCount {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, blobBytes)))
	}
	testutil.RequireNoError(t, device.Close())

	options.CapacityBytes = blobCount * blobBytes / 2
	device = openDevice(t, options)
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	if err := putBlob(device, "refused", []byte("data")); !errors.Is(err, ErrNoSpace) {
		t.Errorf("putBlob() = %v, expected ErrNoSpace", err)
	}
	for size, expectedErr := range map[uint64]error{100: nil, options.CapacityBytes / 4: ErrNoSpace} {
		batch := Batch{UsesReserve: true}
		batch.PutBlob([]byte("page"), nil, PreparedBlob{Data: make([]byte, size)})
		if err := CommitAndWait(sched.System{}, device, &batch); !errors.Is(err, expectedErr) {
			t.Errorf("a blob of size=%d that uses the reserve: error=%v, expected %v", size, err, expectedErr)
		}
	}
	for key := range blobCount {
		testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
	}
	testutil.RequireNoError(t, waitUntil("writes resume", func() bool { return putBlob(device, "accepted", []byte("data")) == nil }))
	testutil.RequireNoError(t, device.Close())
}

func TestOrdinaryWritesLeaveHalfOfWALWhileSegmentsLag(t *testing.T) {
	options := buildFaultOptions(newFaultFS())
	options.tuning.sealDelay = time.Hour
	device := openDevice(t, options)
	defer device.Close()
	device.segmentFiles.writeMutex.Lock()
	defer device.segmentFiles.writeMutex.Unlock()
	for key := 0; device.log.fitsWAL(directio.BlockBytes/2, frameClass{ordinaryBytes: directio.BlockBytes / 2, share: reserveShare}); key++ {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), []byte{1}))
		if usedBytes := device.wal.getUsedBytes(); usedBytes > options.tuning.walBytes/2 {
			t.Fatalf("ordinary writes have taken used_bytes=%d of the write-ahead log", usedBytes)
		}
	}
	testutil.RequireNoError(t, deleteBlobWithReserve(device, "0"))
}
