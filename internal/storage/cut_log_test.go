package storage

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// The ring still holds the records of frames that were synced to their segment. After a cut, new frames reuse their positions.
func TestRecordsFromBeforeCutDoNotReplaceLaterFrames(t *testing.T) {
	filesystem := newFaultFS()
	openWithoutSeals := func() *Device {
		options := buildFullOptions(filesystem)
		options.tuning.sealDelay, options.tuning.minSegmentBytes = time.Hour, 1<<20
		return openDevice(t, options)
	}
	device := openWithoutSeals()
	for _, key := range []string{"kept", "damaged", "dropped"} {
		testutil.RequireNoError(t, setValueWithReserve(device, key, []byte("old")))
	}
	testutil.RequireNoError(t, device.Close())
	filesystem = damageFile(filesystem, firstSegmentPath, func(data []byte) []byte {
		data[bytes.Index(data, []byte("damaged"))] ^= 1
		return data
	})
	device = openWithoutSeals()
	if !device.Status().HasLostData {
		t.Fatal("the cut is not reported")
	}
	testutil.RequireNoError(t, errors.Join(device.AcknowledgeLoss(), setValueWithReserve(device, "acknowledged", []byte("new"))))
	running := filesystem
	running.runLocked(func() { filesystem = running.cloneAfterPowerLoss(selectNone) })
	testutil.RequireNoError(t, device.Close())

	device = openWithoutSeals()
	defer device.Close()
	if device.Status().HasLostData {
		t.Error("the device reports a second loss")
	}
	expectContents(t, device, contents{"value kept": "old", "value acknowledged": "new"})
}
