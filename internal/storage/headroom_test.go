package storage

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestDeferredHeadroomIsNotAllocated(t *testing.T) {
	_, options := buildUnmergedIndex(t)
	var isPermitted atomic.Bool
	options.DefersHeadroom = func() bool { return !isPermitted.Load() }
	device := openDevice(t, options)
	defer device.Close()
	testutil.RequireNoError(t, device.index.database.Compact(t.Context(), []byte("\x00"), []byte("\xff"), false))
	device.space.headroom.mutex.Lock()
	device.space.headroom.truncateLocked(0)
	device.space.headroom.mutex.Unlock()
	// The first call may only refill the reserve.
	for range 2 {
		device.space.adjustReserve()
	}
	if size := device.space.headroom.sizeBytes.Load(); size != 0 {
		t.Errorf("headroom_bytes=%d, expected 0", size)
	}
	isPermitted.Store(true)
	testutil.RequireNoError(t, waitUntil("the headroom is allocated", func() bool {
		device.space.adjustReserve()
		return device.space.headroom.sizeBytes.Load() > 0
	}))
}

func TestHeadroomMovesWithIndex(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.IndexDirectory = ""
	testutil.RequireNoError(t, openDevice(t, options).Close())
	options = buildFaultOptions(filesystem)
	testutil.RequireNoError(t, errors.Join(filesystem.MkdirAll(options.IndexDirectory, 0o700),
		filesystem.Rename(testDirectory+"/"+indexDirectoryName, recoveredIndexPath), filesystem.RemoveAll(testDirectory+"/"+indexDirectoryName)))
	testutil.RequireNoError(t, openDevice(t, options).Close())
	paths := slices.DeleteFunc(listFiles(filesystem), func(path string) bool { return !strings.HasSuffix(path, "/"+headroomName) })
	if expected := []string{recoveredIndexPath + "/" + headroomName}; !slices.Equal(paths, expected) {
		t.Errorf("paths=%q, expected %q", paths, expected)
	}
}
