package storage

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// The tombstone of an object with a long name is about as large as the record that it replaces.
func TestTombstonesOfALargeIndexOnAFilesystemThatWasFilledOnce(t *testing.T) {
	filesystem, options := buildUnmergedIndex(t)
	device := openDevice(t, options)
	testutil.RequireNoError(t, device.index.database.Compact(t.Context(), []byte("\x00"), []byte("\xff"), false))
	device.space.adjustReserve()
	testutil.RequireNoError(t, device.Close())
	filesystem.capacityBytes = filesystem.countUsedBytes()
	device = openDevice(t, options)
	var err error
	for index := 0; index < flushCount*valuesPerFlush && err == nil; index++ {
		testutil.RequireNoError(t, waitUntil("the tombstone is committed or the reserve file is empty", func() bool {
			err = setValueWithReserve(device, string(makeScatteredKey(index)), generateIncompressibleValue(unmergedValueBytes))
			return !errors.Is(err, ErrNoSpace) || device.space.reserve.sizeBytes.Load() == 0
		}))
	}
	requireWritesResume(t, filesystem, device)
	testutil.RequireNoError(t, err)
}

func TestReserveFilePaysForSegmentsOfDeviceWithoutHeadroom(t *testing.T) {
	filesystem := newFaultFS()
	options := buildOneSegmentOptions(filesystem)
	options.tuning.walBytes, options.tuning.sealDelay = 256<<10, time.Hour
	device := openDevice(t, options)
	defer device.Close()
	storeValues(t, device, 8)
	testutil.RequireNoError(t, device.log.writeBehind())
	device.space.adjustReserve()
	filesystem.runLocked(func() { filesystem.capacityBytes = filesystem.countUsedBytes() })
	storeValues(t, device, 2)
	notify(device.log.writeBehindSignal)
	testutil.RequireNoError(t, waitUntil("the ring is empty", func() bool { return device.wal.getUsedBytes() == 0 }))
}
