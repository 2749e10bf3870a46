package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

const (
	firstContainerPath = testDirectory + "/containers/0000000000000001"
	holeSequencePath   = testDirectory + "/" + holeSequenceName
	// A blob of testBlobBytes has a record of testRecordBytes.
	testBlobBytes, testRecordBytes = 8000, 8192
)

func buildContainerOptions(filesystem *faultFS) Options {
	options := buildIndexWALOptions(filesystem, permitFormat5)
	options.tuning.containerBytes = defaultTuning.containerBytes
	// The ring of the crash tests is too small to admit a delete on a full filesystem.
	options.tuning.walBytes = buildFullOptions(filesystem).tuning.walBytes / indexWALFactor
	return options
}

func makeTestBlob(key string) []byte { return bytes.Repeat([]byte(key), testBlobBytes)[:testBlobBytes] }

// openWithBlobs returns a device whose first container has one record for each of keys.
func openWithBlobs(t *testing.T, keys ...string) (*Device, *faultFS) {
	filesystem := newFaultFS()
	device := openDevice(t, buildContainerOptions(filesystem))
	t.Cleanup(func() { _ = device.Close() })
	for _, key := range keys {
		testutil.RequireNoError(t, putBlob(device, key, makeTestBlob(key)))
	}
	return device, filesystem
}

func expectTestBlobs(t *testing.T, device *Device, expectsLoss bool, keys ...string) {
	t.Helper()
	expected := contents{}
	for _, key := range keys {
		expected["header "+key], expected["data "+key] = "", string(makeTestBlob(key))
	}
	if actual, err := readContents(device); err != nil || !maps.Equal(actual, expected) || device.Status().HasLostData != expectsLoss {
		t.Fatalf("entries=%q error=%v status=%+v, expected keys=%q expects_loss=%t",
			slices.Sorted(maps.Keys(actual)), err, device.Status(), keys, expectsLoss)
	}
}

func waitForRecordCount(t *testing.T, filesystem *faultFS, expectedCount int64) {
	t.Helper()
	testutil.RequireNoError(t, waitUntil(fmt.Sprintf("the container has the blocks of record_count=%d", expectedCount), func() bool {
		return getAllocatedBytes(testutil.MustSucceed(filesystem.Stat(firstContainerPath))) == expectedCount*testRecordBytes
	}))
}

func findLocation(device *Device, key string) location {
	return decodeLocation(testutil.MustSucceed(device.index.lookUp(appendBlobKey(nil, []byte(key)), false)))
}

func setIntercept(filesystem *faultFS, intercept func(call, name string) error) {
	filesystem.runLocked(func() { filesystem.intercept = intercept })
}

func TestDeletedRecordsBecomeHolesOnFullFilesystem(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b", "c", "d")
	filesystem.runLocked(func() { filesystem.capacityBytes = 1 })
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "a"), deleteBlobWithReserve(device, "c")))
	waitForRecordCount(t, filesystem, 2)
	expectTestBlobs(t, device, false, "b", "d")
}

func TestFilesystemWithoutHolesKeepsDeviceOnline(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b")
	refused := make(chan struct{}, 1)
	setIntercept(filesystem, func(call, _ string) error {
		if call != "punch" {
			return nil
		}
		notify(refused)
		return syscall.EOPNOTSUPP
	})
	testutil.RequireNoError(t, deleteBlobWithReserve(device, "a"))
	testutil.RequireNoError(t, errors.Join(waitUntil("a hole is refused", func() bool { return len(refused) > 0 }), device.Close()))
}

func TestSweepFreesRecordsThatCrashLeft(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b", "c", "d")
	// This precedes the first ENOSPC, after which the device refuses new blobs.
	testutil.RequireNoError(t, device.PrepareBlobs(makePutBatch("uncommitted", makeTestBlob("e"))))
	setIntercept(filesystem, func(call, _ string) error { return map[string]error{"punch": syscall.ENOSPC}[call] })
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "b"), deleteBlobWithReserve(device, "d"), device.Close()))
	waitForRecordCount(t, filesystem, 5)
	filesystem = filesystem.clone()
	device = openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	waitForRecordCount(t, filesystem, 2)
	expectTestBlobs(t, device, false, "a", "c")
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "a"), deleteBlobWithReserve(device, "c")))
	testutil.RequireNoError(t, waitUntil("the empty container is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(firstContainerPath))
	}))
}

