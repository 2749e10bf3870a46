package quorum

import (
	"math/rand/v2"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
)

// The disk of a coordinator gives one of the three replies of each of its rounds.
func TestHedgeDetectsSlowDeviceWithThirdOfReplies(t *testing.T) {
	const slowDevice, warmupCount, roundCount = 1, 200, 2000
	var hedge Hedge
	random := rand.New(rand.NewPCG(1, 1))
	for round := range roundCount {
		for device := ring.DeviceID(1); device <= 3; device++ {
			latency := time.Duration(10+random.IntN(20)) * time.Millisecond
			if device == slowDevice {
				latency = time.Duration(110+random.IntN(100)) * time.Millisecond
			}
			hedge.RecordReply(device, latency)
			if round >= warmupCount && hedge.IsSlow(device) != (device == slowDevice) {
				t.Fatalf("round=%d: IsSlow(%d) = %t with slow_device=%d", round, device, hedge.IsSlow(device), slowDevice)
			}
		}
	}
}
