package storage

import (
	"bytes"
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

func TestBadBlockCostsIndexRecoveryOnlyBlobsThatItHolds(t *testing.T) {
	original := newFaultFS()
	options := buildRecoveryOptions(original).Options
	options.tuning.minSegmentBytes = 1 << 20
	device := openDevice(t, options)
	var batch Batch
	for index := range 80 {
		key := fmt.Sprintf("small%03d", index)
		batch.PutBlob([]byte(key), []byte("header of "+key), PreparedBlob{Data: makeRecoverableBlob(key)})
	}
	testutil.RequireNoError(t, errors.Join(prepareAndCommit(device, batch.Operations...), device.Close()))
	segment := original.findInode(firstSegmentPath).data
	for start := 0; start < len(segment); start += directio.BlockBytes {
		filesystem := removeIndex(original)
		recovery := buildRecoveryOptions(filesystem)
		recovery.FS = &badBlockFS{faultFS: filesystem, path: firstSegmentPath, start: int64(start)}
		var intactKeys []string
		for _, put := range batch.Operations {
			if offset := bytes.Index(segment, put.Blob.Data); offset+len(put.Blob.Data) <= start || offset >= start+directio.BlockBytes {
				intactKeys = append(intactKeys, string(put.Key))
			}
		}
		progress := testutil.MustSucceed(RecoverIndex(t.Context(), recovery))
		if int(progress.VerifiedCount) != len(intactKeys) || int(progress.VerifiedCount+progress.RejectedCount) != len(batch.Operations) {
			t.Errorf("offset=%d progress=%+v, expected %d verified blobs and all others rejected", start, progress, len(intactKeys))
		}
		testutil.RequireNoError(t, verifyRecoveredDevice(filesystem, intactKeys))
	}
}

func TestIndexRecoveryIdentifiesRelocatedBlobByItsLabel(t *testing.T) {
	original, keys := createRecoverableDevice(t)
	device := openDevice(t, buildRecoveryOptions(original.clone()).Options)
	address := findLocation(device, keys[0])
	testutil.RequireNoError(t, device.Close())
	filesystem := damageFile(removeIndex(original), device.paths.getFilePath(address.fileName), func(data []byte) []byte {
		relocation := append([]byte{byte(operationRelocateBlob), byte(len(keys[0]))}, keys[0]...)
		if !bytes.Contains(data, relocation) {
			t.Fatalf("location=%+v of key=%s is not that of a relocation", address, keys[0])
		}
		return bytes.ReplaceAll(data, relocation, make([]byte, len(relocation)))
	})
	testutil.RequireNoError(t, runRecovery(filesystem, nil))
	device = openDevice(t, buildRecoveryOptions(filesystem).Options)
	defer device.Close()
	if data, err := readWholeBlob(device, keys[0]); err != nil || !bytes.Equal(data, makeRecoverableBlob(keys[0])) {
		t.Errorf("size=%d error=%v, expected the blob of key=%s", len(data), err, keys[0])
	}
}
