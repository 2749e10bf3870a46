package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
)

const busyTenant, quietTenant catalog.TenantID = 1, 2

// modelCluster is a set of gateways in front of one first-in first-out queue, in virtual time.
type modelCluster struct {
	gateways []*Controller
	// servers has one element for each request in service.
	servers     chan struct{}
	serviceTime time.Duration
	// Requests count if they start between measureAt and endAt.
	measureAt, endAt time.Time
	clients          sync.WaitGroup
}

type modelReport struct {
	mutex                      sync.Mutex
	successCount, refusalCount int
	maxLatency                 time.Duration
	// maxAdmissionWait is the longest time until a request was refused or started.
	maxAdmissionWait time.Duration
}

const modelDuration = probePeriod

func newModelCluster(gatewayCount, serverCount int, serviceTime, warmup time.Duration) *modelCluster {
	gateways := make([]*Controller, gatewayCount)
	for index := range gateways {
		gateways[index] = NewController(Limits{})
	}
	return &modelCluster{
		gateways: gateways, servers: make(chan struct{}, serverCount), serviceTime: serviceTime,
		measureAt: time.Now().Add(warmup), endAt: time.Now().Add(warmup + modelDuration),
	}
}

// startClosedLoop opens connectionCount connections to each gateway.
func (c *modelCluster) startClosedLoop(tenant catalog.TenantID, connectionCount int) *modelReport {
	report := &modelReport{}
	for index := range connectionCount * len(c.gateways) {
		c.clients.Go(func() {
			for time.Now().Before(c.endAt) {
				if !c.sendRequest(c.gateways[index%len(c.gateways)], tenant, report) {
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	return report
}

func (c *modelCluster) sendRequest(gateway *Controller, tenant catalog.TenantID, report *modelReport) (isAdmitted bool) {
	startedAt, permit := time.Now(), new(Permit)
	hasPermit := gateway.Admit(permit, tenant, nil, startedAt)
	isAdmitted = hasPermit && permit.AcquireSlots(activity.ClassRead, 0)
	admissionWait := time.Since(startedAt)
	if isAdmitted {
		c.servers <- struct{}{}
		time.Sleep(c.serviceTime)
		<-c.servers
		permit.ReleaseSlots(true)
	}
	if hasPermit {
		permit.Release()
	}
	report.mutex.Lock()
	defer report.mutex.Unlock()
	report.maxAdmissionWait = max(report.maxAdmissionWait, admissionWait)
	if !isAdmitted {
		report.refusalCount++
	} else if !startedAt.Before(c.measureAt) {
		report.successCount++
		report.maxLatency = max(report.maxLatency, time.Since(startedAt))
	}
	return isAdmitted
}

// checkUtilization requires that report has kept 90% of serverCount servers busy.
func (c *modelCluster) checkUtilization(t *testing.T, report *modelReport, serverCount int) {
	t.Helper()
	if minCount := serverCount * int(modelDuration/c.serviceTime) * 9 / 10; report.successCount < minCount {
		t.Errorf("success_count=%d, expected at least %d", report.successCount, minCount)
	}
}

func TestOverloadIsRefusedWithoutDelayingQuietTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The warm-up has several probes, so it would show an unloaded latency that drifts upward.
		c := newModelCluster(2, 50, 50*time.Millisecond, 6*probePeriod)
		busy, quiet := c.startClosedLoop(busyTenant, overloadWaiterCount+200), c.startClosedLoop(quietTenant, 2*privateSlotCount)
		c.clients.Wait()
		c.checkUtilization(t, &modelReport{successCount: busy.successCount + quiet.successCount}, 50)
		checkEqual(t, "is the busy tenant refused", busy.refusalCount > 0, true)
		checkEqual(t, "refusals of the quiet tenant", quiet.refusalCount, 0)
		// Without a limit it is 29 times the service time.
		if quiet.maxLatency > 5*c.serviceTime {
			t.Errorf("the quiet tenant has max_latency=%v at service_time=%v", quiet.maxLatency, c.serviceTime)
		}
	})
}

func TestClosedLoopKeepsItsThroughput(t *testing.T) {
	for name, testCase := range map[string]struct {
		serverCount int
		serviceTime time.Duration
	}{
		"saturated nodes":                  {8, 20 * time.Millisecond},
		"slow nodes without a queue":       {overloadWaiterCount, 200 * time.Millisecond},
		"requests longer than slotTimeout": {overloadWaiterCount, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newModelCluster(1, testCase.serverCount, testCase.serviceTime, 3*probePeriod)
				busy, quiet := c.startClosedLoop(busyTenant, overloadWaiterCount-1), c.startClosedLoop(quietTenant, 1)
				c.clients.Wait()
				c.checkUtilization(t, busy, testCase.serverCount)
				checkEqual(t, "refusal count", busy.refusalCount+quiet.refusalCount, 0)
				checkIdle(t, c.gateways[0])
			})
		})
	}
}

func TestLimitFollowsSlowerNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast := newModelCluster(1, 300, 5*time.Millisecond, 0)
		fast.startClosedLoop(busyTenant, 1)
		fast.clients.Wait()
		c := newModelCluster(1, 300, 400*time.Millisecond, 2*probePeriod)
		c.gateways = fast.gateways
		busy, _ := c.startClosedLoop(busyTenant, 299), c.startClosedLoop(quietTenant, 1)
		c.clients.Wait()
		c.checkUtilization(t, busy, 300)
	})
}

func TestBurstOfCompletionsDoesNotDoubleLimit(t *testing.T) {
	var limit concurrencyLimit
	now := time.Now()
	runInterval := func(completionCount int) {
		for range completionCount {
			now = now.Add(updateInterval / time.Duration(completionCount))
			limit.recordCompletion(new(latencyHistory), 1, now)
		}
	}
	for range 50 {
		runInterval(500)
	}
	steadyEstimate := limit.estimate
	runInterval(2000)
	if limit.estimate <= steadyEstimate || limit.estimate >= 2*steadyEstimate {
		t.Errorf("estimate=%v, expected between 1 and 2 times steady_estimate=%v", limit.estimate, steadyEstimate)
	}
}

func TestSoleTenantNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, overloadWaiterCount, 200*time.Millisecond, 0)
		report := c.startClosedLoop(busyTenant, overloadWaiterCount)
		c.clients.Wait()
		checkEqual(t, "max latency", report.maxLatency, c.serviceTime)
		checkEqual(t, "refusal count", report.refusalCount, 0)
	})
}

func TestBusyTenantsShareEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 20, 20*time.Millisecond, probePeriod)
		first, second := c.startClosedLoop(1, 900), c.startClosedLoop(2, 60)
		c.clients.Wait()
		c.checkUtilization(t, first, 10)
		c.checkUtilization(t, second, 10)
	})
}

func TestWaitForStalledNodesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{})
		for index := range 4 * overloadWaiterCount {
			permit := new(Permit)
			if c.Admit(permit, catalog.TenantID(index%2), nil, time.Now()) {
				go permit.AcquireSlots(activity.ClassRead, 0)
			}
			time.Sleep(time.Millisecond)
		}
		countWaiting := func() (waiterCount, tenantCount int) {
			synctest.Wait()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.slots.waiterCount, len(c.slots.backlogged)
		}
		time.Sleep(maxSlotWait / 2)
		waiterCount, _ := countWaiting()
		checkEqual(t, "has waiters", waiterCount > 0, true)
		time.Sleep(maxSlotWait/2 + timerInterval)
		waiterCount, tenantCount := countWaiting()
		checkEqual(t, "remaining waiters", waiterCount+tenantCount, 0)
	})
}

func TestBacklogOfShortStallIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkEqual(t, "refusal count", runLoadThroughStall(450*time.Millisecond).refusalCount, 0)
	})
}

func TestSuddenOverloadIsLimitedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{})
		for range 2 * overloadWaiterCount {
			r, _ := startRequest(c, busyTenant, 0)
			go r.AcquireSlots(activity.ClassRead, 0)
			synctest.Wait()
		}
		c.mutex.Lock()
		checkEqual(t, "started count", len(c.slots.holders), overloadWaiterCount)
		c.mutex.Unlock()
		time.Sleep(2 * maxSlotWait)
	})
}

func BenchmarkSmallRequest(b *testing.B) {
	c, now := NewController(Limits{}), time.Now()
	var permit Permit
	b.ReportAllocs()
	for b.Loop() {
		c.Admit(&permit, busyTenant, nil, now)
		permit.AcquireSlots(activity.ClassRead, 0)
		permit.ReserveMemory(32 << 10)
		permit.ReleaseSlots(true)
		permit.Release()
	}
}
