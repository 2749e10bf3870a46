package storage

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

const tombstoneKeyBytes, tombstonesPerBatch, tombstoneCapacityBytes = 1000, 16, 16 << 20

// openTombstoneDevice returns a device whose index shares its small filesystem.
func openTombstoneDevice(t *testing.T) *Device {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.walBytes, options.tuning.minSegmentBytes, options.tuning.writeBufferBytes = 256<<10, 128<<10, 256<<10
	options.IndexDirectory, filesystem.capacityBytes = "", tombstoneCapacityBytes
	return openDevice(t, options)
}

// commitTombstones adds or deletes the batchIndex-th group of incompressible keys. A deletion is as large as the entry that it removes.
func commitTombstones(device *Device, batch Batch, batchIndex int) error {
	batch.UsesReserve = true
	source := rand.NewChaCha8([32]byte{byte(batchIndex), byte(batchIndex >> 8)})
	for range tombstonesPerBatch {
		key := make([]byte, tombstoneKeyBytes)
		_, _ = source.Read(key) // It never fails.
		key[0] = PrefixRecord
		if batch.FreesNoSpace {
			batch.Set(key, []byte("tombstone"))
		} else {
			batch.Delete(key)
		}
	}
	return CommitAndWait(sched.System{}, device, &batch)
}

// settleIndex leaves the index without a buffer or a due compaction.
func settleIndex(t *testing.T, device *Device) {
	t.Helper()
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	testutil.RequireNoError(t, waitUntil("the index is compacted", func() bool {
		device.index.measure()
		return device.index.compactionCount.Load() == 0 && device.space.indexBytes.Load() < device.space.tableBytes.Load()+2<<20
	}))
}

// fillWithTombstones adds batches from firstIndex on until the settled device refuses one, whose index it returns.
func fillWithTombstones(t *testing.T, device *Device, template Batch, firstIndex int) int {
	t.Helper()
	for batchIndex, isSettled := firstIndex, false; ; {
		switch err := commitTombstones(device, template, batchIndex); {
		case err == nil:
			batchIndex, isSettled = batchIndex+1, false
		case !errors.Is(err, ErrNoSpace):
			t.Fatal(err)
		case isSettled && !errors.Is(err, ErrCompacting):
			return batchIndex
		default:
			settleIndex(t, device)
			isSettled = true
		}
	}
}

func TestWritesResumeAfterTombstonesHaveFilledDevice(t *testing.T) {
	if testing.Short() {
		t.Skip("the compactions take a minute with the race detector")
	}
	device := openTombstoneDevice(t)
	batchCount := fillWithTombstones(t, device, Batch{FreesNoSpace: true}, 0)
	batchCount = fillWithTombstones(t, device, Batch{FreesNoSpace: true, PrecedesReclamation: true}, batchCount)
	if !device.Status().IsFull {
		t.Fatalf("the device is not full at batch_count=%d", batchCount)
	}
	for batchIndex := range batchCount {
		testutil.RequireNoError(t, waitUntil("a removal commits", func() bool {
			return commitTombstones(device, Batch{FreesOnlyIndexSpace: true}, batchIndex) == nil
		}))
	}
	testutil.RequireNoError(t, waitUntil("an ordinary write commits", func() bool { return putBlob(device, "resumed", []byte("data")) == nil }))
	closeFullDevice(t, device)
}

// editIndex changes the index of a closed device, without automatic compactions.
func editIndex(t *testing.T, options Options, edit func(database *pebble.DB) error) {
	t.Helper()
	database := testutil.MustSucceed(pebble.Open(path.Join(options.IndexDirectory, "index"), &pebble.Options{
		FS: options.FS, Logger: pebble.DefaultLogger, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 2 * flushCount,
	}))
	testutil.RequireNoError(t, errors.Join(edit(database), database.Close()))
}

func mergeIndex(database *pebble.DB) error {
	return database.Compact(context.Background(), []byte{0}, []byte{0xff}, false)
}

// The index has 4 MiB, all or none of it in the last level, and no compaction changes it. Tables of level 0 that span all keys
// are compacted together, so that compaction can need the size of all unmerged entries.
func TestSpaceThatTombstonesAndTheirRemovalLeaveToCompactions(t *testing.T) {
	type admissions struct{ takesTombstone, takesLeasedTombstone, takesRemoval bool }
	for _, testCase := range []struct {
		isMerged  bool
		freeBytes int
		expected  admissions
	}{
		{true, 768 << 10, admissions{takesRemoval: true}},
		{true, 2 << 20, admissions{takesLeasedTombstone: true, takesRemoval: true}},
		{true, 4 << 20, admissions{takesTombstone: true, takesLeasedTombstone: true, takesRemoval: true}},
		{false, 768 << 10, admissions{}},
		{false, 2 << 20, admissions{}},
		{false, 4 << 20, admissions{}},
		{false, 6 << 20, admissions{takesTombstone: true, takesLeasedTombstone: true, takesRemoval: true}},
	} {
		filesystem, options := buildUnmergedIndex(t)
		if testCase.isMerged {
			editIndex(t, options, mergeIndex)
		}
		filesystem.capacityBytes = filesystem.countUsedBytes() + testCase.freeBytes
		resumed := make(chan struct{})
		options.FS = delayedCompactionFS{filesystem, resumed}
		device := openDevice(t, options)
		space := device.space
		actual := admissions{
			takesTombstone: space.hasSpareReserve(1, false), takesLeasedTombstone: space.hasSpareReserve(1, true),
			takesRemoval: space.canCompactDeletions(1),
		}
		if actual != testCase.expected {
			t.Errorf("%+v: actual=%+v", testCase, actual)
		}
		close(resumed)
		closeFullDevice(t, device)
	}
}

// One table of level 0 has a fifth of the bytes, but a 160th of the entries. Pebble alone never compacts it.
func TestFullDeviceCompactsFewLargeEntries(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	editIndex(t, options, func(database *pebble.DB) error {
		err := mergeIndex(database)
		for index := range 6 {
			err = errors.Join(err, database.Set(makeScatteredKey(-1-index), generateIncompressibleValue(160<<10), pebble.NoSync))
		}
		return errors.Join(err, database.Flush())
	})
	filesystem.capacityBytes = filesystem.countUsedBytes() + 6<<20
	device := openDevice(t, options)
	testutil.RequireNoError(t, waitUntil("all entries are in the last level", func() bool {
		return device.Status().IsFull && device.space.unmergedBytes.Load() == 0
	}))
	closeFullDevice(t, device)
}

func TestWaitForSpaceDoesNotDelayNextReclamation(t *testing.T) {
	device := openDevice(t, buildFaultOptions(newFaultFS()))
	scheduler, pausedAt := device.index.scheduler, time.Now()
	scheduler.pauseCompactions(time.Millisecond)
	testutil.RequireNoError(t, waitUntil("the pause has ended", scheduler.isEnabled.Load))
	if duration := scheduler.measureEnabledTime(pausedAt.Add(-24 * time.Hour)); duration > time.Since(pausedAt) {
		t.Errorf("duration=%v includes the time before the pause", duration)
	}
	testutil.RequireNoError(t, device.Close())
}
