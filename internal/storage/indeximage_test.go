package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestOriginalIndexNoticesContainerThatItsImageHasReused(t *testing.T) {
	const secondContainerPath = testDirectory + "/containers/0000000000000002"
	device, filesystem := openWithBlobs(t, "a")
	testutil.RequireNoError(t, device.Close())
	image := filesystem.clone().root.entries["flash"]

	// At the power loss, only the flash has the commit of b.
	options := buildContainerOptions(filesystem)
	options.tuning.sealDelay = time.Hour
	device = openDevice(t, options)
	testutil.RequireNoError(t, putBlob(device, "b", makeTestBlob("b")))
	running := filesystem
	running.runLocked(func() { filesystem = running.cloneAfterPowerLoss(selectNone) })
	testutil.RequireNoError(t, device.Close())
	original := filesystem.root.entries["flash"]

	filesystem.root.entries["flash"] = image
	device = openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, waitUntil("the container of b is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(secondContainerPath))
	}))
	testutil.RequireNoError(t, device.Close())
	device = openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "c", makeTestBlob("c")), device.Close()))

	filesystem.root.entries["flash"] = original
	device = openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	expectTestBlobs(t, device, true, "a")
}

func TestIndexImageCutsNoSegmentsOfOriginalIndex(t *testing.T) {
	filesystem := newFaultFS()
	options := buildRecoveryOptions(filesystem).Options
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putRecoverableBlob(device, "small0"), device.Close()))
	image := filesystem.clone().root.entries["flash"]

	// The segment of the image's last frame stays full of live blobs. A later one has none, and is removed.
	device = openDevice(t, options)
	var keys []string
	fillSegment := func() {
		for segmentID := getAppliedSegmentID(device); getAppliedSegmentID(device) == segmentID; {
			keys = append(keys, fmt.Sprint("small", len(keys)+1))
			testutil.RequireNoError(t, putRecoverableBlob(device, keys[len(keys)-1]))
		}
	}
	fillSegment()
	removedID := getAppliedSegmentID(device)
	fillSegment()
	fillSegment()
	testutil.RequireNoError(t, errors.Join(device.newCompactor().compactSegment(removedID), device.flusher.flushBuffer()))
	testutil.RequireNoError(t, errors.Join(waitUntil("the compacted segment is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(device.paths.getFilePath(fileName{id: removedID})))
	}), device.Close()))
	original := filesystem.root.entries["flash"]

	filesystem.root.entries["flash"] = image
	device, err := Open(options)
	if err == nil {
		testutil.RequireNoError(t, device.Close())
	}
	if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "older than the segments") {
		t.Errorf("error=%v, expected a refusal of the old index", err)
	}
	filesystem.root.entries["flash"] = original
	device = openDevice(t, options)
	defer device.Close()
	for _, key := range keys {
		if data, err := readWholeBlob(device, key); err != nil || !bytes.Equal(data, makeRecoverableBlob(key)) {
			t.Errorf("size=%d error=%v, expected the blob of key=%s", len(data), err, key)
		}
	}
}

func getAppliedSegmentID(device *Device) uint64 { return device.segments.surveySegments().appliedID }
