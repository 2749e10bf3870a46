package storage

import (
	"errors"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

func TestBatchThatFreesNoSpaceLeavesEndOfReserve(t *testing.T) {
	const largeSize = 32 << 10
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.CapacityBytes = 1
	commitBatch := func(device *Device, batch Batch, size int) error {
		batch.UsesReserve = true
		batch.Set([]byte("tombstone"), make([]byte, size))
		return CommitAndWait(sched.System{}, device, &batch)
	}
	device := openDevice(t, options)
	if !device.Status().IsFull {
		t.Fatal("the device is not full")
	}
	testutil.RequireNoError(t, errors.Join(commitBatch(device, Batch{FreesNoSpace: true}, largeSize), device.Close()))

	filesystem.capacityBytes = 1
	device = openDevice(t, options)
	if err := commitBatch(device, Batch{FreesNoSpace: true}, largeSize); !errors.Is(err, ErrNoSpace) {
		t.Errorf("error=%v without free space, expected %v", err, ErrNoSpace)
	}
	testutil.RequireNoError(t, errors.Join(
		commitBatch(device, Batch{}, largeSize), commitBatch(device, Batch{FreesNoSpace: true, RestoresReads: true}, largeSize)))
	closeFullDevice(t, device)
}

func TestSmallIndexTakesTombstonesOnFilledFilesystem(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.reserveStepBytes = defaultTuning.reserveStepBytes
	testutil.RequireNoError(t, openDevice(t, options).Close())
	filesystem.capacityBytes = 1
	device := openDevice(t, options)
	batch := Batch{UsesReserve: true, FreesNoSpace: true}
	batch.Set([]byte("tombstone"), make([]byte, 100))
	testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, &batch))
	closeFullDevice(t, device)
}

func TestBlobsThatFreeNoSpaceTakeQuarterOfReserve(t *testing.T) {
	const capacityBytes = 1 << 30
	options := buildFaultOptions(newFaultFS())
	options.CapacityBytes = capacityBytes
	device := openDevice(t, options)
	commitBlob := func(batch Batch) error {
		batch.PutBlob([]byte("page"), nil, PreparedBlob{Data: make([]byte, 1500)})
		return CommitAndWait(sched.System{}, device, &batch)
	}
	// Admitted writes stand for the stored objects.
	reserveBytes := getReserveBytes(capacityBytes)
	device.space.reservedBytes.Add(device.space.measure().getFreeBytes() + reserveBytes/8)
	if err := commitBlob(Batch{}); !errors.Is(err, ErrNoSpace) {
		t.Errorf("error=%v for an ordinary blob, expected %v", err, ErrNoSpace)
	}
	testutil.RequireNoError(t, commitBlob(Batch{UsesReserve: true, FreesNoSpace: true}))
	device.space.reservedBytes.Add(reserveBytes / 4)
	if err := commitBlob(Batch{UsesReserve: true, FreesNoSpace: true}); !errors.Is(err, ErrNoSpace) {
		t.Errorf("error=%v beyond a quarter of the reserve, expected %v", err, ErrNoSpace)
	}
	testutil.RequireNoError(t, errors.Join(commitBlob(Batch{UsesReserve: true}), device.Close()))
}
