package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSheddingGatewayRefusesInsteadOfQueueing(t *testing.T) {
	for _, isShedding := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newModelCluster(1, 16, 50*time.Millisecond, time.Second)
			c.gateways[0] = NewController(Limits{IsShedding: func() bool { return isShedding }})
			report := c.startClosedLoop(busyTenant, 200)
			c.clients.Wait()
			if report.refusalCount > 0 != isShedding || report.successCount < 1000 {
				t.Errorf("is_shedding=%t refusal_count=%d success_count=%d", isShedding, report.refusalCount, report.successCount)
			}
			// A queue of all 200 connections takes 625 ms.
			if isShedding && report.maxLatency > 500*time.Millisecond {
				t.Errorf("max_latency=%v", report.maxLatency)
			}
		})
	}
}
