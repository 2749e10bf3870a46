package storage

import (
	"errors"
	"fmt"
	"testing"

	"ringstore/internal/storage/directio"
	"ringstore/internal/testing/testutil"
)

// A capacity of 1 stands for another program that takes every byte that the device frees.
func TestDefaultRingHoldsDocumentedCommitsAndStarts(t *testing.T) {
	if testing.Short() {
		t.Skip("the test replays a full ring 100 times")
	}
	t.Parallel()
	const minCommitCount, minElectionCount, minStartCount = 800, 450, 100
	filesystem := newFaultFS()
	options := buildFaultOptions(filesystem)
	options.tuning.walBytes, options.tuning.minSegmentBytes = defaultTuning.walBytes, defaultTuning.minSegmentBytes
	options.tuning.writeBufferBytes = defaultTuning.writeBufferBytes
	blockCount := int(options.tuning.walBytes / directio.BlockBytes)
	device := openDevice(t, options)
	testutil.RequireNoError(t, errors.Join(putBlob(device, "key", []byte("data")), device.Close()))
	filesystem.capacityBytes = 1
	device = openDevice(t, options)
	// Ordinary writes may have used a quarter of the ring before the filesystem became full.
	commitCount := commitUntilFull(t, device, false, blockCount) - blockCount/4
	electionCount := commitUntilFull(t, device, true, blockCount)
	if commitCount < minCommitCount || electionCount < minElectionCount {
		t.Errorf("commit_count=%d election_count=%d, expected at least %d and %d", commitCount, electionCount, minCommitCount, minElectionCount)
	}
	for incarnation := range minStartCount {
		closeFullDevice(t, device)
		device = openDevice(t, options)
		if err := setValueWithReserve(device, "incarnation", fmt.Append(nil, incarnation)); err != nil || device.Status().HasLostData {
			t.Fatalf("incarnation=%d error=%v status=%+v, expected a start without a loss", incarnation, err, device.Status())
		}
		expectContents(t, device, contents{
			"data key": "data", "value incarnation": fmt.Sprint(incarnation), "value state": string(make([]byte, 100)),
		})
	}
	closeFullDevice(t, device)
}
