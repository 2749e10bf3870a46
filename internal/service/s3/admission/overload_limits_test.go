package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

// runLoadThroughStall sends 2,000 requests per second, which is 70% of the capacity, to servers that stall once for duration.
func runLoadThroughStall(duration time.Duration) *modelReport {
	const serverCount, arrivalInterval = 14, 500 * time.Microsecond
	c, report := newModelCluster(1, serverCount, 5*time.Millisecond, 0), &modelReport{}
	c.startClosedLoop(quietTenant, 1)
	for range serverCount {
		time.AfterFunc(time.Second, func() {
			c.servers <- struct{}{}
			time.Sleep(duration)
			<-c.servers
		})
	}
	for ; time.Now().Before(c.endAt); time.Sleep(arrivalInterval) {
		c.clients.Go(func() { c.sendRequest(c.gateways[0], busyTenant, report) })
	}
	c.clients.Wait()
	return report
}

func TestBacklogOfLongStallBelowCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := runLoadThroughStall(1500 * time.Millisecond)
		if limit := maxSlotWait + timerInterval; report.successCount == 0 || report.maxAdmissionWait > limit {
			t.Errorf("success_count=%d max_admission_wait=%v, expected successes and at most %v", report.successCount, report.maxAdmissionWait, limit)
		}
		checkEqual(t, "refusal count", report.refusalCount, 0)
	})
}

func TestLatencyOfAdmittedRequestsInOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 4, 50*time.Millisecond, 0)
		report := c.startClosedLoop(busyTenant, 2*overloadWaiterCount)
		c.clients.Wait()
		if limit := maxSlotWait + timerInterval; report.refusalCount == 0 || report.maxAdmissionWait > limit {
			t.Errorf("refusal_count=%d max_admission_wait=%v, expected refusals and at most %v", report.refusalCount, report.maxAdmissionWait, limit)
		}
		testutil.ExpectFailure(t, "a request of the first burst takes over 5 s instead of being refused", report.maxLatency > 5*time.Second)
	})
}

func TestSustainedOverloadOfSlowNodesIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 4, 50*time.Millisecond, 2*probePeriod)
		busy, quiet := c.startClosedLoop(busyTenant, 2*overloadWaiterCount), c.startClosedLoop(quietTenant, 1)
		c.clients.Wait()
		c.checkUtilization(t, &modelReport{successCount: busy.successCount + quiet.successCount}, 4)
		if busy.maxLatency > maxSlotWait || quiet.maxLatency > time.Second || quiet.refusalCount > 0 {
			t.Errorf("busy_max_latency=%v quiet_max_latency=%v quiet_refusal_count=%d, expected at most %v, 1s and 0",
				busy.maxLatency, quiet.maxLatency, quiet.refusalCount, maxSlotWait)
		}
	})
}

func TestOverloadByFewConnectionsIsRefused(t *testing.T) {
	for connectionCount, serviceTime := range map[int]time.Duration{150: 200 * time.Millisecond, overloadWaiterCount + 50: 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newModelCluster(1, 4, serviceTime, 12*probePeriod)
			const durationCount = 6
			c.endAt = c.measureAt.Add(durationCount * modelDuration)
			report := c.startClosedLoop(busyTenant, connectionCount)
			c.clients.Wait()
			c.checkUtilization(t, report, durationCount*4)
			if report.refusalCount == 0 || report.maxLatency > maxSlotWait {
				t.Errorf("connection_count=%d refusal_count=%d max_latency=%v, expected refusals and at most %v",
					connectionCount, report.refusalCount, report.maxLatency, maxSlotWait)
			}
		})
	}
}

func TestLongRequestsOnIdleNodesKeepTheirThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, serviceTime = 100, 6 * time.Second
		c := newModelCluster(1, connectionCount, serviceTime, 2*time.Minute)
		c.endAt = c.measureAt.Add(5 * serviceTime)
		report := c.startClosedLoop(busyTenant, connectionCount)
		c.clients.Wait()
		checkEqual(t, "success count", report.successCount, 5*connectionCount)
	})
}
