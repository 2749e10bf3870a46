package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// badBlockFS fails each read of one block, and each change that needs its old contents, until the whole block is written.
type badBlockFS struct {
	*faultFS
	path     string
	start    int64
	isMapped atomic.Bool
}

func (f *badBlockFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil || file.(*faultFile).name != f.path {
		return file, err
	}
	return badBlockFile{faultFile: file.(*faultFile), bad: f}, nil
}

func (f *badBlockFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.faultFS.Open(name))
}

func (f *badBlockFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.faultFS.OpenReadWrite(name, category))
}

func (f *badBlockFS) overlaps(offset int64, length int) bool {
	return !f.isMapped.Load() && offset < f.start+directio.BlockBytes && offset+int64(length) > f.start
}

type badBlockFile struct {
	*faultFile
	bad *badBlockFS
}

func (f badBlockFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.bad.overlaps(offset, len(data)) {
		return 0, syscall.EIO
	}
	return f.faultFile.ReadAt(data, offset)
}

func (f badBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.bad.start && offset+int64(len(data)) >= f.bad.start+directio.BlockBytes {
		f.bad.isMapped.Store(true)
	}
	if f.bad.overlaps(offset, len(data)) {
		return 0, syscall.EIO
	}
	return f.faultFile.WriteAt(data, offset)
}

func (f badBlockFile) Truncate(size int64) error {
	if f.bad.overlaps(size, 0) {
		return syscall.EIO
	}
	if size <= f.bad.start {
		f.bad.isMapped.Store(true)
	}
	return f.faultFile.Truncate(size)
}

// buildOneSegmentOptions leaves all flushes to the test.
func buildOneSegmentOptions(filesystem *faultFS) Options {
	options := buildFaultOptions(filesystem)
	options.tuning.minSegmentBytes, options.tuning.minUnflushedBytes, options.tuning.fileThresholdBytes = 1<<20, 1<<30, 1<<20
	return options
}

// storeValues returns the contents after valueCount batches of about 1 KB.
func storeValues(t *testing.T, device *Device, valueCount int) contents {
	expected := contents{}
	for index := range valueCount {
		key, value := fmt.Sprint("key", index), bytes.Repeat([]byte{byte(index + 1)}, 1000)
		testutil.RequireNoError(t, setValueWithReserve(device, key, value))
		expected["value "+key] = string(value)
	}
	return expected
}

// forEachDamagedBlock opens a copy of original for each block of path, once zeroed and once unreadable. After check, the device must
// take a write, and open again with it.
func forEachDamagedBlock(t *testing.T, original *faultFS, path string, check func(t *testing.T, device *Device)) {
	for start := 0; start < len(original.findInode(path).data); start += directio.BlockBytes {
		for _, isUnreadable := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset=%d unreadable=%v", start, isUnreadable), func(t *testing.T) {
				filesystem := damageFile(original, path, func(data []byte) []byte {
					clear(data[start:min(start+directio.BlockBytes, len(data))])
					return data
				})
				options := buildOneSegmentOptions(filesystem)
				if isUnreadable {
					options.FS = &badBlockFS{faultFS: filesystem, path: path, start: int64(start)}
				}
				device := openDevice(t, options)
				check(t, device)
				testutil.RequireNoError(t, errors.Join(device.AcknowledgeLoss(), putBlob(device, "later", []byte("contents")), device.Close()))
				device = openDevice(t, options)
				defer device.Close()
				if data, err := readWholeBlob(device, "later"); string(data) != "contents" || device.Status().HasLostData {
					t.Errorf("data=%q error=%v status=%+v, expected the later write and no loss", data, err, device.Status())
				}
			})
		}
	}
}

func expectWholeDevice(expected contents) func(*testing.T, *Device) {
	return func(t *testing.T, device *Device) {
		if device.Status().HasLostData {
			t.Error("the device reports a loss")
		}
		expectContents(t, device, expected)
	}
}

func TestBadBlockOfUnflushedLogDoesNotPreventOpen(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildOneSegmentOptions(filesystem))
	expected := storeValues(t, device, 12)
	testutil.RequireNoError(t, device.Close())
	forEachDamagedBlock(t, filesystem, walPath, expectWholeDevice(expected))
	forEachDamagedBlock(t, filesystem, firstSegmentPath, func(t *testing.T, device *Device) {
		if status := device.Status(); !status.HasLostData {
			t.Errorf("status=%+v, expected a reported loss", status)
		}
	})
}

