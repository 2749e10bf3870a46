package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFewLargePiecesDelayNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 1000, 400*time.Millisecond, 0)
		c.startTransfers(2, 8<<20)
		report := c.startClosedLoop(quietTenant, 13)
		c.clients.Wait()
		checkEqual(t, "max latency", report.maxLatency, c.serviceTime)
	})
}
