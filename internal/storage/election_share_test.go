package storage

import (
	"errors"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// commitUntilFull returns the number of small batches that device takes.
func commitUntilFull(t *testing.T, device *Device, restoresReads bool, maxCount int) int {
	t.Helper()
	for count := range maxCount {
		batch := Batch{UsesReserve: true, RestoresReads: restoresReads}
		batch.Set([]byte("state"), make([]byte, 100))
		err := CommitAndWait(sched.System{}, device, &batch)
		if errors.Is(err, ErrNoSpace) {
			return count
		}
		testutil.RequireNoError(t, err)
	}
	return maxCount
}

// requireWritesResume frees the space of another program, and closes device, which needs no restart.
func requireWritesResume(t *testing.T, filesystem *faultFS, device *Device) {
	t.Helper()
	filesystem.runLocked(func() { filesystem.capacityBytes = 1 << 40 })
	testutil.RequireNoError(t, waitUntil("an ordinary write commits", func() bool { return putBlob(device, "resumed", []byte("data")) == nil }))
	testutil.RequireNoError(t, device.Close())
}

// A capacity of 1 stands for another program that takes every byte that the device frees.
func TestElectionsCommitAfterDeletesHaveUsedTheirShare(t *testing.T) {
	filesystem := newFaultFS()
	options := buildFullOptions(filesystem)
	options.tuning.minSegmentBytes = 1 << 20
	blockCount := int(options.tuning.walBytes / directio.BlockBytes)
	testutil.RequireNoError(t, openDevice(t, options).Close())
	filesystem.capacityBytes = 1
	device := openDevice(t, options)
	deleteCount := commitUntilFull(t, device, false, blockCount)
	closeFullDevice(t, device)

	device = openDevice(t, options)
	testutil.RequireNoError(t, setValueWithReserve(device, "incarnation", []byte("2")))
	electionCount := commitUntilFull(t, device, true, blockCount)
	if electionCount < blockCount/5 {
		t.Errorf("election_count=%d, expected at least %d", electionCount, blockCount/5)
	}
	requireWritesResume(t, filesystem, device)
	testutil.ExpectFailure(t, "deletes, and later elections, end while another program takes all freed space",
		deleteCount < blockCount && electionCount < blockCount)
}
