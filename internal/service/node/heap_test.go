package node

import "testing"

func TestComputeGCPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 160 << 20: 100, 210 << 20: 70, 8 << 30: 50} {
		if percent := computeGCPercent(liveBytes); percent != expected {
			t.Errorf("live_bytes=%d: percent=%d, expected %d", liveBytes, percent, expected)
		}
	}
}
