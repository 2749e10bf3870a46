package storage

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ringstore/internal/sched"
	"ringstore/internal/testutil"
)

func setValueWithReserve(device *Device, key string, value []byte) error {
	batch := Batch{UsesReserve: true}
	batch.Set([]byte(key), value)
	return CommitAndWait(sched.System{}, device, &batch)
}

// closeFullDevice accepts the error of an index flush that was still waiting for space.
func closeFullDevice(t *testing.T, device *Device) {
	t.Helper()
	if err := device.Close(); !isOutOfSpace(err) {
		testutil.RequireNoError(t, err)
	}
}

// A capacity of 1 stands for another program that takes every byte that the device frees.
func TestRepeatedStartsOnFullFilesystem(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFaultOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", []byte("data")), device.Close()))
	filesystem.capacityBytes = 1
	filler := make([]byte, 8000)
	for incarnation := range 20 {
		device = openDevice(t, buildFaultOptions(filesystem))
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
	device := openDevice(t, buildFaultOptions(filesystem))
	testutil.RequireNoError(t, device.Close())
	database := testutil.MustSucceed(pebble.Open(device.getIndexPath(), &pebble.Options{
		FS: filesystem, Logger: indexLogger{device}, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 2 * flushCount,
	}))
	for range flushCount {
		testutil.RequireNoError(t, errors.Join(database.Set([]byte("key"), []byte("old"), pebble.NoSync), database.Flush()))
	}
	testutil.RequireNoError(t, database.Close())

	filesystem.capacityBytes = 1
	device = openDevice(t, buildFaultOptions(filesystem))
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	expectContents(t, device, contents{"value key": "old", "value incarnation": "2"})

	filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
	testutil.RequireNoError(t, waitUntil("the index is compacted", func() bool { return device.index.database.Metrics().Compact.Count > 0 }))
	testutil.RequireNoError(t, device.Close())
}

// An index write that waits for space can report ENOSPC before the device has sampled the filesystem.
func TestHeadroomIsWritableAfterIndexLacksSpace(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.maintenanceInterval = time.Hour
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", make([]byte, 2*minHeadroomBytes)), device.Close()))
	filesystem.capacityBytes = 1
	device = openDevice(t, options)
	device.space.mutex.Lock()
	device.space.sampleTime, device.space.sampleBytes = time.Time{}, 0
	device.space.mutex.Unlock()
	device.recordOutOfSpace()
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	closeFullDevice(t, device)
}

func TestDeviceOpenedOnFullFilesystemFreesSpace(t *testing.T) {
	const blobCount, fillerBytes = 200, 64 << 10
	for name, blobBytes := range map[string]int{"segments": 1900, "files": 4096} {
		t.Run(name, func(t *testing.T) {
			filesystem := newFaultFS()
			device := openDevice(t, buildFaultOptions(filesystem))
			for key := range blobCount {
				testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, blobBytes)))
			}
			// The second flush records that the first was durable.
			for range 2 {
				testutil.RequireNoError(t, setValueWithReserve(device, "filler", make([]byte, fillerBytes)))
				testutil.RequireNoError(t, waitUntil("the index is flushed past the segment of the filler", func() bool {
					table := &device.segments
					table.mutex.Lock()
					defer table.mutex.Unlock()
					return table.flushedID.Load() == table.appliedID && table.segments[table.appliedID].fileBytes < fillerBytes
				}))
			}
			testutil.RequireNoError(t, device.Close())
			fullBytes := filesystem.countUsedBytes()
			filesystem.capacityBytes = 1

			device = openDevice(t, buildFaultOptions(filesystem))
			for key := range blobCount {
				if key%10 != 0 {
					testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
				}
			}
			testutil.RequireNoError(t, waitUntil("half of the blob bytes are free", func() bool {
				usage, _ := filesystem.GetDiskUsage("")
				return int(usage.UsedBytes) < fullBytes-blobCount*blobBytes/2
			}))
			expected := testutil.MustSucceed(readContents(device))
			closeFullDevice(t, device)
			device = openDevice(t, buildFaultOptions(filesystem.cloneAfterPowerLoss(selectNone)))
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
		device := openDevice(t, buildFaultOptions(filesystem))
		filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
		return errors.Join(waitUntil("the first segment is removed", func() bool {
			device.requestSeal()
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
