package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// buildUncompactedDevice returns the whole workload in several segments, with half of it in index tables.
// Without isClosed, it is the state after a power loss that follows the last acknowledgement.
func buildUncompactedDevice(t *testing.T, isClosed bool) (image *faultFS) {
	synctest.Test(t, func(t *testing.T) { image = writeUncompactedDevice(t, isClosed) })
	return image
}

func writeUncompactedDevice(t *testing.T, isClosed bool) *faultFS {
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.maintenanceInterval, options.tuning.minUnflushedBytes, options.tuning.sealDelay = time.Hour, 1<<30, time.Hour
	device := openDevice(t, options)
	// Each maintenance worker runs one step before its first maintenanceInterval. A late one would flush or compact the workload.
	synctest.Wait()
	for i, batch := range workloadBatches {
		testutil.RequireNoError(t, prepareAndCommit(device, batch.Operations...))
		if i == len(workloadBatches)/2 {
			testutil.RequireNoError(t, device.flusher.flushBuffer())
		}
		// If the background has not freed the ring, the last frame goes straight to its segment, and its loss looks like a torn write.
		if i == len(workloadBatches)-2 && !device.log.wal.hasSpaceFor(2*directio.BlockBytes, device.log.getShareBytes(ordinaryShare)) {
			testutil.RequireNoError(t, device.log.writeBehind())
		}
	}
	image := filesystem
	if !isClosed {
		filesystem.runLocked(func() { image = filesystem.cloneAfterPowerLoss(selectNone) })
	}
	testutil.RequireNoError(t, device.Close())
	return image
}

func listFiles(filesystem *faultFS) (names []string) {
	filesystem.root.visitFiles("", func(name string, _ *inode) { names = append(names, name) })
	slices.Sort(names)
	return names
}

// damageFile durably changes a file of a copy of original, or removes it if change is nil.
func damageFile(original *faultFS, name string, change func(data []byte) []byte) *faultFS {
	filesystem := original.cloneAfterPowerLoss(selectAll)
	if change == nil {
		parent := filesystem.findInode(path.Dir(name))
		delete(parent.entries, path.Base(name))
		delete(parent.durableEntries, path.Base(name))
	} else {
		file := filesystem.findInode(name)
		file.data = change(file.data)
		file.durableData = bytes.Clone(file.data)
	}
	return filesystem
}

type damageOutcome int

const (
	outcomeWhole damageOutcome = iota
	outcomeLoss
	outcomeRefusal
)

// openDamagedDevice expects the whole workload, ErrCorrupt, or a reported loss. After a loss, all that is left
// must be readable and of one earlier state, the report must last until it is acknowledged, and writes must be durable.
func openDamagedDevice(filesystem *faultFS) (damageOutcome, error) {
	options := buildFaultOptions(filesystem)
	options.AllowEmpty = false
	device, err := Open(options)
	if errors.Is(err, ErrCorrupt) {
		return outcomeRefusal, nil
	}
	if err != nil {
		return 0, err
	}
	hasLostData := device.Status().HasLostData
	state, err := readContents(device)
	if err := errors.Join(err, device.Close()); err != nil {
		return 0, err
	}
	if !hasLostData {
		if !maps.Equal(state, expectedContents[len(workloadBatches)]) {
			return 0, errors.New("the loss is not reported")
		}
		return outcomeWhole, nil
	}
	if !slices.ContainsFunc(expectedContents, func(expected contents) bool { return isStateWithLostBlobs(state, expected) }) {
		return 0, errors.New("the contents are not those of an earlier state")
	}
	for _, expectsLoss := range []bool{true, false, false} {
		filesystem = filesystem.cloneAfterPowerLoss(selectNone)
		if device, err = Open(buildFaultOptions(filesystem)); err != nil {
			return 0, err
		}
		restarted, err := readContents(device)
		if device.Status().HasLostData != expectsLoss || !maps.Equal(restarted, state) {
			err = errors.Join(err, fmt.Errorf("after a restart: status=%+v entry_count=%d, expected %d",
				device.Status(), len(restarted), len(state)))
		}
		key := fmt.Sprint("new", len(state))
		state["header "+key], state["data "+key] = "", "repaired"
		err = errors.Join(err, device.AcknowledgeLoss(), putBlob(device, key, []byte("repaired")))
		running := filesystem
		running.runLocked(func() { filesystem = running.clone() })
		if err := errors.Join(err, device.Close()); err != nil {
			return 0, err
		}
	}
	return outcomeLoss, nil
}

func isStateWithLostBlobs(state, expected contents) bool {
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(name, _ string) bool {
		_, exists := state[name]
		return !exists && !strings.HasPrefix(name, "value ")
	})
	return maps.Equal(state, expected)
}