func TestUnreadableBlockInReplayedBlobCostsOnlyThatBlob(t *testing.T) {
	filesystem := newFaultFS()
	options := buildOneSegmentOptions(filesystem)
	device := openDevice(t, options)
	testutil.RequireNoError(t, putBlob(device, "damaged", generateIncompressibleBytes(3*directio.BlockBytes)))
	expected := storeValues(t, device, 2)
	testutil.RequireNoError(t, device.Close())
	options.FS = &badBlockFS{faultFS: filesystem, path: firstSegmentPath, start: directio.BlockBytes}
	device = openDevice(t, options)
	defer device.Close()
	if keys := TakeSuspectBlobs(device); fmt.Sprint(keys) != "[damaged]" {
		t.Errorf("suspect_keys=%q, expected the damaged blob", keys)
	}
	testutil.RequireNoError(t, deleteBlobWithReserve(device, "damaged"))
	expectWholeDevice(expected)(t, device)
}

func TestUnreadableLogIsNotCut(t *testing.T) {
	filesystem := newFaultFS()
	options := buildOneSegmentOptions(filesystem)
	device := openDevice(t, options)
	expected := storeValues(t, device, 12)
	testutil.RequireNoError(t, device.Close())
	for _, filesystem.unreadablePrefix = range []string{walPath, firstSegmentPath} {
		if _, err := Open(options); !errors.Is(err, syscall.EIO) {
			t.Fatalf("path=%q error=%v, expected %v", filesystem.unreadablePrefix, err, syscall.EIO)
		}
	}
	filesystem.unreadablePrefix = ""
	device = openDevice(t, options)
	defer device.Close()
	expectWholeDevice(expected)(t, device)
}

func isLogFlushed(device *Device) bool {
	device.flusher.mutex.Lock()
	defer device.flusher.mutex.Unlock()
	return device.flusher.flushedPosition != logPosition{} && device.wal.getUsedBytes() == 0
}

func TestFlushedLogSurvivesAnyBadBlock(t *testing.T) {
	waitForFlush := func(device *Device) error {
		return waitUntil("the log is flushed", func() bool { return isLogFlushed(device) })
	}
	for name, flush := range map[string]func(*Device) error{
		"corrupt blob": func(device *Device) error { ReportCorruption(device); return waitForFlush(device) },
		"audit":        func(device *Device) error { return device.VerifyIndex(selectAll) },
		"close":        (*Device).Close,
		"probes": func(device *Device) error {
			device.options.StallTimeout = time.Millisecond
			device.workers.Go(device.runProbes)
			return waitForFlush(device)
		},
	} {
		t.Run(name, func(t *testing.T) {
			running := newFaultFS()
			options := buildOneSegmentOptions(running)
			options.tuning.sealDelay, options.tuning.flushesOnClose = time.Hour, defaultTuning.flushesOnClose
			device := openDevice(t, options)
			defer device.Close()
			expected := storeValues(t, device, 12)
			testutil.RequireNoError(t, flush(device))
			var image *faultFS
			running.runLocked(func() { image = running.cloneAfterPowerLoss(selectNone) })
			forEachDamagedBlock(t, image, firstSegmentPath, expectWholeDevice(expected))
			forEachDamagedBlock(t, image, walPath, expectWholeDevice(expected))
		})
	}
}

func TestOpenSuspectsBlobsInDamagedBlockOfLastFlushedSegment(t *testing.T) {
	filesystem := newFaultFS()
	options := buildOneSegmentOptions(filesystem)
	options.tuning.flushesOnClose, options.tuning.sealDelay = true, time.Hour
	device, expected := openDevice(t, options), bytes.Repeat([]byte{1}, 6000)
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		testutil.RequireNoError(t, putBlob(device, key, expected))
	}
	testutil.RequireNoError(t, device.Close())
	forEachDamagedBlock(t, filesystem, firstSegmentPath, func(t *testing.T, device *Device) {
		suspects := TakeSuspectBlobs(device)
		for _, key := range keys {
			if data, _ := readWholeBlob(device, key); !bytes.Equal(data, expected) && !slices.Contains(suspects, key) {
				t.Errorf("key=%s is damaged, but suspect_keys=%q", key, suspects)
			}
		}
	})
}

