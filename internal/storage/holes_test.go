package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

func punchHole(filesystem *faultFS, path string, offset, length int64) error {
	return directio.PunchHole(testutil.MustSucceed(filesystem.Open(path)), offset, length)
}

func TestOpenReportsHoleInLiveRecord(t *testing.T) {
	const blobBytes = 256 << 10
	for name, testCase := range map[string]struct {
		offset, length, allocatedAheadBytes int64
		expectsLoss                         bool
	}{
		"label":                    {length: directio.BlockBytes, expectsLoss: true},
		"label of an open lane":    {length: directio.BlockBytes, allocatedAheadBytes: 1 << 20, expectsLoss: true},
		"middle":                   {offset: 64 << 10, length: 128 << 10, expectsLoss: true},
		"zeros of one whole block": {offset: 64 << 10, length: 64 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			device, filesystem := openWithBlobs(t)
			testutil.RequireNoError(t, errors.Join(putBlob(device, "a", bytes.Repeat([]byte{1}, blobBytes)), putBlob(device, "b", makeTestBlob("b")),
				device.Close(), punchHole(filesystem, firstContainerPath, testCase.offset, testCase.length)))
			filesystem.findInode(firstContainerPath).preallocatedBytes = int(testCase.allocatedAheadBytes)
			device = openDevice(t, buildContainerOptions(filesystem))
			defer device.Close()
			if testCase.expectsLoss {
				expectTestBlobs(t, device, true, "b")
			} else if _, err := readWholeBlob(device, "a"); err != nil || device.Status().HasLostData {
				t.Errorf("error=%v status=%+v, expected the blob of a sparse copy", err, device.Status())
			}
		})
	}
}

func TestOpenContainerIsRemovedIfFilesystemHasNoHoles(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b")
	setIntercept(filesystem, func(call, _ string) error { return map[string]error{"punch": syscall.EOPNOTSUPP}[call] })
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "a"), deleteBlobWithReserve(device, "b")))
	testutil.RequireNoError(t, waitUntil("the empty container is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(firstContainerPath))
	}))
	testutil.RequireNoError(t, putBlob(device, "c", makeTestBlob("c")))
	expectTestBlobs(t, device, false, "c")
}

func TestOpenFillsHolesOfWriteAheadLog(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	device := openDevice(t, options)
	expected := storeValues(t, device, 2)
	fileBytes := device.wal.fileBytes.Load()
	testutil.RequireNoError(t, errors.Join(device.Close(), punchHole(filesystem, walPath, fileBytes/2, fileBytes/4)))
	holes := filesystem.findInode(walPath).holes
	device = openDevice(t, options)
	defer device.Close()
	expectContents(t, device, expected)
	filesystem.runLocked(func() {
		if len(holes) > 0 {
			t.Errorf("hole_sector_count=%d, expected 0", len(holes))
		}
	})
}

// messageCounter counts the log entries that contain text.
type messageCounter struct {
	text  string
	count atomic.Int32
}

func (c *messageCounter) Write(entry []byte) (int, error) {
	c.count.Add(int32(strings.Count(string(entry), c.text)))
	return len(entry), nil
}

func TestBlobMigrationLogsItsEndAndMovesLateFiles(t *testing.T) {
	var isPermitted atomic.Bool
	options, ends := buildFaultOptions(newFaultFS()), &messageCounter{text: "moved the blob files to containers"}
	options.PermitsFormat5, options.Logger = isPermitted.Load, slog.New(slog.NewTextHandler(ends, nil))
	device := openDevice(t, options)
	defer device.Close()
	var inlineBlobs Batch
	for index := range maxMigrationScanCount + 1 {
		inlineBlobs.PutBlob(fmt.Append(nil, "small", index), nil, PreparedBlob{Data: []byte{1}})
	}
	late := makePutBatch("a", makeTestBlob("a"))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "b", makeTestBlob("b")), prepareAndCommit(device, inlineBlobs.Operations...),
		device.PrepareBlobs(late)))
	isPermitted.Store(true)
	testutil.RequireNoError(t, waitUntil("the migration logs its end", func() bool { return ends.count.Load() == 1 }))
	testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, late))
	testutil.RequireNoError(t, waitForMigration(device))
}

func TestShortContainerIsReportedDespiteBlocksBeyondItsEnd(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b")
	testutil.RequireNoError(t, device.Close())
	filesystem = damageFile(filesystem, firstContainerPath, func(data []byte) []byte { return data[:testRecordBytes] })
	filesystem.findInode(firstContainerPath).preallocatedBytes = 2 * testRecordBytes
	device = openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	expectTestBlobs(t, device, true, "a")
}