func TestMissingOrTruncatedFileIsReported(t *testing.T) {
	original := buildUncompactedDevice(t, true)
	names := listFiles(original)
	changes := []func([]byte) []byte{
		nil,
		func([]byte) []byte { return nil },
		func(data []byte) []byte { return data[:len(data)/4] },
		func(data []byte) []byte { return data[:len(data)/2] },
		func(data []byte) []byte { return data[:len(data)*3/4] },
		func(data []byte) []byte { return data[:max(len(data)-1, 0)] },
	}
	var lossCount atomic.Int32
	runCases(t, len(names)*len(changes), func(i int) error {
		name := names[i/len(changes)]
		outcome, err := openDamagedDevice(damageFile(original, name, changes[i%len(changes)]))
		if outcome == outcomeLoss {
			lossCount.Add(1)
		}
		if err == nil && outcome == outcomeRefusal && (name == walPath || strings.Contains(name, blobDirectoryName)) {
			err = errors.New("the device does not open")
		}
		if err != nil {
			return fmt.Errorf("file=%s change_index=%d: %w", name, i%len(changes), err)
		}
		return nil
	})
	if int(lossCount.Load()) < len(names) {
		t.Errorf("loss_count=%d, expected that most damaged files leave a device that opens", lossCount.Load())
	}
}

func TestDeviceWithoutOldSegmentsReportsLoss(t *testing.T) {
	filesystem := buildUncompactedDevice(t, true)
	for segmentID := range uint64(2) {
		name := formatID(firstSegmentID+segmentID) + segmentSuffix
		filesystem = damageFile(filesystem, path.Join(testDirectory, logDirectoryName, name), nil)
	}
	readOnly := buildFaultOptions(filesystem)
	readOnly.ReadOnly = true
	device := openDevice(t, readOnly)
	if !device.Status().HasLostData {
		t.Error("a read-only device does not report the loss")
	}
	testutil.RequireNoError(t, device.Close())
	if outcome, err := openDamagedDevice(filesystem); outcome != outcomeLoss {
		t.Fatalf("outcome=%d error=%v, expected a reported loss", outcome, err)
	}
}

// The last batch holds no blob, because a zeroed sector inside a blob is left to the checksums of package blob.
func TestZeroedSectorDoesNotDropLastBatchUnnoticed(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFaultOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(setValueWithReserve(device, "key", []byte("value")), device.Close()))
	for _, name := range []string{firstSegmentPath, walPath} {
		for offset := 0; offset < len(filesystem.findInode(name).data); offset += directio.BlockBytes {
			device, err := Open(buildFaultOptions(damageFile(filesystem, name, func(data []byte) []byte {
				clear(data[offset:min(offset+directio.BlockBytes, len(data))])
				return data
			})))
			if errors.Is(err, ErrCorrupt) {
				continue
			}
			testutil.RequireNoError(t, err)
			if status := device.Status(); status.Sequence != 1 && !status.HasLostData {
				t.Errorf("file=%s offset=%d: the batch is dropped unnoticed", name, offset)
			}
			testutil.RequireNoError(t, device.Close())
		}
	}
}

// Every sector of a log without blob bytes is zeroed in turn, with the index before all batches.
func TestZeroedSectorOfLogIsReported(t *testing.T) {
	const batchCount = 6
	for name, capacityBytes := range map[string]int{"in the segment": 1 << 40, "only in the write-ahead log": 1} {
		t.Run(name, func(t *testing.T) {
			filesystem := newFaultFS()
			options := buildFullOptions(filesystem)
			options.tuning.walBytes, options.tuning.minSegmentBytes = 256<<10, 1<<20
			device := openDevice(t, options)
			testutil.RequireNoError(t, errors.Join(setValueWithReserve(device, "first", make([]byte, sectorBytes)), device.Close()))
			filesystem.capacityBytes = capacityBytes
			device = openDevice(t, options)
			for key := range batchCount - 1 {
				testutil.RequireNoError(t, setValueWithReserve(device, fmt.Sprint(key), bytes.Repeat([]byte{1}, 150)))
			}
			closeFullDevice(t, device)
			filesystem.capacityBytes = 1 << 40
			lossCount := 0
			for _, name := range []string{firstSegmentPath, walPath} {
				data := filesystem.findInode(name).data
				for offset := sectorBytes; offset < len(data); offset += sectorBytes {
					end := min(offset+sectorBytes, len(data))
					if len(bytes.Trim(data[offset:end], "\x00")) == 0 {
						continue
					}
					damaged := damageFile(filesystem, name, func(data []byte) []byte { clear(data[offset:end]); return data })
					device := openDevice(t, buildFaultOptions(damaged))
					if status := device.Status(); status.HasLostData {
						lossCount++
					} else if status.Sequence != batchCount {
						t.Errorf("file=%s offset=%d: sequence=%d and no loss is reported", name, offset, status.Sequence)
					}
					testutil.RequireNoError(t, device.Close())
				}
			}
			if lossCount == 0 {
				t.Error("no zeroed sector has dropped a batch")
			}
		})
	}
}

