package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// loopFilesystem is a small ext4 filesystem in a file. The tests on it run the system calls of production.
type loopFilesystem struct {
	// mountOptions is empty, or starts with a comma.
	mountOptions         string
	t                    *testing.T
	imagePath, directory string
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

func mountLoopFilesystem(t *testing.T, size string) *loopFilesystem {
	t.Parallel()
	f := &loopFilesystem{t: t, imagePath: filepath.Join(t.TempDir(), "image"), directory: t.TempDir()}
	if err := errors.Join(runCommand("mkfs.ext4", "-q", "-b", "4096", "-m", "0", f.imagePath, size), f.mount()); err != nil {
		t.Skip("the test needs mkfs.ext4 and the right to mount a loop device: ", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(f.directory, unix.MNT_DETACH)) })
	return f
}

func (f *loopFilesystem) mount() error {
	return runCommand("mount", "-o", "loop"+f.mountOptions, f.imagePath, f.directory)
}

func (f *loopFilesystem) openDevice() *Device {
	device := openDevice(f.t, Options{
		Directory: filepath.Join(f.directory, "device"), AllowEmpty: true, PermitsFormat5: permitFormat5, Logger: slog.New(slog.DiscardHandler),
	})
	// A commit that waits for space would otherwise block the test forever.
	timeout := time.AfterFunc(3*time.Minute, device.life.stop)
	f.t.Cleanup(func() { timeout.Stop() })
	if device.Status().HasLostData {
		f.t.Error("the device reports a loss")
	}
	return device
}

// losePower stops the filesystem without writing its journal or its dirty pages, calls stop, and mounts it again.
func (f *loopFilesystem) losePower(stop func()) {
	const shutdownRequest, flagNoLogFlush = 0x8004587d, 2
	root := testutil.MustSucceed(os.Open(f.directory))
	testutil.RequireNoError(f.t, errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, flagNoLogFlush), root.Close()))
	stop()
	testutil.RequireNoError(f.t, waitUntil("the filesystem is unmounted", func() bool { return unix.Unmount(f.directory, 0) == nil }))
	// A mount namespace that was created meanwhile keeps the stopped filesystem, which a mount of the same file would reuse.
	stoppedPath := f.imagePath + ".stopped"
	testutil.RequireNoError(f.t, os.Rename(f.imagePath, stoppedPath))
	testutil.RequireNoError(f.t, runCommand("cp", "--sparse=always", stoppedPath, f.imagePath))
	testutil.RequireNoError(f.t, errors.Join(os.Remove(stoppedPath), f.mount()))
}

// readDiskCounters returns the fields of the block device's file stat.
func (f *loopFilesystem) readDiskCounters(t testing.TB) (counters []int) {
	var status unix.Stat_t
	testutil.RequireNoError(t, unix.Stat(f.directory, &status))
	path := fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev))
	for field := range strings.FieldsSeq(string(testutil.MustSucceed(os.ReadFile(path)))) {
		counters = append(counters, testutil.MustSucceed(strconv.Atoi(field)))
	}
	return counters
}

// countRequests returns the writes with data and the cache flushes that the block device has completed.
func (f *loopFilesystem) countRequests() (writeCount, flushCount int) {
	counters := f.readDiskCounters(f.t)
	// The kernel also counts a flush as a write.
	return counters[4] - counters[15], counters[15]
}

// fillSpace takes every free block, as another program would.
func (f *loopFilesystem) fillSpace() {
	file := testutil.MustSucceed(os.CreateTemp(f.directory, "filler"))
	defer file.Close()
	var offset int64
	for size := int64(64 << 20); size >= directio.BlockBytes; size /= 2 {
		for unix.Fallocate(int(file.Fd()), 0, offset, size) == nil {
			offset += size
		}
	}
	testutil.RequireNoError(f.t, file.Sync())
}

// blobWriters stores numbered blobs, of which most take the write-ahead log, until the device refuses one.
type blobWriters struct {
	acknowledgedCounts [4]atomic.Int64
	group              errgroup.Group
}

func makeNumberedBlob(writer int, number int64) (key string, data []byte) {
	key, size := fmt.Sprint(writer, "/", number), 300+int(number%23)*1000
	if number%101 == 100 {
		size = 500<<10 + writer*8<<10
	}
	return key, bytes.Repeat([]byte(key), size/len(key))
}

func (w *blobWriters) start(device *Device) {
	for writer := range w.acknowledgedCounts {
		w.group.Go(func() error {
			for count := &w.acknowledgedCounts[writer]; ; count.Add(1) {
				key, data := makeNumberedBlob(writer, count.Load())
				if err := putBlob(device, key, data); err != nil {
					return err
				}
			}
		})
	}
}

func (w *blobWriters) waitForMore(t *testing.T, blobCount int64) {
	target := w.acknowledgedCounts[0].Load() + blobCount
	testutil.RequireNoError(t, waitUntil("more blobs are acknowledged", func() bool { return w.acknowledgedCounts[0].Load() >= target }))
}

