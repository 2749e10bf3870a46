package storage

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
)

// buildClosedDevice returns the whole workload: half in index tables, half only in the log.
func buildClosedDevice(t testing.TB) *faultFS {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.minSegmentBytes = 1 << 20
	device := openDevice(t, options)
	for i, batch := range workloadBatches {
		testutil.RequireNoError(t, prepareAndCommit(device, batch.Operations...))
		if i == len(workloadBatches)/2 {
			testutil.RequireNoError(t, device.flusher.flushBuffer())
		}
	}
	testutil.RequireNoError(t, device.Close())
	return filesystem
}

// verifyDamagedDevice accepts an error, a reported loss, or a prefix of at least minSequence batches.
// Its keys, values and headers must be exact. The checksums of blob bytes belong to package blob,
// so up to damagedBitCount of their bits may differ.
func verifyDamagedDevice(filesystem *faultFS, minSequence, damagedBitCount int) error {
	options := buildFaultOptions(filesystem)
	options.AllowEmpty = false
	device, err := Open(options)
	if err != nil {
		return nil //nolint:nilerr // Refusing a damaged device is correct.
	}
	defer device.Close()
	state, readErr := readContents(device)
	sequence := int(device.Status().Sequence)
	expected := expectedContents[sequence]
	if !device.Status().HasLostData && (sequence < minSequence || readErr == nil && len(state) != len(expected)) {
		return fmt.Errorf("undetected loss: sequence=%d entry_count=%d", sequence, len(state))
	}
	for name, value := range state {
		if strings.HasPrefix(name, "data ") && len(value) == len(expected[name]) {
			for i := range len(value) {
				damagedBitCount -= bits.OnesCount8(value[i] ^ expected[name][i])
			}
			if damagedBitCount >= 0 {
				continue
			}
		}
		if value != expected[name] {
			return fmt.Errorf("undetected corruption of %q", name)
		}
	}
	return nil
}

func TestFlippedBitsAreDetected(t *testing.T) {
	original := buildClosedDevice(t)
	var names []string
	var offsets []int
	original.root.visitFiles("", func(name string, file *inode) {
		length := len(strings.TrimRight(string(file.data), "\x00 \n"))
		for offset := 0; offset < length; offset += length/150 + 1 {
			names, offsets = append(names, name), append(offsets, offset)
		}
	})
	runCases(t, len(names), func(i int) error {
		filesystem := original.clone()
		filesystem.findInode(names[i]).data[offsets[i]] ^= 1 << (offsets[i] % 7)
		if err := verifyDamagedDevice(filesystem, len(workloadBatches), 1); err != nil {
			return fmt.Errorf("file=%s offset=%d: %w", names[i], offsets[i], err)
		}
		return nil
	})
}

func TestVerifyIndexFindsCorruptTable(t *testing.T) {
	filesystem := buildClosedDevice(t)
	options := buildFaultOptions(filesystem)
	options.tuning.minSegmentBytes = 1 << 20 // A new segment would start a flush, which writes a table during the damage.
	device := openDevice(t, options)
	testutil.RequireNoError(t, device.VerifyIndex(selectAll))
	filesystem.runLocked(func() {
		filesystem.root.visitFiles("", func(name string, file *inode) {
			if strings.HasSuffix(name, ".sst") {
				file.data[10] ^= 1
			}
		})
	})
	if err := device.VerifyIndex(selectAll); !errors.Is(err, ErrOffline) || device.Close() == nil {
		t.Fatalf("VerifyIndex() = %v, expected the device to go offline", err)
	}
}

func TestReadErrorAffectsOnlyItsBlob(t *testing.T) {
	filesystem := buildClosedDevice(t)
	device := openDevice(t, buildFaultOptions(filesystem))
	filesystem.runLocked(func() { filesystem.unreadablePrefix = testDirectory + "/log/" })
	if _, err := readContents(device); !errors.Is(err, ErrBlobUnreadable) {
		t.Errorf("readContents() = %v, expected ErrBlobUnreadable", err)
	}
	testutil.RequireNoError(t, device.Close())
	testutil.RequireNoError(t, crashPoint{"after read errors", filesystem, uint64(len(workloadBatches))}.verifyRestarts(1))
}

func TestUnreadableUnflushedLogFailsOpen(t *testing.T) {
	filesystem := buildClosedDevice(t)
	filesystem.unreadablePrefix = testDirectory + "/log/"
	if _, err := Open(buildFaultOptions(filesystem)); err == nil {
		t.Fatal("Open treated a read error as the end of the log")
	}
	testutil.RequireNoError(t, crashPoint{"after a failed Open", filesystem, uint64(len(workloadBatches))}.verifyRestarts(1))
}

func TestCompactionRelocatesBlobsOfDamagedSegment(t *testing.T) {
	filesystem := newFaultFS()
	filesystem.intercept = func(string, string) error {
		if segment := filesystem.findInode(firstSegmentPath); segment != nil && len(segment.data) > frameHeaderBytes {
			segment.data[frameHeaderBytes] = 0
		}
		return nil
	}
	var acknowledgedCount atomic.Uint64
	testutil.RequireNoError(t, runWorkload(filesystem, &acknowledgedCount))
	testutil.RequireNoError(t, verifyRecovery(filesystem, &acknowledgedCount))
}

func FuzzLogRecovery(f *testing.F) {
	original := buildClosedDevice(f)
	for _, offset := range []uint16{0, 48, 21000, 30000, 36000, 45000} {
		f.Add(offset, []byte(frameMagic), offset%9000 == 0)
	}
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, isTruncated bool) {
		filesystem := original.clone()
		segment := filesystem.findInode(firstSegmentPath)
		start := int(offset) % len(segment.data)
		end := start + copy(segment.data[start:], patch)
		if isTruncated {
			segment.data = segment.data[:end]
		}
		testutil.RequireNoError(t, verifyDamagedDevice(filesystem, len(workloadBatches), 8*len(patch)))
	})
}

// FuzzFrameOperations replays arbitrary operations from a frame with valid checksums.
func FuzzFrameOperations(f *testing.F) {
	for _, operation := range append(workloadBatches[0].Operations, Operation{Kind: OperationSet, Key: []byte(blobKeyPrefix)}) {
		f.Add(appendOperation(nil, &operation, location{}))
	}
	f.Fuzz(func(t *testing.T, operations []byte) {
		filesystem := newFaultFS()
		device := openDevice(t, buildFaultOptions(filesystem))
		testutil.RequireNoError(t, device.Close())
		frame := append(make([]byte, frameHeaderBytes), operations...)
		finishFrame(frame, &frameHeader{kind: frameKindGroup, position: device.log.position, sequence: 1}, device.salt)
		segment := filesystem.findInode(firstSegmentPath)
		segment.data = append(segment.data[:device.log.position.offset], frame...)
		device, err := Open(buildFaultOptions(filesystem))
		if errors.Is(err, ErrCorrupt) {
			return
		}
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(device.ScanBlobs([]KeyRange{{}}, func(_, _ []byte, _ int) bool { return true }), device.Close()))
		if sequence := device.Status().Sequence; sequence != 1 {
			t.Fatalf("sequence=%d, expected 1", sequence)
		}
	})
}