// Without a header after them, only later records show that a damaged record was durable.
func TestDamagedRecordBeforeLastIsReported(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.sealDelay, options.tuning.minSegmentBytes = time.Hour, 1<<20
	device := openDevice(t, options)
	for _, batch := range workloadBatches[:3] {
		testutil.RequireNoError(t, prepareAndCommit(device, batch.Operations...))
	}
	var image *faultFS
	filesystem.runLocked(func() { image = filesystem.clone() })
	testutil.RequireNoError(t, device.Close())
	image = damageFile(image, walPath, func(data []byte) []byte {
		data[bytes.Index(data, workloadBatches[1].Operations[0].Value)] ^= 1
		return data
	})
	if outcome, err := openDamagedDevice(image); outcome != outcomeLoss {
		t.Fatalf("outcome=%d error=%v, expected a reported loss", outcome, err)
	}
}

func TestMissingFileAfterPowerLossIsReported(t *testing.T) {
	original := buildUncompactedDevice(t, false)
	names := slices.DeleteFunc(listFiles(original), func(name string) bool { return !strings.HasPrefix(name, testDirectory) })
	runCases(t, len(names), func(i int) error {
		// The last batch has a blob file and a small frame, so its record shows what precedes it.
		if _, err := openDamagedDevice(damageFile(original, names[i], nil)); err != nil {
			return fmt.Errorf("file=%s: %w", names[i], err)
		}
		return nil
	})
}

func TestLossIsReportedAfterPowerLossAtEveryCallOfItsRecovery(t *testing.T) {
	original := buildUncompactedDevice(t, true)
	segments := slices.DeleteFunc(listFiles(original), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	for _, name := range []string{segments[0], segments[len(segments)-2], walPath} {
		start := crashPoint{description: "without " + name, filesystem: damageFile(original, name, nil)}
		points, err := start.recordCrashPoints(func(filesystem *faultFS, _ *atomic.Uint64) error {
			return openDevice(t, buildFaultOptions(filesystem)).Close()
		})
		testutil.RequireNoError(t, err)
		runCases(t, len(points), func(i int) error {
			if outcome, err := openDamagedDevice(points[i].losePower(selectRandomly(i)).filesystem); outcome != outcomeLoss {
				return errors.Join(fmt.Errorf("%s: outcome=%d, expected a reported loss", points[i].description, outcome), err)
			}
			return nil
		})
	}
}

func TestIndexThatIsOlderThanLogIsRefused(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFaultOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", []byte("data")), device.Close()))
	old := filesystem.clone()
	var acknowledgedCount atomic.Uint64
	testutil.RequireNoError(t, runWorkload(filesystem, &acknowledgedCount))
	filesystem.root.entries["flash"] = old.findInode("/flash")
	filesystem.findInode(path.Dir(firstSegmentPath)).entries[path.Base(firstSegmentPath)] = old.findInode(firstSegmentPath)
	names := listFiles(filesystem)
	if _, err := Open(buildFaultOptions(filesystem)); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open() = %v, expected ErrCorrupt", err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, testDirectory) && filesystem.findInode(name) == nil {
			t.Errorf("the refused Open has removed file=%s", name)
		}
	}
}

func TestOneMissingBlobFileAmongManyIsReported(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildFaultOptions(filesystem))
	for key := range 10 {
		testutil.RequireNoError(t, putBlob(device, fmt.Sprint(key), make([]byte, 2000)))
	}
	testutil.RequireNoError(t, device.Close())
	name := device.paths.getFilePath(fileName{isBlobFile: true, id: device.blobFiles.nextID - 5})
	device = openDevice(t, buildFaultOptions(damageFile(filesystem, name, nil)))
	defer device.Close()
	if state, err := readContents(device); err != nil || len(state) != 2*9 || !device.Status().HasLostData {
		t.Errorf("readContents() = %d entries, %v, status=%+v, expected 9 blobs and a loss", len(state), err, device.Status())
	}
}

func TestSegmentSuppliesFrameOfDamagedRecord(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.sealDelay = time.Hour
	device, value := openDevice(t, options), []byte("the value")
	testutil.RequireNoError(t, setValueWithReserve(device, "key", value))
	testutil.MustSucceed(device.segmentFiles.writePending(pendingChunk{}))
	var image *faultFS
	filesystem.runLocked(func() { image = filesystem.clone() })
	testutil.RequireNoError(t, device.Close())
	device = openDevice(t, buildFaultOptions(damageFile(image, walPath, func(data []byte) []byte {
		data[bytes.Index(data, value)] ^= 1
		return data
	})))
	defer device.Close()
	expectContents(t, device, contents{"value key": string(value)})
}
