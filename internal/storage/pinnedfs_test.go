package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func listPathsRecursively(t *testing.T, directory string) (paths []string) {
	t.Helper()
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

// A rename has the effect of a lazy unmount: open files keep working, and the path leads to another directory.
func TestReplacedDirectoryTakesDeviceOffline(t *testing.T) {
	data := make([]byte, defaultTuning.fileThresholdBytes)
	writeBlobFile := func(device *Device) error { return putBlob(device, "new", data) }
	flushIndex := func(device *Device) error { return device.flusher.flushBuffer() }
	for name, testCase := range map[string]struct {
		replacesIndex, isCopy bool
		useDevice             func(*Device) error
	}{
		"blob file in an empty directory": {useDevice: writeBlobFile},
		"blob file in a copy":             {isCopy: true, useDevice: writeBlobFile},
		"table in a copy":                 {replacesIndex: true, isCopy: true, useDevice: flushIndex},
		"segment in a copy": {isCopy: true, useDevice: func(device *Device) error {
			_, err := device.segmentFiles.writePending(pendingChunk{position: logPosition{segmentID: firstSegmentID + 1}, data: data})
			return err
		}},
		"removal in a copy": {isCopy: true, useDevice: func(device *Device) error {
			return device.handles.removeFile(fileName{id: firstSegmentID})
		}},
		"read of an intact blob": {useDevice: func(device *Device) error {
			_, _, err := device.ReadBlob([]byte("old"), 0, func(size int) []byte { return make([]byte, size) })
			return err
		}},
		"query of the free space": {useDevice: func(device *Device) error {
			_, err := device.fs.GetDiskUsage(device.options.Directory)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: t.TempDir(), IndexDirectory: t.TempDir(), AllowEmpty: true, tuning: defaultTuning}
			options.PermitsFormat5 = permitFormat5
			options.tuning.maintenanceInterval, options.tuning.sealDelay = time.Hour, time.Hour
			device := openDevice(t, options)
			testutil.RequireNoError(t, errors.Join(putBlob(device, "old", data), device.Close()))
			replaced, moved, replacement := options.Directory, filepath.Join(t.TempDir(), "moved"), t.TempDir()
			if testCase.replacesIndex {
				replaced = options.IndexDirectory
			}
			if testCase.isCopy {
				testutil.RequireNoError(t, os.CopyFS(replacement, os.DirFS(replaced)))
			}
			device = openDevice(t, options)
			// A background task may notice first, and the index must stay open for useDevice.
			device.life.beginUse()
			testutil.RequireNoError(t, errors.Join(os.Rename(replaced, moved), os.Rename(replacement, replaced)))
			expectedPaths := listPathsRecursively(t, replaced)
			if err := testCase.useDevice(device); !errors.Is(err, ErrOffline) {
				t.Errorf("error=%v, expected ErrOffline", err)
			}
			device.life.endUse()
			if device.Close() == nil {
				t.Error("Close() = nil, expected the cause of the failure")
			}
			if paths := listPathsRecursively(t, replaced); !slices.Equal(paths, expectedPaths) {
				t.Errorf("the other directory has paths=%q, expected %q", paths, expectedPaths)
			}

			testutil.RequireNoError(t, errors.Join(os.RemoveAll(replaced), os.Rename(moved, replaced)))
			device = openDevice(t, options)
			if device.Status().HasLostData {
				t.Error("the device has lost data")
			}
			expectContents(t, device, contents{"data old": string(data)})
			testutil.RequireNoError(t, device.Close())
		})
	}
}