func (w *blobWriters) listAcknowledged() contents {
	expected := contents{}
	for writer := range w.acknowledgedCounts {
		for number := range w.acknowledgedCounts[writer].Load() {
			key, data := makeNumberedBlob(writer, number)
			expected[key] = string(data)
		}
	}
	return expected
}

func expectBlobs(t *testing.T, device *Device, expected contents) {
	t.Helper()
	state := testutil.MustSucceed(readContents(device))
	for key, data := range expected {
		if state["data "+key] != data {
			t.Fatalf("the acknowledged blob with key=%s is missing or wrong", key)
		}
	}
}

func TestPowerLossOnExt4(t *testing.T) {
	filesystem := mountLoopFilesystem(t, "512M")
	var writers blobWriters
	for round := range int64(6) {
		device := filesystem.openDevice()
		expectBlobs(t, device, writers.listAcknowledged())
		if device.wal.recordWriter == nil || device.wal.headerWriter == nil {
			t.Error("the write-ahead log is not written asynchronously")
		}
		writers.start(device)
		writers.waitForMore(t, 7+round*50)
		// The device fails, as do its writers.
		filesystem.losePower(func() { _, _ = writers.group.Wait(), device.Close() })
	}
	device := filesystem.openDevice()
	expectBlobs(t, device, writers.listAcknowledged())
	testutil.RequireNoError(t, device.Close())
}

func TestCommitIsOneWriteAndOneFlushOnExt4(t *testing.T) {
	const commitCount = 400
	filesystem := mountLoopFilesystem(t, "256M")
	device := filesystem.openDevice()
	defer device.Close()
	writesBefore, flushesBefore := filesystem.countRequests()
	for key := range commitCount {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, 3000)))
	}
	writeCount, flushCount := filesystem.countRequests()
	writeCount, flushCount = writeCount-writesBefore, flushCount-flushesBefore
	t.Logf("commit_count=%d write_count=%d flush_count=%d", commitCount, writeCount, flushCount)
	if flushCount < commitCount || writeCount > commitCount*3/2 {
		t.Error("expected a flush of the disk's cache and about one write for each commit")
	}
}

func TestStartAndDeletesAfterPowerLossOnFullExt4(t *testing.T) {
	filesystem := mountLoopFilesystem(t, "256M")
	device := filesystem.openDevice()
	var writers blobWriters
	writers.start(device)
	writers.waitForMore(t, 500)
	testutil.RequireNoError(t, waitUntil("the reserve file is allocated", func() bool { return device.space.reserve.sizeBytes.Load() > 0 }))
	filesystem.fillSpace()
	if err := writers.group.Wait(); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("putBlob() = %v, expected ErrNoSpace", err)
	}
	expected := writers.listAcknowledged()
	for incarnation := range 3 {
		filesystem.losePower(func() { _ = device.Close() }) // The device fails.
		filesystem.fillSpace()
		device = filesystem.openDevice()
		testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", fmt.Append(nil, incarnation)))
	}
	expectBlobs(t, device, expected)
	// Each delete has a commit of its own, so together they exceed the write-ahead log.
	for key := range expected {
		batch := Batch{UsesReserve: true}
		batch.Set([]byte("tombstone "+key), make([]byte, 200))
		testutil.RequireNoError(t, errors.Join(CommitAndWait(sched.System{}, device, &batch), deleteBlobWithReserve(device, key)))
	}
	testutil.WaitUntil(t, time.Minute, "writes resume", func() bool { return putBlob(device, "accepted", []byte("data")) == nil })
	testutil.RequireNoError(t, device.Close())
}

func TestReadCachedRefusesPagesThatAreNotCached(t *testing.T) {
	filesystem := mountLoopFilesystem(t, "64M")
	path, expected := filepath.Join(filesystem.directory, "file"), bytes.Repeat([]byte("0123456"), 10_000)
	testutil.RequireNoError(t, os.WriteFile(path, expected, 0o600))
	file := testutil.MustSucceed(newEnvironment(Options{}).fs.Open(path))
	defer file.Close()
	descriptor, data := directio.EnableCachedReads(file), make([]byte, 9000)
	if directio.ReadCached(descriptor, data, 5001) != directio.CacheHit || !bytes.Equal(data, expected[5001:][:len(data)]) {
		t.Error("readCached() has not returned the cached bytes")
	}
	if directio.ReadCached(descriptor, data, int64(len(expected)-len(data)+1)) == directio.CacheHit {
		t.Error("readCached() = true past the end of the file")
	}
	testutil.RequireNoError(t, errors.Join(file.Sync(), unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)))
	if directio.ReadCached(descriptor, data, 5001) == directio.CacheHit {
		t.Error("readCached() = true for pages that are only on the disk")
	}
}
