package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

const recoveredIndexPath = "/flash/" + indexDirectoryName

// makeRecoverableBlob returns bytes that follow from key. A key that starts with "large" goes to a container.
func makeRecoverableBlob(key string) []byte {
	size := 300
	if strings.HasPrefix(key, "large") {
		size = 5000
	}
	return bytes.Repeat([]byte(key), size)[:size]
}

func putRecoverableBlob(device *Device, key string) error {
	blob := PreparedBlob{Data: makeRecoverableBlob(key), RunKeyLength: uint16(len("large"))}
	return prepareAndCommit(device, Operation{Kind: OperationPutBlob, Key: []byte(key), Value: []byte("header of " + key), Blob: blob},
		Operation{Kind: OperationSet, Key: []byte("record " + key), Value: []byte(key)})
}

func buildRecoveryOptions(filesystem *faultFS) RecoveryOptions {
	options := buildIndexWALOptions(filesystem, permitFormat5)
	return RecoveryOptions{Options: options, ReportProgress: func(RecoveryProgress) {}, VerifyBlob: func(put *Operation) bool {
		put.Blob.RunKeyLength = uint16(len("large"))
		return string(put.Value) == "header of "+string(put.Key) && bytes.Equal(put.Blob.Data, makeRecoverableBlob(string(put.Key)))
	}}
}

// runRecovery flushes after every file.
func runRecovery(filesystem *faultFS, _ *atomic.Uint64) error {
	options := buildRecoveryOptions(filesystem)
	options.tuning.writeBufferBytes = 1
	_, err := RecoverIndex(context.Background(), options)
	return err
}

// createRecoverableDevice returns a closed device with holes, relocated blobs and deletes in its log, and the keys of its blobs.
func createRecoverableDevice(t *testing.T) (_ *faultFS, liveKeys []string) {
	filesystem := newFaultFS()
	device := openDevice(t, buildRecoveryOptions(filesystem).Options)
	var deletedKeys []string
	for index := range 24 {
		key := fmt.Sprint([]string{"small", "small", "large", "small"}[index%4], index)
		testutil.RequireNoError(t, putRecoverableBlob(device, key))
		if index < 8 {
			// These bytes make the first segments sparse.
			testutil.RequireNoError(t, prepareAndCommit(device, Operation{Kind: OperationSet, Key: []byte("padding"), Value: make([]byte, 1900)}))
		}
		if index%3 == 0 {
			deletedKeys = append(deletedKeys, key)
		} else {
			liveKeys = append(liveKeys, key)
		}
	}
	testutil.RequireNoError(t, errors.Join(waitUntil("the first segment is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(firstSegmentPath))
	}), device.Close()))
	// With larger segments, no compaction drops a delete or relocates a blob after it.
	options := buildRecoveryOptions(filesystem).Options
	options.tuning.minSegmentBytes = 1 << 20
	device = openDevice(t, options)
	for _, key := range deletedKeys {
		testutil.RequireNoError(t, deleteBlobWithReserve(device, key))
	}
	testutil.RequireNoError(t, waitUntil("the dead records are holes", func() bool {
		return !slices.ContainsFunc(device.containers.listIDs(), func(id uint64) bool {
			info, err := filesystem.Stat(device.paths.getFilePath(makeContainerName(id)))
			return err != nil || getAllocatedBytes(info) > device.containers.getState(id).liveBytes
		})
	}))
	testutil.RequireNoError(t, errors.Join(putRecoverableBlob(device, "late"), deleteBlobWithReserve(device, "late"), device.Close()))
	return filesystem.cloneAfterPowerLoss(selectAll), liveKeys
}

func removeIndex(filesystem *faultFS) *faultFS {
	return damageFile(filesystem, recoveredIndexPath, nil)
}

