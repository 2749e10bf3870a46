package storage

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestReadWithoutCachesOnFullFilesystem(t *testing.T) {
	const maxInlineBytes = 64
	for _, testCase := range []struct {
		size                     int
		isInSegment, isRestarted bool
	}{
		{size: maxInlineBytes},
		{size: maxInlineBytes, isInSegment: true},
		{size: maxInlineBytes, isInSegment: true, isRestarted: true},
		{size: 1000},
		{size: 1000, isRestarted: true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			filesystem, stored := newFaultFS(), generateIncompressibleBytes(testCase.size)
			options := buildFullOptions(filesystem)
			options.tuning.maxInlineBytes, options.tuning.sealDelay, options.tuning.minUnflushedBytes = maxInlineBytes, time.Hour, 1<<30
			device := openDevice(t, options)
			testutil.RequireNoError(t, putBlob(device, "recent", stored))
			if testCase.isInSegment {
				testutil.RequireNoError(t, device.log.writeBehind())
			}
			filesystem.runLocked(func() { filesystem.capacityBytes = 1 })
			if testCase.isRestarted {
				closeFullDevice(t, device)
				device = openDevice(t, options)
			}
			defer closeFullDevice(t, device)
			if data, err := readWithoutCaches(device, "recent"); err != nil || !bytes.Equal(data, stored) {
				t.Fatalf("the intact blob has wrong bytes or error=%v", err)
			}
			filesystem.runLocked(func() {
				filesystem.root.visitFiles("", func(_ string, file *inode) {
					file.data = bytes.ReplaceAll(file.data, stored, make([]byte, len(stored)))
				})
			})
			if data, err := readWithoutCaches(device, "recent"); err == nil && bytes.Equal(data, stored) {
				t.Error("the read has returned bytes that the disk lacks")
			}
		})
	}
}