func TestPreparedRecordOutlivesItsLane(t *testing.T) {
	options := buildContainerOptions(newFaultFS())
	options.tuning.containerBytes = 1
	device := openDevice(t, options)
	defer device.Close()
	batch := makePutBatch("a", makeTestBlob("a"))
	testutil.RequireNoError(t, errors.Join(
		device.PrepareBlobs(batch), putBlob(device, "b", makeTestBlob("b")), deleteBlobWithReserve(device, "b")))
	testutil.RequireNoError(t, waitUntil("the later container is removed", func() bool {
		return !slices.Contains(device.containers.listIDs(), 2)
	}))
	testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, batch))
	expectTestBlobs(t, device, false, "a")
	if err := CommitAndWait(sched.System{}, device, batch); !errors.Is(err, ErrBlobExpired) {
		t.Errorf("second Commit() = %v, expected ErrBlobExpired", err)
	}
}

func TestContainerIDIsNotReused(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a")
	testutil.RequireNoError(t, errors.Join(deleteBlobWithReserve(device, "a"), device.flusher.flushBuffer(), device.Close()))
	device = openDevice(t, buildContainerOptions(damageFile(filesystem, firstContainerPath, nil)))
	defer device.Close()
	testutil.RequireNoError(t, putBlob(device, "b", makeTestBlob("b")))
	if address := findLocation(device, "b"); address.id != 2 {
		t.Errorf("location=%+v, expected container 2", address)
	}
}

// allocate runs between the lookup of a blob and its read.
func TestReadDoesNotReturnHole(t *testing.T) {
	for _, isUncached := range []bool{false, true} {
		for _, isReplaced := range []bool{false, true} {
			device, filesystem := openWithBlobs(t, "a", "b")
			view, release := Store(device), func() {}
			if isUncached {
				view, release = WithoutCaches(device, PriorityClient)
			}
			data := make([]byte, testBlobBytes)
			_, _, err := view.ReadBlob([]byte("a"), 0, func(int) []byte {
				testutil.RequireNoError(t, deleteBlobWithReserve(device, "a"))
				waitForRecordCount(t, filesystem, 1)
				if isReplaced {
					testutil.RequireNoError(t, putBlob(device, "a", makeTestBlob("a")))
				}
				return data
			})
			release()
			if isReplaced && (err != nil || !bytes.Equal(data, makeTestBlob("a"))) || !isReplaced && !errors.Is(err, ErrBlobNotFound) {
				t.Errorf("is_uncached=%t is_replaced=%t: ReadBlob() = %q, %v", isUncached, isReplaced, data[:4], err)
			}
		}
	}
}

func TestHoleUnderOlderIndexIsReported(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b", "c")
	testutil.RequireNoError(t, device.Close())
	// A missing hole sequence would hide one that is out of date.
	filesystem.findInode(holeSequencePath).persist(selectAll)
	old := filesystem.clone()
	device = openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, deleteBlobWithReserve(device, "b"))
	waitForRecordCount(t, filesystem, 2)
	testutil.RequireNoError(t, device.Close())
	filesystem.findInode(firstContainerPath).persist(selectAll)
	current := filesystem.cloneAfterPowerLoss(selectNone).findInode(testDirectory)
	for _, name := range []string{containerDirectoryName, holeSequenceName} {
		testutil.RequireNoError(t, old.changeParent(testDirectory+"/"+name, directoryChange{name: current.entries[name]}))
	}
	for _, reverted := range []*faultFS{old.clone(), damageFile(old, holeSequencePath, nil)} {
		device = openDevice(t, buildContainerOptions(reverted))
		expectTestBlobs(t, device, true, "a", "c")
		if sequence := device.containers.readHoleSequence(); sequence != 3 {
			t.Errorf("hole_sequence=%d, expected 3, so that the next start looks for no hole", sequence)
		}
		testutil.RequireNoError(t, device.Close())
	}
}