// verifyRecoveredDevice expects exactly the blobs of keys, no record and a reported loss, also after the space is reclaimed.
func verifyRecoveredDevice(filesystem *faultFS, keys []string) error {
	expected := contents{}
	for _, key := range keys {
		expected["header "+key], expected["data "+key] = "header of "+key, string(makeRecoverableBlob(key))
	}
	for restart := range 2 {
		device, err := Open(buildRecoveryOptions(filesystem).Options)
		if err != nil {
			return err
		}
		err = waitUntil("the containers are swept", func() bool {
			return !slices.ContainsFunc(device.containers.listIDs(), func(id uint64) bool { return device.containers.getState(id).needsSweep })
		})
		actual, readErr := readContents(device)
		if status := device.Status(); !maps.Equal(actual, expected) || !status.HasLostData || status.HasLostOnlyBlobs {
			err = fmt.Errorf("restart=%d entries=%q status=%+v, expected keys=%q", restart, slices.Sorted(maps.Keys(actual)), status, keys)
		}
		if err := errors.Join(err, readErr, device.Close()); err != nil {
			return err
		}
		filesystem = filesystem.cloneAfterPowerLoss(selectNone)
	}
	return nil
}

// finishRecovery tries to open the device first, as a node that restarts does.
func finishRecovery(point crashPoint, keys []string) error {
	filesystem := point.filesystem.clone()
	device, err := Open(buildRecoveryOptions(filesystem).Options)
	if err == nil {
		err = device.Close()
	} else {
		err = runRecovery(filesystem, nil)
	}
	if err == nil {
		err = verifyRecoveredDevice(filesystem.cloneAfterPowerLoss(selectNone), keys)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", point.description, err)
	}
	return nil
}

func TestIndexRecoverySurvivesFaultAtEveryCall(t *testing.T) {
	original, keys := createRecoverableDevice(t)
	points, err := crashPoint{description: "recovery", filesystem: removeIndex(original)}.recordCrashPoints(runRecovery)
	testutil.RequireNoError(t, err)
	runSampledCases(t, len(points), func(i int) error {
		failed, callCount := crashPoint{description: fmt.Sprint("error in call ", i), filesystem: removeIndex(original)}, 0
		failed.filesystem.intercept = func(string, string) error {
			callCount++
			return map[int]error{i + 1: []error{syscall.EIO, syscall.ENOSPC}[i%2]}[callCount]
		}
		_ = runRecovery(failed.filesystem, nil) // Either result must leave a device that finishRecovery accepts.
		return errors.Join(finishRecovery(points[i], keys), finishRecovery(failed, keys),
			finishRecovery(points[i].losePower(selectNone), keys), finishRecovery(points[i].losePower(selectRandomly(i)), keys))
	})
}

func TestIndexRecoveryContinuesAfterCancellation(t *testing.T) {
	original, keys := createRecoverableDevice(t)
	whole := testutil.MustSucceed(RecoverIndex(t.Context(), buildRecoveryOptions(removeIndex(original))))
	filesystem := removeIndex(original)
	ctx, cancel := context.WithCancel(t.Context())
	options := buildRecoveryOptions(filesystem)
	options.tuning.writeBufferBytes = 1
	options.ReportProgress = func(progress RecoveryProgress) {
		if progress.ScannedFileCount == whole.FileCount-2 {
			cancel()
		}
	}
	first, err := RecoverIndex(ctx, options)
	if _, openErr := Open(options.Options); !errors.Is(err, context.Canceled) || !errors.Is(openErr, ErrUnfinishedRecovery) {
		t.Fatalf("recovery_error=%v open_error=%v, expected a cancellation and a refusal", err, openErr)
	}
	second := testutil.MustSucceed(RecoverIndex(t.Context(), buildRecoveryOptions(filesystem)))
	if second.VerifiedCount == 0 || first.VerifiedCount+second.VerifiedCount != whole.VerifiedCount {
		t.Errorf("first=%+v second=%+v, expected a sum of %+v", first, second, whole)
	}
	testutil.RequireNoError(t, verifyRecoveredDevice(filesystem, keys))
}

func TestIndexRecoveryOmitsOnlyDamagedBlobs(t *testing.T) {
	original, keys := createRecoverableDevice(t)
	filesystem, damagedKeys := removeIndex(original), []string{"small1", "large2"}
	for _, name := range listFiles(filesystem) {
		filesystem = damageFile(filesystem, name, func(data []byte) []byte {
			for _, key := range damagedKeys {
				data = bytes.ReplaceAll(data, makeRecoverableBlob(key), bytes.ToUpper(makeRecoverableBlob(key)))
			}
			return data
		})
	}
	testutil.RequireNoError(t, runRecovery(filesystem, nil))
	keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(damagedKeys, key) })
	testutil.RequireNoError(t, verifyRecoveredDevice(filesystem, keys))
}

