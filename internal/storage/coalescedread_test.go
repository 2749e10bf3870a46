package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

type readCountingFile struct {
	vfs.File
	readCount *atomic.Int32
}

func (f readCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	return f.File.ReadAt(data, offset)
}

func TestAdjacentBlobsShareOneRead(t *testing.T) {
	options := buildFaultOptions(newFaultFS())
	options.tuning = defaultTuning
	device := openDevice(t, options)
	var keys [][]byte
	for index := range 20 {
		keys = append(keys, fmt.Append(nil, "key-", index))
		testutil.RequireNoError(t, putBlob(device, string(keys[index]), bytes.Repeat(keys[index], 1000)))
	}
	testutil.RequireNoError(t, device.Close())
	device = openDevice(t, options)
	source := testutil.MustSucceed(device.openBlob(keys[0], nil, true, PriorityClient))
	var readCount atomic.Int32
	source.handle.file, source.handle.descriptor = readCountingFile{File: source.handle.file, readCount: &readCount}, vfs.InvalidFd
	source.release()

	slices.Reverse(keys)
	view := LocateBlobs(device, PriorityRepair, keys)
	for _, key := range keys {
		if data, err := readWholeBlob(view, string(key)); err != nil || !bytes.Equal(data, bytes.Repeat(key, 1000)) {
			t.Errorf("key=%q: read size=%d wrong bytes, error=%v", key, len(data), err)
		}
	}
	if count := readCount.Load(); count != 1 {
		t.Errorf("read_count=%d, expected 1", count)
	}
}
