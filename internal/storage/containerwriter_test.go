package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/testing/testutil"
)

func TestLaneDoesNotAppendToRemovedOrTruncatedContainer(t *testing.T) {
	for name, damageContainer := range map[string]func(*faultFS) error{
		"removed": func(filesystem *faultFS) error { return filesystem.Remove(firstContainerPath) },
		"truncated": func(filesystem *faultFS) error {
			file := testutil.MustSucceed(filesystem.OpenReadWrite(firstContainerPath, vfs.WriteCategoryUnspecified))
			return errors.Join(truncateFile(file, 0), file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			device, filesystem := openWithBlobs(t, "a")
			testutil.RequireNoError(t, errors.Join(damageContainer(filesystem), putBlob(device, "b", makeTestBlob("b")), device.Close()))
			device = openDevice(t, buildContainerOptions(filesystem))
			defer device.Close()
			expectTestBlobs(t, device, true, "b")
		})
	}
}
