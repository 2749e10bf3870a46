package storage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

func TestDevicesLeaveSpaceForAllIndexesOfTheirFilesystem(t *testing.T) {
	testutil.SetTimeout(t, 3*time.Minute)
	const deviceCount, capacityBytes, valueBytes = 8, 8 << 20, 16 << 10
	flash, pool := separateIndexFS{newFaultFS(), capacityBytes}, new(IndexPool)
	flash.intercept = flash.checkIndexWrite
	var devices []*Device
	for index := range deviceCount {
		options := buildFaultOptions(flash.faultFS)
		options.Directory, options.IndexDirectory = fmt.Sprint("/data/", index), fmt.Sprint("/flash/", index)
		options.FS, options.IndexPool = flash, pool
		// No flush follows from the size of the log or of a buffer.
		options.tuning.minSegmentBytes, options.tuning.writeBufferBytes, options.tuning.minUnflushedBytes = 1<<30, 1<<30, 1<<30
		devices = append(devices, openDevice(t, options))
		defer devices[index].Close()
	}
	keyCount := 0
	addValue := func() error {
		var batch Batch
		batch.Set(makeScatteredKey(keyCount), generateIncompressibleValue(valueBytes))
		return CommitAndWait(sched.System{}, devices[keyCount%deviceCount], &batch)
	}
	err := addValue()
	for ; err == nil; err = addValue() {
		keyCount++
	}
	if !errors.Is(err, ErrNoSpace) || keyCount*valueBytes < capacityBytes/5 || keyCount*valueBytes > capacityBytes/2 {
		t.Fatalf("error=%v value_bytes=%d, expected ErrNoSpace at a fifth to half of %d", err, keyCount*valueBytes, capacityBytes)
	}
	for index := range keyCount {
		testutil.RequireNoError(t, waitUntil("a delete commits", func() bool {
			batch := Batch{UsesReserve: true}
			batch.Delete(makeScatteredKey(index))
			return CommitAndWait(sched.System{}, devices[index%deviceCount], &batch) == nil
		}))
	}
	deletedCount := keyCount
	testutil.RequireNoError(t, waitUntil("new values take half of the freed space", func() bool {
		if addValue() == nil {
			keyCount++
		}
		for _, device := range devices {
			device.Status()
		}
		return keyCount >= deletedCount*3/2
	}))
}
