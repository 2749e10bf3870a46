package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
)

// A repeated put that is taken for a first one leaves the replaced bytes counted as live.
func TestStampedPutsKeepLiveBytesExact(t *testing.T) {
	options, random := buildFaultOptions(newFaultFS()), rand.New(rand.NewPCG(1, 2))
	data, expectedByKey := []byte("data"), map[string]int64{}
	for round := range 6 {
		device := openDevice(t, options)
		for range 40 {
			var batch Batch
			for range 3 {
				stamp := 1 + random.Uint64N(uint64(30*(round+1)))
				key := fmt.Append(nil, "key-", stamp, "-", random.IntN(2))
				batch.PutBlob(key, nil, PreparedBlob{Data: data, Stamp: stamp})
				expectedByKey[string(key)] = getLiveBytes(key, location{size: uint32(len(data))})
			}
			testutil.RequireNoError(t, CommitAndWait(sched.System{}, device, &batch))
		}
		if round%2 == 0 {
			testutil.RequireNoError(t, device.flusher.flushBuffer())
		}
		testutil.RequireNoError(t, device.Close())
		var liveBytes, expectedBytes int64
		for _, entry := range device.segments.segments {
			liveBytes += entry.liveBytes
		}
		for _, size := range expectedByKey {
			expectedBytes += size
		}
		if liveBytes != expectedBytes {
			t.Fatalf("round=%d: live_bytes=%d, expected %d", round, liveBytes, expectedBytes)
		}
	}
}

func TestStampFilterRecognizesRisingStamps(t *testing.T) {
	filter := stampFilter{floor: 5}
	for stamp := range uint64(100) {
		key := fmt.Append(nil, stamp)
		if first, second := filter.addKey(key, stamp), filter.addKey(key, stamp); first != (stamp > filter.floor) || second {
			t.Errorf("stamp=%d: addKey returned %t and then %t", stamp, first, second)
		}
	}
}
