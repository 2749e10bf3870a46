package storage

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

func requireUnchangedDevice(t *testing.T, options Options) {
	t.Helper()
	device := openDevice(t, options)
	defer device.Close()
	if value := testutil.MustSucceed(device.Get([]byte("record late"))); value == nil || device.Status().HasLostData {
		t.Errorf("value=%q status=%+v, expected an unchanged device", value, device.Status())
	}
}

// The hard disk refuses the recovery's first segment, and the operator then restores the index.
func TestFailedIndexRecoveryPermitsNoRemovalOfLaterIndex(t *testing.T) {
	original, _ := createRecoverableDevice(t)
	filesystem := removeIndex(original)
	filesystem.intercept = func(_, name string) error {
		if strings.Contains(name, "/"+logDirectoryName+"/") {
			return syscall.EROFS
		}
		return nil
	}
	if err := runRecovery(filesystem, nil); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("error=%v, expected %v", err, syscall.EROFS)
	}
	filesystem = filesystem.clone()
	filesystem.findInode("/flash").entries[indexDirectoryName] = original.findInode(recoveredIndexPath)
	if err := runRecovery(filesystem, nil); !errors.Is(err, ErrIndexExists) {
		t.Errorf("error=%v, expected %v", err, ErrIndexExists)
	}
	requireUnchangedDevice(t, buildRecoveryOptions(filesystem).Options)
}

// The operator has configured an IndexDirectory, but has not moved the index there.
func TestIndexRecoveryKeepsIndexInsideDirectory(t *testing.T) {
	filesystem := newFaultFS()
	options := buildRecoveryOptions(filesystem).Options
	options.IndexDirectory = ""
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putRecoverableBlob(device, "late"), device.Close(), filesystem.MkdirAll("/flash", 0o700)))
	if err := runRecovery(filesystem, nil); err == nil || errors.Is(err, ErrIndexExists) || !strings.Contains(err.Error(), "move") {
		t.Errorf("error=%v, expected the advice to move the index", err)
	}
	requireUnchangedDevice(t, options)
}
