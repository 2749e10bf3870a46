package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

func expectContents(t *testing.T, device *Device, expected contents) {
	t.Helper()
	state, err := readContents(device)
	maps.DeleteFunc(state, func(_, value string) bool { return value == "" })
	if err != nil || !maps.Equal(state, expected) {
		t.Fatalf("readContents() = %d entries, %v, expected the %d committed entries", len(state), err, len(expected))
	}
}

func deleteBlobWithReserve(device *Device, key string) error {
	batch := Batch{UsesReserve: true}
	batch.DeleteBlob([]byte(key))
	return CommitAndWait(sched.System{}, device, &batch)
}

// countDataBytes returns the used space without the write-ahead log and the reserve file.
func countDataBytes(filesystem *faultFS) (dataBytes int) {
	filesystem.runLocked(func() {
		filesystem.root.visitFiles("", func(name string, file *inode) {
			if name != walPath && name != testDirectory+"/"+reserveName {
				dataBytes += len(file.data)
			}
		})
	})
	return dataBytes
}

// expectRelocatableSegments requires every segment to fit the half of the reserve that ordinary writes leave.
func expectRelocatableSegments(t *testing.T, device *Device) {
	t.Helper()
	limitBytes := getReserveBytes(device.space.measure().totalBytes) / 2
	for _, id := range device.segments.listSegmentsAfter(0) {
		if fileBytes := device.segments.getSegment(id).fileBytes; fileBytes > limitBytes {
			t.Fatalf("segment %d has %d bytes, expected at most %d", id, fileBytes, limitBytes)
		}
	}
}

func TestChurnKeepsSpaceBounded(t *testing.T) {
	const keyCount, blobBytes, liveBytes, walBytes = 200, 16 << 10, 200 * 16 << 10, 64 << 10
	for name, limits := range map[string]struct{ filesystemBytes, capacityBytes, fileThresholdBytes int }{
		"large disk":       {1 << 40, 0, 1 << 20},
		"blob files":       {1 << 40, 0, blobBytes},
		"nearly full disk": {(liveBytes*11/10 + walBytes) * 8 / 7, 0, 1 << 20},
		"nearly at quota":  {1 << 40, liveBytes * 11 / 10 * 8 / 7, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			filesystem := newFaultFS()
			filesystem.capacityBytes = limits.filesystemBytes
			options := buildFaultOptions(filesystem)
			options.CapacityBytes, options.tuning.fileThresholdBytes = uint64(limits.capacityBytes), limits.fileThresholdBytes
			device := openDevice(t, options)
			expected := contents{"data permanent": "relocated"}
			testutil.RequireNoError(t, putBlob(device, "permanent", []byte("relocated")))
			var isFinished atomic.Bool
			var reader errgroup.Group
			reader.Go(func() error {
				for ; !isFinished.Load(); time.Sleep(10 * time.Microsecond) {
					data := make([]byte, len("relocated"))
					if _, _, err := device.ReadBlob([]byte("permanent"), 0, func(int) []byte { return data }); string(data) != "relocated" {
						return fmt.Errorf("read during compaction: data=%q: %w", data, err)
					}
				}
				return nil
			})
			random := rand.New(rand.NewPCG(1, 2))
			for i := range 8 * keyCount {
				key, data := fmt.Sprint(random.IntN(keyCount)), bytes.Repeat([]byte{byte(i)}, blobBytes)
				commit := func() error { return putBlob(device, key, data) }
				expected["data "+key] = string(data)
				if i%20 == 0 {
					commit = func() error { return deleteBlobWithReserve(device, key) }
					delete(expected, "data "+key)
				}
				var err error
				testutil.RequireNoError(t, waitUntil("compaction frees space", func() bool { err = commit(); return !errors.Is(err, ErrNoSpace) }))
				testutil.RequireNoError(t, err)
				expectRelocatableSegments(t, device)
			}
			testutil.RequireNoError(t, waitUntil("used bytes are below twice the live bytes", func() bool {
				return countDataBytes(filesystem) < 2*liveBytes
			}))
			isFinished.Store(true)
			testutil.RequireNoError(t, errors.Join(reader.Wait(), device.Close()))
			device = openDevice(t, options)
			expectContents(t, device, expected)
			for key := range keyCount {
				testutil.RequireNoError(t, deleteBlobWithReserve(device, fmt.Sprint(key)))
			}
			testutil.RequireNoError(t, waitUntil("deleted blobs are reclaimed", func() bool { return device.Status().UsedBytes < liveBytes/8 }))
			testutil.RequireNoError(t, device.Close())
		})
	}
}

