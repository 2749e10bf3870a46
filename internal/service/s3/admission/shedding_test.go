package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSheddingGatewayLimitsSlotsAndRefusesLongQueue(t *testing.T) {
	for _, isShedding := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// The nodes could serve all connections at once. 16 slots serve 320 requests per second, so their queue takes 1.25 s.
			c := newModelCluster(1, 400, 50*time.Millisecond, time.Second)
			c.gateways[0] = NewController(Limits{IsShedding: func() bool { return isShedding }})
			report := c.startClosedLoop(busyTenant, 400)
			c.clients.Wait()
			isLimited := report.successCount <= int(320*modelDuration.Seconds())+400
			if report.refusalCount > 0 != isShedding || isLimited != isShedding || report.successCount < 1000 {
				t.Errorf("is_shedding=%t refusal_count=%d success_count=%d", isShedding, report.refusalCount, report.successCount)
			}
		})
	}
}
