package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

func TestPutsToHungDeviceAreBoundedUnlessWriteRuleNeedsIt(t *testing.T) {
	const uploadCount, maxPutCount, commitDelay = 200, 128 + 6, 5 * time.Second
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		hungDevice, putCount := c.placement.Current[1], 0
		c.stores[hungDevice].SetCommitDelay(commitDelay)
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
			if request.(*putRequest).Route.Device == hungDevice {
				putCount++
			}
			return 0, false
		}
		var latency time.Duration
		for range uploadCount {
			startedAt := c.gateway.Now()
			c.uploadBlob(MaxInlineSize + 1)
			latency = c.gateway.Now().Sub(startedAt)
		}
		if latency >= new(quorum.Hedge).Delay() || putCount != maxPutCount {
			t.Errorf("simulated_latency=%v put_count=%d, expected no hedge delay and %d puts", latency, putCount, maxPutCount)
		}

		// This leaves exactly the devices that the write rule needs.
		for _, device := range c.placement.Current[max(c.policy.CopyCount()-minParityCount, 3):] {
			c.processes[device].Kill()
		}
		if upload, _ := c.uploadBlob(MaxInlineSize + 1); !slices.Contains(upload.Ref.Devices, hungDevice) {
			t.Errorf("devices=%v, expected device=%d among them", upload.Ref.Devices, hungDevice)
		}
	})
}
