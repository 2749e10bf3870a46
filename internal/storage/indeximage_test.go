package storage

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestOriginalIndexNoticesContainerThatItsImageHasReused(t *testing.T) {
	const secondContainerPath = testDirectory + "/containers/0000000000000002"
	device, filesystem := openWithBlobs(t, "a")
	testutil.RequireNoError(t, device.Close())
	image := filesystem.clone().root.entries["flash"]

	// At the power loss, only the flash has the commit of b.
	options := buildContainerOptions(filesystem)
	options.tuning.sealDelay = time.Hour
	device = openDevice(t, options)
	testutil.RequireNoError(t, putBlob(device, "b", makeTestBlob("b")))
	running := filesystem
	running.runLocked(func() { filesystem = running.cloneAfterPowerLoss(selectNone) })
	testutil.RequireNoError(t, device.Close())
	original := filesystem.root.entries["flash"]

	filesystem.root.entries["flash"] = image
	device = openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, waitUntil("the container of b is removed", func() bool {
		return !testutil.MustSucceed(device.paths.hasPath(secondContainerPath))
	}))
	testutil.RequireNoError(t, device.Close())
	device = openDevice(t, buildContainerOptions(filesystem))
	testutil.RequireNoError(t, errors.Join(putBlob(device, "c", makeTestBlob("c")), device.Close()))

	filesystem.root.entries["flash"] = original
	device = openDevice(t, buildContainerOptions(filesystem))
	defer device.Close()
	if status := device.Status(); !status.HasLostData {
		t.Errorf("status=%+v, expected a loss", status)
	}
	data, err := readWholeBlob(device, "b")
	testutil.ExpectFailure(t, "the entry of a blob stays although its container holds another", err == nil && bytes.Equal(data, makeTestBlob("c")))
}
