package storage

import (
	"bytes"
	"os"
	"testing"

	"ringstore/internal/testing/testutil"
)

// eraseBytes zeroes every occurrence of pattern in the image, where the page cache of the filesystem does not see it.
func (f *loopFilesystem) eraseBytes(pattern []byte) {
	image, offset := testutil.MustSucceed(os.OpenFile(f.imagePath, os.O_WRONLY, 0)), 0
	defer image.Close()
	parts := bytes.SplitAfter(testutil.MustSucceed(os.ReadFile(f.imagePath)), pattern)
	for _, part := range parts[:len(parts)-1] {
		offset += len(part)
		testutil.MustSucceed(image.WriteAt(make([]byte, len(pattern)), int64(offset-len(pattern))))
	}
}

func TestReadWithoutCachesSkipsPageCacheOfExt4(t *testing.T) {
	f := mountLoopFilesystem(t, "64M")
	device := f.openDevice()
	defer device.Close()
	// The inline blob is last, because its damage takes the device offline.
	for _, size := range []int{defaultTuning.fileThresholdBytes + 1, 5000, defaultTuning.maxInlineBytes} {
		expectDamageBelowCachesIsRead(t, device, size, func(stored []byte) { f.eraseBytes(stored[:16]) })
	}
}

func TestVerifyIndexSkipsPageCacheOfExt4(t *testing.T) {
	f := mountLoopFilesystem(t, "64M")
	device, value := f.openDevice(), generateIncompressibleBytes(100)
	defer device.Close()
	verifyIndex := func() error { return device.VerifyIndex(func(int) bool { return true }) }
	testutil.RequireNoError(t, setValueWithReserve(device, "key", value))
	testutil.RequireNoError(t, device.flusher.flushBuffer())
	testutil.RequireNoError(t, verifyIndex())
	f.eraseBytes(value[40:60])
	if verifyIndex() == nil {
		t.Error("VerifyIndex() has passed a table that is corrupt on the disk")
	}
}
