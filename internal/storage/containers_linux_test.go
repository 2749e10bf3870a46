package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// Every container keeps live records, so only holes can free space.
func TestHolesFreeSpaceOfFullFilesystem(t *testing.T) {
	for _, command := range []string{"mkfs.ext4", "mkfs.xfs"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			f := &loopFilesystem{t: t, imagePath: filepath.Join(t.TempDir(), "image"), directory: t.TempDir()}
			if command == "mkfs.xfs" {
				// losePower mounts a copy, while another mount namespace may keep the original.
				f.mountOptions = ",nouuid"
			}
			if err := errors.Join(runCommand("truncate", "-s", "320M", f.imagePath), runCommand(command, "-q", f.imagePath), f.mount()); err != nil {
				t.Skip("the test needs ", command, " and the right to mount a loop device: ", err)
			}
			t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(f.directory, unix.MNT_DETACH)) })
			device, expected := f.openDevice(), contents{}
			for index := range 150 {
				key, data := fmt.Sprint(index), bytes.Repeat([]byte{byte(index + 1)}, defaultTuning.fileThresholdBytes+index)
				testutil.RequireNoError(t, putBlob(device, key, data))
				expected[key] = string(data)
			}
			testutil.RequireNoError(t, waitUntil("the reserve file is allocated", func() bool { return device.space.reserve.sizeBytes.Load() > 0 }))
			f.fillSpace()
			putLargeBlob := func() error { return putBlob(device, "new", make([]byte, 1<<20)) }
			if err := putLargeBlob(); !errors.Is(err, ErrNoSpace) {
				t.Fatalf("putBlob() = %v, expected ErrNoSpace", err)
			}
			for index := range 150 {
				if index%10 != 0 {
					testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(index)))
					delete(expected, fmt.Sprint(index))
				}
			}
			testutil.WaitUntil(t, time.Minute, "writes resume", func() bool { return putLargeBlob() == nil })
			f.losePower(func() { _ = device.Close() }) // The device fails.
			// The start then looks for holes under all live records.
			testutil.RequireNoError(t, unix.Unlink(device.paths.getPath(holeSequenceName)))
			device = f.openDevice()
			expectBlobs(t, device, expected)
			testutil.RequireNoError(t, device.Close())
		})
	}
}

func TestSequentialReadCachesWholeRun(t *testing.T) {
	directory := mountLoopFilesystem(t, "64M").directory
	device := openDevice(t, Options{Directory: directory, IndexDirectory: t.TempDir(), AllowEmpty: true, PermitsFormat5: permitFormat5})
	defer device.Close()
	testutil.RequireNoError(t, errors.Join(putRunBlob(device, "a1", 1<<20), putRunBlob(device, "a2", 1<<20)))
	source := testutil.MustSucceed(device.openBlob([]byte("a2"), nil, true, PriorityClient))
	defer source.release()
	testutil.RequireNoError(t, readSequentially(device, "a1"))
	testutil.RequireNoError(t, waitUntil("the end of the run is cached", func() bool {
		return directio.ReadCached(source.handle.descriptor, make([]byte, 1), source.address.getEnd()-1) == directio.CacheHit
	}))
}
