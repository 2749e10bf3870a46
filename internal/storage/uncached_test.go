package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// generateIncompressibleBytes returns bytes that a table stores unchanged.
func generateIncompressibleBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func readWithoutCaches(device *Device, key string) ([]byte, error) {
	view, release := WithoutCaches(device, PriorityClient)
	defer release()
	return readWholeBlob(view, key)
}

// expectDamageBelowCachesIsRead stores a blob of size, and has damageDisk change its bytes on the disk.
func expectDamageBelowCachesIsRead(t *testing.T, device *Device, size int, damageDisk func(stored []byte)) {
	stored := generateIncompressibleBytes(size)
	testutil.RequireNoError(t, putBlob(device, "key", stored))
	if data, err := readWithoutCaches(device, "key"); err != nil || !bytes.Equal(data, stored) {
		t.Fatalf("size=%d: the intact blob has wrong bytes or error=%v", size, err)
	}
	testutil.MustSucceed(readWholeBlob(device, "key"))
	damageDisk(stored)
	if data, err := readWithoutCaches(device, "key"); err == nil && bytes.Equal(data, stored) {
		t.Errorf("size=%d: the read has returned bytes that the disk lacks", size)
	}
}

func TestReadWithoutCachesSkipsPendingFramesAndWriteBuffer(t *testing.T) {
	const maxInlineBytes = 64
	for _, size := range []int{maxInlineBytes, 1000} {
		filesystem := newFaultFS()
		options := buildFaultOptions(filesystem)
		options.tuning.maxInlineBytes, options.tuning.sealDelay, options.tuning.minUnflushedBytes = maxInlineBytes, time.Hour, 1<<30
		device := openDevice(t, options)
		expectDamageBelowCachesIsRead(t, device, size, func(stored []byte) {
			filesystem.runLocked(func() {
				filesystem.root.visitFiles("", func(_ string, file *inode) {
					// The compression of a table can merge the first and last bytes with their neighbors.
					file.data = bytes.ReplaceAll(file.data, stored[size/4:][:size/2], make([]byte, size/2))
				})
			})
		})
		if isOffline := device.Close() != nil; isOffline != (size == maxInlineBytes) {
			t.Errorf("size=%d is_offline=%v, expected that only a corrupt index takes the device offline", size, isOffline)
		}
	}
}

func TestBlobThatCompactionCannotReadIsSuspect(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFaultOptions(filesystem))
	defer device.Close()
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", make([]byte, 100)), device.log.writeBehind()))
	filesystem.runLocked(func() { filesystem.unreadablePrefix = firstSegmentPath })
	testutil.RequireNoError(t, device.newCompactor().compactSegment(firstSegmentID))
	if keys := TakeSuspectBlobs(device); !slices.Equal(keys, []string{"key"}) {
		t.Errorf("suspect_keys=%q, expected the unreadable blob", keys)
	}
}
