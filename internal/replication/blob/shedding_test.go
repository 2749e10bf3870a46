package blob

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func (c *testCluster) markShedding(devices ring.List) {
	c.client.environment.Load = loadsignal.NewMonitor(0)
	for _, device := range devices {
		c.client.environment.Load.RecordReply(uint32(device), loadsignal.Statement{NodeLevel: loadsignal.MaxLevel}, 0)
	}
}

func TestUploadAvoidsSheddingDevicesButStoresAllCopies(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		var receivers ring.List
		c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
			receivers = append(receivers, request.(*putRequest).Route.Device)
			return 0, false
		}
		list, copyCount := c.placement.Current, c.policy.CopyCount()
		// With three, the handoffs do not suffice.
		for sheddingCount := 1; sheddingCount <= 3; sheddingCount++ {
			c.markShedding(list[:sheddingCount])
			receivers = nil
			upload, _ := c.uploadBlob(MaxInlineSize + 1)
			avoidedCount := min(sheddingCount, len(list)-copyCount)
			expected := slices.Sorted(slices.Values(list[avoidedCount : copyCount+avoidedCount]))
			slices.Sort(receivers)
			if !slices.Equal(receivers, expected) || len(upload.Ref.Devices) != copyCount {
				t.Errorf("shedding_count=%d receivers=%v holders=%v, expected %v", sheddingCount, receivers, upload.Ref.Devices, expected)
			}
		}
	})
}
