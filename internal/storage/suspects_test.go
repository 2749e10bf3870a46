package storage

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestSuspectsOfReplaySurviveUntilAcknowledged(t *testing.T) {
	filesystem, stored := newFaultFS(), generateIncompressibleBytes(500)
	options := buildFaultOptions(filesystem)
	options.tuning.minUnflushedBytes = 1 << 30
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", stored), device.Close()))
	filesystem.runLocked(func() {
		filesystem.root.visitFiles("", func(_ string, file *inode) {
			file.data = bytes.ReplaceAll(file.data, stored, make([]byte, len(stored)))
		})
	})
	for startIndex, expected := range [][]string{{"key"}, {"key"}, nil} {
		device := openDevice(t, options)
		if keys := TakeSuspectBlobs(device); !slices.Equal(keys, expected) {
			t.Errorf("start_index=%d suspect_keys=%q, expected %q", startIndex, keys, expected)
		}
		if startIndex == 1 {
			testutil.RequireNoError(t, AcknowledgeSuspectBlobs(device))
		}
		// After the flush, no start replays the frame.
		testutil.RequireNoError(t, errors.Join(device.log.writeBehind(), device.flusher.flushBuffer(), device.Close()))
	}
}
