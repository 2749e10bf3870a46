package gctune

import (
	"runtime"
	"testing"
	"time"
)

func TestComputePercent(t *testing.T) {
	for name, test := range map[string]struct {
		baseMiB, allocatedMiB uint64
		elapsed               time.Duration
		expected              int
	}{
		"idle":            {16, 16, time.Minute, 100},
		"moderate rate":   {32, 32, 500 * time.Millisecond, 200},
		"high rate":       {96, 96, 10 * time.Millisecond, 400},
		"large live heap": {1024, 1024, 100 * time.Millisecond, 100},
		"small live heap": {1, 4, 0, maxPercent},
	} {
		previous := heapSample{at: time.Now(), allocatedBytes: 1 << 40}
		current := heapSample{previous.at.Add(test.elapsed), test.baseMiB << 20, previous.allocatedBytes + test.allocatedMiB<<20}
		if actual := computePercent(previous, current); actual != test.expected {
			t.Errorf("%s: percent=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestWatchNextCollection(t *testing.T) {
	collected := watchNextCollection()
	runtime.GC()
	select {
	case <-collected:
	case <-time.After(10 * time.Second):
		t.Fatal("the channel stayed open after a collection")
	}
	if heap := readHeap(); heap.baseBytes == 0 || heap.allocatedBytes == 0 {
		t.Errorf("sample=%+v, expected positive sizes", heap)
	}
}
