package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// startTransfers runs transferCount endless transfers of busyTenant through each gateway. A piece needs one service for
// each bytesPerSlot, and one more.
func (c *modelCluster) startTransfers(transferCount int, pieceSize int64) *modelReport {
	report := &modelReport{}
	for index := range transferCount * len(c.gateways) {
		c.clients.Go(func() {
			var permit Permit
			c.gateways[index%len(c.gateways)].Admit(&permit, busyTenant, nil, time.Now())
			defer permit.Release()
			for time.Now().Before(c.endAt) {
				release := permit.Tenant().AcquirePiece(int(pieceSize))
				var services sync.WaitGroup
				for range countSlots(pieceSize) {
					services.Go(func() { c.runService(report) })
				}
				services.Wait()
				release()
			}
		})
	}
	return report
}

func (c *modelCluster) runService(report *modelReport) {
	c.servers <- struct{}{}
	time.Sleep(c.serviceTime)
	<-c.servers
	report.mutex.Lock()
	defer report.mutex.Unlock()
	if now := time.Now(); now.After(c.measureAt) && now.Before(c.endAt) {
		report.successCount++
	}
}

func TestLargeTransfersDoNotDelayQuietTenant(t *testing.T) {
	for name, testCase := range map[string]struct {
		serverCount, runCount int
		serviceTime           time.Duration
		pieceSize             int64
	}{
		"small pieces": {serverCount: 80, runCount: 1, serviceTime: 40 * time.Millisecond, pieceSize: 1 << 20},
		"large pieces": {serverCount: 200, runCount: 1, serviceTime: 80 * time.Millisecond, pieceSize: 8 << 20},
		// Slow requests give so few baselines that one outlier doubles the latency in about 1 of 200 runs.
		"pieces longer than a probe": {serverCount: 400, runCount: 3, serviceTime: 400 * time.Millisecond, pieceSize: 8 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			maxLatencies := make([]time.Duration, testCase.runCount)
			for index := range maxLatencies {
				synctest.Test(t, func(t *testing.T) {
					c := newModelCluster(2, testCase.serverCount, testCase.serviceTime, 6*probePeriod)
					transferCount := 5 * testCase.serverCount / int(countSlots(testCase.pieceSize))
					busy, quiet := c.startTransfers(transferCount, testCase.pieceSize), c.startClosedLoop(quietTenant, 1)
					c.clients.Wait()
					c.checkUtilization(t, busy, testCase.serverCount)
					checkIdle(t, c.gateways[0])
					maxLatencies[index] = quiet.maxLatency
				})
			}
			slices.Sort(maxLatencies)
			// Without a limit it is 10 times the service time.
			if median := maxLatencies[len(maxLatencies)/2]; median > 4*testCase.serviceTime {
				t.Errorf("the quiet tenant has max_latencies=%v at service_time=%v", maxLatencies, testCase.serviceTime)
			}
		})
	}
}

func TestLargeTransfersOnIdleNodesKeepTheirThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount, pieceSize = 20, 4 << 20
		c := newModelCluster(1, 1000, 40*time.Millisecond, 2*probePeriod)
		busy, quiet := c.startTransfers(transferCount, pieceSize), c.startClosedLoop(quietTenant, 13)
		c.clients.Wait()
		c.checkUtilization(t, busy, transferCount*int(countSlots(pieceSize)))
		checkEqual(t, "max latency", quiet.maxLatency, c.serviceTime)
	})
}

func TestPiecesOfSoleTenantNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 20, 40*time.Millisecond, 0)
		c.startTransfers(20, 4<<20)
		c.startClosedLoop(busyTenant, 1)
		time.Sleep(modelDuration / 2)
		gateway := c.gateways[0]
		gateway.mutex.Lock()
		checkEqual(t, "waiting pieces", gateway.pieces.waiterCount, 0)
		gateway.mutex.Unlock()
		c.clients.Wait()
	})
}

func TestWaitBehindStalledPieceIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newModelCluster(1, 1, time.Second, 2*maxPieceWait)
		busy, _ := startRequest(c.gateways[0], busyTenant, 0)
		defer busy.Tenant().AcquirePiece(4 << 20)()
		c.startClosedLoop(quietTenant, 1)
		c.startClosedLoop(busyTenant, 1)
		time.Sleep(2 * c.serviceTime)
		startedAt := time.Now()
		busy.Tenant().AcquirePiece(4 << 20)()
		checkEqual(t, "wait time", time.Since(startedAt).Truncate(time.Second), maxPieceWait)
		c.clients.Wait()
	})
}