func TestPowerLossAtEveryCallOfFlushingClose(t *testing.T) {
	points, err := crashPoint{description: "close", filesystem: buildClosedDevice(t), acknowledgedCount: uint64(len(workloadBatches))}.
		recordCrashPoints(func(filesystem *faultFS, _ *atomic.Uint64) error {
			options := buildFaultOptions(filesystem)
			options.tuning.flushesOnClose = true
			return openDevice(t, options).Close()
		})
	testutil.RequireNoError(t, err)
	runCases(t, len(points), func(i int) error {
		return errors.Join(points[i].verifyRestarts(2), points[i].losePower(selectRandomly(i)).verifyRestarts(1))
	})
}

func TestSegmentThatEndsBeforeFlushedIndexIsReported(t *testing.T) {
	for _, lostBytes := range []int{1, 500, 5000} {
		filesystem := newFaultFS()
		options := buildOneSegmentOptions(filesystem)
		options.tuning.flushesOnClose, options.tuning.sealDelay = true, time.Hour
		device := openDevice(t, options)
		testutil.RequireNoError(t, putBlob(device, "first", []byte("contents")))
		storeValues(t, device, 12)
		testutil.RequireNoError(t, device.Close())
		filesystem = damageFile(filesystem, firstSegmentPath, func(data []byte) []byte { return data[:len(data)-lostBytes] })
		options.FS = filesystem
		device = openDevice(t, options)
		if status := device.Status(); !status.HasLostData || status.Sequence != 13 {
			t.Errorf("lost_bytes=%d status=%+v, expected all batches and a reported loss", lostBytes, status)
		}
		testutil.RequireNoError(t, errors.Join(device.AcknowledgeLoss(), putBlob(device, "later", []byte("contents"))))
		filesystem.runLocked(func() { options.FS = filesystem.cloneAfterPowerLoss(selectNone) })
		testutil.RequireNoError(t, device.Close())
		device = openDevice(t, options)
		if _, err := readWholeBlob(device, "later"); err != nil || device.Status().HasLostData {
			t.Errorf("lost_bytes=%d error=%v status=%+v, expected the later blob and no second loss", lostBytes, err, device.Status())
		}
		testutil.RequireNoError(t, device.Close())
	}
}

func TestIndexOfAnotherHistoryIsRefused(t *testing.T) {
	first := newFaultFS()
	options := buildOneSegmentOptions(first)
	options.tuning.flushesOnClose, options.tuning.sealDelay = true, time.Hour
	testutil.RequireNoError(t, openDevice(t, options).Close())
	second := first.clone()
	for filesystem, valueBytes := range map[*faultFS]int{first: 500, second: 1500} {
		options.FS = filesystem
		device := openDevice(t, options)
		testutil.RequireNoError(t, errors.Join(setValueWithReserve(device, "key", make([]byte, valueBytes)), device.Close()))
	}
	second.root.entries["flash"], options.FS = first.findInode("/flash"), second
	if _, err := Open(options); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error=%v, expected %v", err, ErrCorrupt)
	}
}

func TestBadBlockOfOneBlockSegmentDoesNotPreventOpen(t *testing.T) {
	filesystem := newFaultFS()
	options := buildOneSegmentOptions(filesystem)
	options.tuning.flushesOnClose, options.tuning.sealDelay = true, time.Hour
	device := openDevice(t, options)
	expected := storeValues(t, device, 1)
	testutil.RequireNoError(t, device.Close())
	if size := len(filesystem.findInode(firstSegmentPath).data); size == 0 || size > directio.BlockBytes {
		t.Fatalf("segment_bytes=%d, expected one block", size)
	}
	forEachDamagedBlock(t, filesystem, firstSegmentPath, expectWholeDevice(expected))

	device = openDevice(t, options)
	defer device.Close()
	filesystem.runLocked(func() { filesystem.unreadablePrefix = testDirectory })
	if _, err := device.readAroundBadBlocks(firstSegmentPath, make([]byte, 1), 0); !errors.Is(err, syscall.EIO) {
		t.Errorf("error=%v, expected %v from an unreadable disk", err, syscall.EIO)
	}
}

func TestBadBlockOfHoleSequenceIsOverwritten(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b")
	testutil.RequireNoError(t, device.Close())
	options := buildContainerOptions(filesystem)
	options.FS = &badBlockFS{faultFS: filesystem, path: holeSequencePath}
	device = openDevice(t, options)
	defer device.Close()
	expectTestBlobs(t, device, false, "a", "b")
	if sequence := device.containers.readHoleSequence(); sequence != device.Status().Sequence {
		t.Errorf("hole_sequence=%d, expected %d", sequence, device.Status().Sequence)
	}
}