func TestCompactionSelectsOnlyLiveBlobs(t *testing.T) {
	const segmentID = firstSegmentID + 1
	options := buildFaultOptions(newFaultFS())
	options.tuning.maintenanceInterval, options.tuning.minUnflushedBytes, options.tuning.sealDelay = time.Hour, 1<<30, time.Hour
	device := openDevice(t, options)
	defer device.Close()
	testutil.RequireNoError(t, setValueWithReserve(device, "filler", make([]byte, options.tuning.minSegmentBytes)))
	for _, key := range []string{"replaced", "deleted", "kept", "replaced"} {
		testutil.RequireNoError(t, putBlob(device, key, []byte("data")))
	}
	outdated := device.newCompactor()
	testutil.RequireNoError(t, errors.Join(putBlob(device, "inline", []byte{1}),
		outdated.relocateLoggedBlobs(segmentID), deleteBlobWithReserve(device, "deleted"), outdated.commitRelocations()))
	for _, isTracked := range []bool{true, false} {
		c := device.newCompactor()
		testutil.RequireNoError(t, c.relocateLoggedBlobs(segmentID))
		var keys []string
		for _, relocation := range c.relocations {
			keys = append(keys, string(relocation.Key))
		}
		if device.segments.getSegment(segmentID).isTracked != isTracked || fmt.Sprint(keys) != "[kept replaced]" {
			t.Errorf("is_tracked=%t: relocated keys=%q", isTracked, keys)
		}
		device.segments.updateSegment(segmentID, func(entry *segment) { entry.isTracked, entry.deadOffsets = false, nil })
	}
}

func TestRelocationIgnoresReplacedAndDeletedBlobs(t *testing.T) {
	encodeEntry := func(offset uint32) []byte { return append(appendLocation(nil, location{offset: offset}), "header"...) }
	relocation := loggedOperation{kind: operationRelocateBlob, value: encodeEntry(1)[:locationBytes], location: location{offset: 3}}
	for _, testCase := range []struct{ previous, expected []byte }{{encodeEntry(1), encodeEntry(3)}, {encodeEntry(2), encodeEntry(2)}, {}} {
		if entry := new(applier).computeBlobEntry(testCase.previous, relocation); !bytes.Equal(entry, testCase.expected) {
			t.Errorf("computeBlobEntry(%x) = %x, expected %x", testCase.previous, entry, testCase.expected)
		}
	}
}

func TestFullDiskRefusesWritesAndServesReads(t *testing.T) {
	filesystem := newFaultFS()
	filesystem.capacityBytes = 3 << 20
	device, expected := openDevice(t, buildFaultOptions(filesystem)), contents{}
	for {
		key, data := fmt.Sprint(len(expected)), bytes.Repeat([]byte{1}, 1900+len(expected)%2*8000)
		err := putBlob(device, key, data)
		if errors.Is(err, ErrNoSpace) {
			break
		}
		testutil.RequireNoError(t, err)
		expected["data "+key] = string(data)
	}
	expectContents(t, device, expected)
	testutil.RequireNoError(t, device.Close())

	// Another program takes the reserve, so that only the write-ahead log is left for the restart.
	filesystem.capacityBytes = filesystem.countUsedBytes()
	device = openDevice(t, buildFaultOptions(filesystem))
	filesystem.runLocked(func() { filesystem.capacityBytes = 1 })
	testutil.RequireNoError(t, waitUntil("the device is full", func() bool { return device.Status().IsFull }))
	if err := putBlob(device, "refused", []byte("data")); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("putBlob() = %v, expected ErrNoSpace", err)
	}
	expectContents(t, device, expected)
	filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 30 })
	testutil.RequireNoError(t, waitUntil("writes resume", func() bool { return putBlob(device, "accepted", []byte("data")) == nil }))
	testutil.RequireNoError(t, device.Close())
}

func TestUncommittedBlobFileIsRemoved(t *testing.T) {
	for index, timeout := range []time.Duration{time.Millisecond, time.Hour, time.Millisecond, time.Hour} {
		options := buildFaultOptions(newFaultFS())
		options.PermitsFormat5 = func() bool { return index >= 2 }
		options.tuning.preparedFileTimeout = timeout
		device := openDevice(t, options)
		batch := makePutBatch("key", make([]byte, options.tuning.containerBytes))
		testutil.RequireNoError(t, device.PrepareBlobs(batch))
		if timeout == time.Hour {
			testutil.RequireNoError(t, device.Close())
			device = openDevice(t, options)
		}
		testutil.RequireNoError(t, waitUntil("the file is removed", func() bool {
			exists, _ := device.paths.hasPath(device.paths.getFilePath(batch.Operations[0].Blob.address.fileName))
			return !exists
		}))
		if CommitAndWait(sched.System{}, device, batch) == nil {
			t.Errorf("timeout=%v: Commit accepted a removed file", timeout)
		}
		testutil.RequireNoError(t, device.Close())
	}
}
