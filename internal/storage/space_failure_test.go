package storage

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

type unmeasurableFS struct {
	vfs.FS
	hasFailed atomic.Bool
}

func (f *unmeasurableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.hasFailed.Load() {
		return vfs.DiskUsage{}, syscall.EIO
	}
	return f.FS.GetDiskUsage(path)
}

// A device that only counted as full would refuse every write, and so never meet the error that takes it offline.
func TestFailedQueryOfFreeSpaceTakesDeviceOffline(t *testing.T) {
	fs := &unmeasurableFS{FS: vfs.Default}
	device := openDevice(t, Options{Directory: t.TempDir(), AllowEmpty: true, FS: fs})
	defer device.Close()
	fs.hasFailed.Store(true)
	testutil.RequireNoError(t, waitUntil("the device is full", func() bool { return device.Status().IsFull }))
	if status := device.Status(); !status.IsOffline {
		t.Errorf("status=%+v, expected the device to be offline", status)
	}
}
