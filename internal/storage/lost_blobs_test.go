package storage

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestLossOfBlobsIsDistinguishedFromLossOfBatches(t *testing.T) {
	original := newFaultFS()
	device := openDevice(t, buildFaultOptions(original))
	testutil.RequireNoError(t, putBlob(device, "key", make([]byte, 2000)))
	testutil.RequireNoError(t, device.Close())
	withoutBlob := damageFile(original, device.paths.getFilePath(fileName{isBlobFile: true, id: device.blobFiles.nextID - 1}), nil)
	for filesystem, expected := range map[*faultFS]bool{withoutBlob: true, damageFile(withoutBlob, walPath, nil): false} {
		for startIndex := range 2 {
			device := openDevice(t, buildFaultOptions(filesystem))
			if status := device.Status(); !status.HasLostData || status.HasLostOnlyBlobs != expected {
				t.Errorf("start_index=%d status=%+v, expected a loss with HasLostOnlyBlobs=%v", startIndex, status, expected)
			}
			testutil.RequireNoError(t, device.Close())
		}
	}
}
