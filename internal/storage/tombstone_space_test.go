package storage

import (
	"errors"
	"math/rand/v2"
	"testing"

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

// The index has 4 MiB, none of it in the last level, and no compaction changes it.
func TestSpaceThatTombstonesAndTheirRemovalLeaveToCompactions(t *testing.T) {
	type admissions struct{ takesTombstone, takesLeasedTombstone, takesRemoval bool }
	for freeBytes, expected := range map[int]admissions{
		768 << 10: {},
		2 << 20:   {takesLeasedTombstone: true},
		4 << 20:   {takesTombstone: true, takesLeasedTombstone: true},
		6 << 20:   {takesTombstone: true, takesLeasedTombstone: true, takesRemoval: true},
	} {
		filesystem, options := buildUnmergedIndex(t)
		filesystem.capacityBytes = filesystem.countUsedBytes() + freeBytes
		resumed := make(chan struct{})
		options.FS = delayedCompactionFS{filesystem, resumed}
		device := openDevice(t, options)
		space := device.space
		actual := admissions{
			takesTombstone: space.hasSpareReserve(1, false), takesLeasedTombstone: space.hasSpareReserve(1, true),
			takesRemoval: space.canCompactDeletions(1),
		}
		if actual != expected {
			t.Errorf("free_bytes=%d: %+v, expected %+v", freeBytes, actual, expected)
		}
		close(resumed)
		closeFullDevice(t, device)
	}
}

// Tables of level 0 that span all keys are compacted together, so that compaction can need the size of all unmerged entries.
func TestTombstonesLeaveSpaceToCompactLevel0(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	filesystem.capacityBytes = filesystem.countUsedBytes() + 2<<20
	resumed := make(chan struct{})
	options.FS = delayedCompactionFS{filesystem, resumed}
	device := openDevice(t, options)
	testutil.ExpectFailure(t, "a device takes tombstones that it cannot compact or remove",
		device.space.hasSpareReserve(1, true) && !device.space.canCompactDeletions(1))
	close(resumed)
	closeFullDevice(t, device)
}