func TestIndexRecoverySearchesPastDamagedFrames(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildRecoveryOptions(filesystem).Options)
	for _, key := range []string{"a", "b", "c", "large1", "large2"} {
		testutil.RequireNoError(t, putRecoverableBlob(device, key))
	}
	address, run := findLocation(device, "a"), device.findRun(findLocation(device, "large1"))
	testutil.RequireNoError(t, device.Close())
	filesystem = damageFile(removeIndex(filesystem), firstSegmentPath, func(data []byte) []byte {
		// Without its label and the end of the frame's header, only the operation identifies a.
		clear(data[address.offset-address.loggedHeaderBytes-8 : address.offset])
		return bytes.Replace(data, []byte("record b"), []byte("record ?"), 1)
	})
	testutil.RequireNoError(t, runRecovery(filesystem, nil))
	testutil.RequireNoError(t, verifyRecoveredDevice(filesystem.clone(), []string{"a", "b", "c", "large1", "large2"}))
	device = openDevice(t, buildRecoveryOptions(filesystem).Options)
	defer device.Close()
	if recovered := device.findRun(findLocation(device, "large2")); recovered != run {
		t.Errorf("run=%+v, expected %+v", recovered, run)
	}
}

func TestIndexRecoveryStopsAtUnreadableDisk(t *testing.T) {
	filesystem := newFaultFS()
	device := openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "a", make([]byte, 2<<20)), device.Close()))
	filesystem = removeIndex(filesystem)
	filesystem.unreadablePrefix = firstContainerPath
	if err := runRecovery(filesystem, nil); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error=%v, expected %v", err, syscall.EIO)
	}
}

func TestIndexRecoveryKeepsExistingIndex(t *testing.T) {
	filesystem, _ := createRecoverableDevice(t)
	if err := runRecovery(filesystem, nil); !errors.Is(err, ErrIndexExists) {
		t.Fatalf("error=%v, expected %v", err, ErrIndexExists)
	}
	device := openDevice(t, buildRecoveryOptions(filesystem).Options)
	defer device.Close()
	if value := testutil.MustSucceed(device.Get([]byte("record late"))); value == nil || device.Status().HasLostData {
		t.Errorf("value=%q status=%+v, expected an unchanged device", value, device.Status())
	}
}

func TestIndexRecoveryRefusesFormat4(t *testing.T) {
	filesystem := newFaultFS()
	testutil.RequireNoError(t, runWorkload(filesystem, new(atomic.Uint64)))
	if err := runRecovery(removeIndex(filesystem), nil); err == nil || !strings.Contains(err.Error(), "format_version=4") {
		t.Fatalf("error=%v, expected a refusal of the format", err)
	}
}

func TestReplacedIndexIsRefused(t *testing.T) {
	original, _ := createRecoverableDevice(t)
	filesystem := removeIndex(original)
	testutil.RequireNoError(t, runRecovery(filesystem, nil))
	filesystem.findInode("/flash").entries[indexDirectoryName] = original.findInode(recoveredIndexPath)
	// A later check also refuses this index as corrupt, without naming the cause.
	const cause = "a recovery has replaced it"
	if _, err := Open(buildRecoveryOptions(filesystem).Options); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), cause) {
		t.Fatalf("error=%v, expected %v and %q", err, ErrCorrupt, cause)
	}
}

// Otherwise a segment of relocated blobs would look sparse, and compaction would repeat it forever.
func TestRelocatedHeadersCountAsLive(t *testing.T) {
	filesystem, keys := createRecoverableDevice(t)
	device := openDevice(t, buildRecoveryOptions(filesystem).Options)
	defer device.Close()
	address := findLocation(device, keys[0])
	loggedBytes := len(appendOperation(makeRecoverableBlob(keys[0]), &Operation{
		Kind: operationRelocateBlob, Key: []byte(keys[0]), Value: append(appendLocation(nil, address), "header of "+keys[0]...),
	}, address))
	if liveBytes := getLiveBytes([]byte(keys[0]), address); liveBytes < int64(loggedBytes) {
		t.Errorf("live_bytes=%d, expected at least logged_bytes=%d", liveBytes, loggedBytes)
	}
}
