package blob

import (
	"testing"
	"time"
)

func TestReceiptsExpireDuringSuspension(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		// In the second iteration, the two clocks differ before the upload.
		for range 2 {
			upload, _ := c.uploadBlob(100_000)
			set := &ReceiptSet{RequestedAt: upload.RequestedAt}
			wasRecent := c.client.isRecent(set)
			c.gateway.AddSuspension(time.Minute)
			if isRecent := c.client.isRecent(set); !wasRecent || isRecent {
				t.Errorf("was_recent=%v is_recent=%v, expected an expiry during the suspension", wasRecent, isRecent)
			}
		}
	})
}
