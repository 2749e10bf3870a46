package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// createUpgradedDevice returns a closed device of format 5 with the keys of its blobs, all of which it wrote in format 4.
// If keyPrefix is "small", compaction has moved some of them. If it is "large", they are blob files.
func createUpgradedDevice(t *testing.T, keyPrefix string) (_ *faultFS, keys []string) {
	filesystem := newFaultFS()
	device := openDevice(t, buildIndexWALOptions(filesystem, func() bool { return false }))
	for index := range 8 {
		keys = append(keys, fmt.Sprint(keyPrefix, index))
		testutil.RequireNoError(t, errors.Join(putRecoverableBlob(device, keys[index]),
			prepareAndCommit(device, Operation{Kind: OperationSet, Key: []byte("padding"), Value: make([]byte, 1900)})))
	}
	// The background compaction may stop before it reaches the first segment.
	testutil.RequireNoError(t, device.newCompactor().compactSegment(firstSegmentID))
	testutil.RequireNoError(t, errors.Join(waitUntil("the first segment is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(firstSegmentPath))
	}), device.Close()))
	return damageFile(filesystem, testDirectory+"/"+identityName, func([]byte) []byte { return device.buildIdentity(formatVersion).encode() }), keys
}

func TestIndexRecoveryNeedsConsentToDiscardUnidentifiedBlobs(t *testing.T) {
	for _, keyPrefix := range []string{"small", "large"} {
		original, keys := createUpgradedDevice(t, keyPrefix)
		options := buildRecoveryOptions(removeIndex(original))
		first, err := RecoverIndex(t.Context(), options)
		second, secondErr := RecoverIndex(t.Context(), options)
		if _, openErr := Open(options.Options); !errors.Is(err, ErrUnidentifiedBlobs) || !errors.Is(secondErr, ErrUnidentifiedBlobs) ||
			!errors.Is(openErr, ErrUnfinishedRecovery) {
			t.Fatalf("key_prefix=%s first_error=%v second_error=%v open_error=%v, expected refusals", keyPrefix, err, secondErr, openErr)
		}
		if first.VerifiedCount+first.UnidentifiedCount < int64(len(keys)) || second.UnidentifiedCount != first.UnidentifiedCount ||
			second.VerifiedCount != 0 {
			t.Errorf("key_prefix=%s first=%+v second=%+v, expected counts of all %d blobs and one scan", keyPrefix, first, second, len(keys))
		}
		options.DiscardsUnidentified = true
		testutil.MustSucceed(RecoverIndex(t.Context(), options))
		testutil.RequireNoError(t, openDevice(t, options.Options).Close())
	}
}

func TestUpgradedDeviceBecomesRecoverable(t *testing.T) {
	filesystem, keys := createUpgradedDevice(t, "small")
	options := buildRecoveryOptions(filesystem).Options
	// No segment ends by its size, and none is worth a compaction.
	options.tuning.minSegmentBytes = 1 << 20
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(waitUntil("no relocation lacks its header", func() bool {
		return !slices.ContainsFunc(device.segments.listSegmentsAfter(0), device.newCompactor().mayLackHeaders)
	}), device.Close()))
	filesystem = removeIndex(filesystem)
	testutil.RequireNoError(t, runRecovery(filesystem, nil))
	testutil.RequireNoError(t, verifyRecoveredDevice(filesystem, keys))
}

func TestBadBlockCostsIndexRecoveryOnlyBlobsThatItHoldsOrNames(t *testing.T) {
	original := newFaultFS()
	options := buildRecoveryOptions(original).Options
	options.tuning.minSegmentBytes = 1 << 20
	device := openDevice(t, options)
	var batch Batch
	for index := range 200 {
		key := fmt.Sprintf("small%03d", index)
		batch.PutBlob([]byte(key), []byte("header of "+key), PreparedBlob{Data: makeRecoverableBlob(key)})
	}
	testutil.RequireNoError(t, errors.Join(prepareAndCommit(device, batch.Operations...), device.Close()))
	operationBytes := len(appendOperation(nil, &batch.Operations[0], location{}))
	blobsPerBlock, minVerifiedCount := directio.BlockBytes/len(batch.Operations[0].Blob.Data)+2, len(batch.Operations)
	for start := 0; start < len(original.findInode(firstSegmentPath).data); start += directio.BlockBytes {
		filesystem := removeIndex(original)
		recovery := buildRecoveryOptions(filesystem)
		recovery.FS = &badBlockFS{faultFS: filesystem, path: firstSegmentPath, start: int64(start)}
		maxLostCount := directio.BlockBytes/operationBytes + 2
		if start == 0 {
			maxLostCount = directio.BlockBytes/len(batch.Operations[0].Blob.Data) + 1
		}
		progress := testutil.MustSucceed(RecoverIndex(t.Context(), recovery))
		if lostCount := len(batch.Operations) - int(progress.VerifiedCount); lostCount > maxLostCount ||
			progress.DamagedFrameCount == 0 && int(progress.RejectedCount) != lostCount {
			t.Errorf("offset=%d progress=%+v, expected a report of at most %d lost blobs", start, progress, maxLostCount)
		}
		minVerifiedCount = min(minVerifiedCount, int(progress.VerifiedCount))
	}
	testutil.ExpectFailure(t, "a bad block in the operations of a frame costs intact blobs", len(batch.Operations)-minVerifiedCount > blobsPerBlock)
}