func TestShortContainerLosesOnlyItsLastRecords(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b", "c", "d")
	testutil.RequireNoError(t, errors.Join(device.flusher.flushBuffer(), device.Close()))
	short := damageFile(filesystem, firstContainerPath, func(data []byte) []byte { return data[:2*testRecordBytes+testBlobBytes] })
	device = openDevice(t, buildContainerOptions(short))
	defer device.Close()
	expectTestBlobs(t, device, true, "a", "b")
}

func TestContainerIdentifiesItsBlobsWithoutIndex(t *testing.T) {
	device, filesystem := openWithBlobs(t, "a", "b")
	// The second block of this blob's record is a copy of a label.
	put := Operation{Kind: OperationPutBlob, Key: []byte("c"), Value: []byte("header")}
	put.Blob.Data = make([]byte, directio.BlockBytes-getLabelBytes(&put))
	filesystem.runLocked(func() {
		put.Blob.Data = append(put.Blob.Data, filesystem.findInode(firstContainerPath).data[:directio.BlockBytes]...)
	})
	testutil.RequireNoError(t, errors.Join(prepareAndCommit(device, put), deleteBlobWithReserve(device, "a")))
	waitForRecordCount(t, filesystem, 2)
	expected, actual := testutil.MustSucceed(readContents(device)), contents{}
	testutil.RequireNoError(t, device.Close())
	data := filesystem.findInode(firstContainerPath).data
	for offset := int64(0); offset < int64(len(data)); offset += directio.BlockBytes {
		if label, isLabel := decodeRecordLabel(data[offset:][:directio.BlockBytes], device.salt, 1, offset); isLabel {
			actual["header "+string(label.key)] = string(label.value)
			actual["data "+string(label.key)] = string(data[label.location.offset:label.location.getEnd()])
		}
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the labels give entries=%q, expected %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func putRunBlob(device *Device, key string, size int) error {
	blob := PreparedBlob{Data: make([]byte, size), RunKeyLength: 1}
	return prepareAndCommit(device, Operation{Kind: OperationPutBlob, Key: []byte(key), Blob: blob})
}

func readSequentially(device *Device, key string) error {
	_, err := readWholeBlob(WithRequest(device, Request{IsSequential: true}), key)
	return err
}

func TestInterleavedUploadsFormRuns(t *testing.T) {
	device, filesystem := openWithBlobs(t)
	for _, key := range []string{"a1", "b1", "a2", "b2", "a3"} {
		testutil.RequireNoError(t, errors.Join(putRunBlob(device, key, testBlobBytes), putBlob(device, "single"+key, makeTestBlob(key))))
	}
	for _, key := range []string{"a2", "b1", "singleb1"} {
		testutil.RequireNoError(t, readSequentially(device, key))
	}
	expected := []byteRange{{0, 2*testRecordBytes + 8022}, {testRecordBytes, 2*testRecordBytes + 8022}, {0, 8028}}
	if !slices.Equal(filesystem.prefetched, expected) {
		t.Errorf("prefetched ranges=%v, expected %v", filesystem.prefetched, expected)
	}
}

func TestQueuedBlobsShareOneWriteAndSync(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	// The disk is busy with another group.
	lanes := <-device.appender.idleLanes
	var calls []string
	setIntercept(filesystem, func(call, name string) error {
		if name == firstContainerPath {
			calls = append(calls, call)
		}
		return nil
	})
	var uploads errgroup.Group
	for _, key := range []string{"b3", "b1", "b2"} {
		uploads.Go(func() error { return putRunBlob(device, key, testBlobBytes) })
	}
	waitForQueue := func(requestCount int) {
		testutil.RequireNoError(t, waitUntil("the blobs are queued", func() bool {
			device.appender.queue.mutex.Lock()
			defer device.appender.queue.mutex.Unlock()
			return len(device.appender.queue.requests) == requestCount
		}))
	}
	waitForQueue(3)
	uploads.Go(func() error { return putBlob(device, "a", makeTestBlob("a")) })
	waitForQueue(4)
	device.appender.idleLanes <- lanes
	testutil.RequireNoError(t, uploads.Wait())
	if offset := findLocation(device, "b3").getRecordRange().start; fmt.Sprint(calls) != "[create write sync]" || offset != 2*testRecordBytes {
		t.Errorf("calls=%v offset=%d, expected one write with the run in the order of its keys", calls, offset)
	}
}
