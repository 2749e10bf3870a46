package storage

import (
	"errors"
	"testing"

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
	testutil.ExpectFailure(t, "tombstones exhaust the reserve file before the index can be compacted", errors.Is(err, ErrNoSpace))
}
