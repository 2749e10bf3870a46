package storage

import (
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
)

const loadedStamp = 77

func (f *faultFS) Link(oldName, newName string) error {
	return f.runChange("link", newName, func() error {
		return f.changeParent(newName, directoryChange{path.Base(newName): f.findInode(oldName)})
	})
}

func loadTwoRuns(loader *Loader) (err error) {
	for _, key := range []string{"b", "a"} {
		err = errors.Join(err, loader.WriteRun(func(addBatch func(*Batch) error) error {
			batch := &Batch{}
			batch.Set([]byte("r"+key), []byte("record "+key))
			batch.Set([]byte("p"+key), []byte("state "+key))
			batch.PutBlob([]byte(key), []byte("header "+key), PreparedBlob{Data: []byte("data " + key), Stamp: loadedStamp})
			return addBatch(batch)
		}))
	}
	return err
}

func checkLoadedDevice(filesystem *faultFS) (err error) {
	options := buildFaultOptions(filesystem)
	options.AllowEmpty = false
	device, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	for _, key := range []string{"a", "b"} {
		var data []byte
		record, recordErr := device.Get([]byte("r" + key))
		state, stateErr := device.Get([]byte("p" + key))
		header, _, blobErr := device.ReadBlob([]byte(key), 0, func(size int) []byte { data = make([]byte, size); return data })
		actual := fmt.Sprintf("%s,%s,%s,%s", record, state, header, data)
		if expected := fmt.Sprintf("record %s,state %[1]s,header %[1]s,data %[1]s", key); actual != expected {
			return fmt.Errorf("contents=%q, expected %q: %w", actual, expected, errors.Join(recordErr, stateErr, blobErr))
		}
	}
	if device.Status().HasLostData || device.applier.stamps.floor != loadedStamp {
		return fmt.Errorf("status=%+v stamp_floor=%d, expected no loss and %d", device.Status(), device.applier.stamps.floor, loadedStamp)
	}
	return nil
}

func TestCreateIsAtomicAtEveryCall(t *testing.T) {
	points, err := crashPoint{filesystem: newFaultFS()}.recordCrashPoints(func(filesystem *faultFS, acknowledgedCount *atomic.Uint64) error {
		defer acknowledgedCount.Store(1)
		return Create(buildFaultOptions(filesystem), loadTwoRuns)
	})
	testutil.RequireNoError(t, err)
	runCases(t, len(points), func(index int) error {
		for _, isSelected := range []func(int) bool{selectNone, selectAll, selectRandomly(index)} {
			point := points[index].losePower(isSelected)
			err := checkLoadedDevice(point.filesystem)
			if errors.Is(err, ErrEmptyDirectory) && points[index].acknowledgedCount == 0 {
				err = errors.Join(Create(buildFaultOptions(point.filesystem), loadTwoRuns), checkLoadedDevice(point.filesystem))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", point.description, err)
			}
		}
		return nil
	})
}

func TestCreateKeepsAFormattedDirectory(t *testing.T) {
	filesystem := newFaultFS()
	testutil.RequireNoError(t, Create(buildFaultOptions(filesystem), loadTwoRuns))
	if err := Create(buildFaultOptions(filesystem), func(*Loader) error { return nil }); !errors.Is(err, ErrAlreadyFormatted) {
		t.Errorf("Create() = %v, expected %v", err, ErrAlreadyFormatted)
	}
	testutil.RequireNoError(t, checkLoadedDevice(filesystem))
}

func TestInvalidLoadLeavesNoDevice(t *testing.T) {
	for name, fillBatch := range map[string]func(*Batch){
		"descending keys":  func(batch *Batch) { batch.Set([]byte("r2"), []byte("v")); batch.Set([]byte("r1"), []byte("v")) },
		"overlapping runs": func(batch *Batch) { batch.Set([]byte("ra"), []byte("v")) },
		"deletion":         func(batch *Batch) { batch.Delete([]byte("r1")) },
		"large blob": func(batch *Batch) {
			batch.PutBlob([]byte("c"), nil, PreparedBlob{Data: make([]byte, MaxLoadedBlobBytes+1)})
		},
	} {
		filesystem, batch := newFaultFS(), &Batch{}
		fillBatch(batch)
		err := Create(buildFaultOptions(filesystem), func(loader *Loader) error {
			return errors.Join(loadTwoRuns(loader), loader.WriteRun(func(addBatch func(*Batch) error) error { return addBatch(batch) }))
		})
		if openErr := checkLoadedDevice(filesystem); err == nil || !errors.Is(openErr, ErrEmptyDirectory) {
			t.Errorf("%s: Create() = %v and Open() = %v, expected an error and %v", name, err, openErr, ErrEmptyDirectory)
		}
	}
}
