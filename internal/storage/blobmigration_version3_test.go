package storage

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

// runMigrationWorkload writes blob files in format 4, and permits format 5 while one of them is live.
func runMigrationWorkload(filesystem *faultFS, acknowledgedCount *atomic.Uint64) (err error) {
	const format4BatchCount = 10
	options := buildFaultOptions(filesystem)
	options.PermitsFormat5 = func() bool { return acknowledgedCount.Load() >= format4BatchCount }
	device, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	for i, batch := range workloadBatches[:format4BatchCount+2] {
		if i == format4BatchCount {
			err = waitForMigration(device)
		}
		if err := errors.Join(err, prepareAndCommit(device, batch.Operations...)); err != nil {
			return err
		}
		acknowledgedCount.Add(1)
	}
	return nil
}

func waitForMigration(device *Device) error {
	return waitUntil("no blob file is live", func() bool { return device.space.blobFileBytes.Load() == 0 || device.Status().IsOffline })
}

func TestFaultAtEveryCallOfBlobMigration(t *testing.T) {
	points, err := crashPoint{description: "migration", filesystem: newFaultFS()}.recordCrashPoints(runMigrationWorkload)
	testutil.RequireNoError(t, err)
	runSampledCases(t, len(points), func(i int) error {
		return errors.Join(points[i].verifyRestarts(2),
			points[i].losePower(selectNone).verifyRestarts(1), points[i].losePower(selectRandomly(i)).verifyRestarts(1),
			points[0].verifyInjectedError(runMigrationWorkload, i, syscall.EIO),
			points[0].verifyInjectedError(runMigrationWorkload, i, syscall.ENOSPC))
	})
}

func TestBlobMigrationNeedsNoSecondCopy(t *testing.T) {
	filesystem := newFaultFS()
	filesystem.capacityBytes = 4 << 20
	var isPermitted atomic.Bool
	options := buildFaultOptions(filesystem)
	options.PermitsFormat5 = isPermitted.Load
	device := openDevice(t, options)
	defer device.Close()
	var keys []string
	for index := range filesystem.capacityBytes * 6 / 10 / testRecordBytes {
		keys = append(keys, fmt.Sprint(index))
		testutil.RequireNoError(t, putBlob(device, keys[index], makeTestBlob(keys[index])))
	}
	isPermitted.Store(true)
	testutil.RequireNoError(t, waitUntil("all blob files are removed", func() (isMigrated bool) {
		expectTestBlobs(t, device, false, keys...)
		filesystem.runLocked(func() { isMigrated = !strings.Contains(fmt.Sprint(listFiles(filesystem)), blobDirectoryName) })
		return isMigrated
	}))
}

func TestBlobMigrationRevivesNoDeletedBlob(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.PermitsFormat5 = nil
	device := openDevice(t, options)
	testutil.RequireNoError(t, putBlob(device, "a", makeTestBlob("a")))
	source := appendLocation(nil, findLocation(device, "a"))
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "a"), device.Close()))
	device = openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	testutil.RequireNoError(t, waitUntil("the device has format 5", device.hasFormat5))
	batch := makePutBatch("a", makeTestBlob("a"))
	testutil.RequireNoError(t, device.PrepareBlobs(batch))
	batch.Operations[0].Kind, batch.Operations[0].Value = operationRelocateBlob, source
	testutil.RequireNoError(t, device.committer.commitInternal(batch.Operations, PriorityUrgent))
	waitForRecordCount(t, filesystem, 0)
	expectTestBlobs(t, device, false)
}
