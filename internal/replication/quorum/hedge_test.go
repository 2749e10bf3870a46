package quorum

import (
	"testing"
	"time"
)

func TestHedgeMarksOnlyPersistentlyLateDevice(t *testing.T) {
	const slowDevice, collidingDevice = 3, 3 + scoreSlotCount
	var hedge Hedge
	for count := range 2 * maxScore {
		if isSlow := hedge.IsSlow(slowDevice); isSlow != (count >= slowScore) || hedge.IsSlow(collidingDevice) {
			t.Fatalf("after %d late replies: IsSlow=%t, and %t for the other device", count, isSlow, hedge.IsSlow(collidingDevice))
		}
		hedge.RecordReply(slowDevice, time.Second)
		hedge.RecordReply(collidingDevice, time.Millisecond)
	}
	for range maxScore {
		hedge.RecordReply(slowDevice, time.Millisecond)
	}
	if hedge.IsSlow(slowDevice) {
		t.Error("the device is still slow after prompt replies")
	}
}

func TestHedgeFollowsLatencyAndIgnoresOutlier(t *testing.T) {
	const latency = 30 * time.Millisecond
	var hedge Hedge
	for range 1000 {
		hedge.AddSample(latency)
	}
	hedge.AddSample(time.Hour)
	if delay := hedge.Delay(); delay < latency || delay > 3*latency {
		t.Fatalf("delay=%v, expected 1 to 3 times latency=%v", delay, latency)
	}
}
