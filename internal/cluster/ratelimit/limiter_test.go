package ratelimit

import (
	"fmt"
	"net"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

const loadDuration = 20 * time.Second

type testCluster struct {
	*testing.T
	world    *sim.World
	network  *sim.Network
	nodes    map[rpc.Peer]*sim.Process
	gateways []*Limiter
}

func newTestCluster(t *testing.T, gatewayCount int) *testCluster {
	world := sim.NewWorld(1)
	t.Cleanup(world.Close)
	c := &testCluster{T: t, world: world, network: sim.NewNetwork(world), nodes: map[rpc.Peer]*sim.Process{}}
	c.network.MaxDelay = 4 * time.Millisecond
	publisher := sim.NewPublisher(world, catalogtest.NewMap(catalogtest.Options{}))
	for node := range publisher.Latest().AllNodes() {
		peer, mux := rpc.NodePeer(node.ID), rpc.NewMux()
		c.nodes[peer] = world.NewProcess()
		RegisterHandlers(mux, c.nodes[peer])
		c.network.NewEndpoint(c.nodes[peer], peer, mux)
	}
	for index := range gatewayCount {
		environment, _ := sim.NewEnvironment(world.NewProcess(), c.network, publisher, rpc.Peer{Role: rpc.RoleGateway, ID: uint32(index + 1)}, nil)
		c.gateways = append(c.gateways, NewLimiter(environment))
	}
	return c
}

type loadReport struct {
	admittedCount, refusedCount int
	maxLatency                  time.Duration
}

// startLoad sends requests to random gateways, at a mean of ratePerSecond.
func (c *testCluster) startLoad(ratePerSecond int, owner *catalog.Tenant, bucket *catalog.Bucket, isUnsigned bool) *loadReport {
	report, client := &loadReport{}, c.world.NewProcess()
	client.Go(func() {
		for {
			client.Sleep(c.world.DrawDuration(2 * time.Second / time.Duration(ratePerSecond)))
			gateway, startedAt := sim.DrawElement(c.world, c.gateways...), c.world.Now()
			gateway.environment.Runtime.Go(func() {
				_, isAdmitted := gateway.AdmitRequest(owner, bucket, isUnsigned)
				if isAdmitted {
					report.admittedCount++
				} else {
					report.refusedCount++
				}
				report.maxLatency = max(report.maxLatency, c.world.Now().Sub(startedAt))
			})
		}
	})
	return report
}

// checkRate permits burstCount full token buckets above ratePerSecond.
func (c *testCluster) checkRate(count, ratePerSecond, burstCount int) {
	c.Helper()
	seconds := float64(count) / float64(ratePerSecond)
	if low, high := loadDuration.Seconds(), loadDuration.Seconds()+1.6*float64(burstCount); seconds < low || seconds > high {
		c.Errorf("count=%d is %.1f s at rate=%d, expected %.1f to %.1f s", count, seconds, ratePerSecond, low, high)
	}
}

var limitedTenant = &catalog.Tenant{ID: 1, Quota: catalog.Quota{MaxRequestsPerSecond: 200}}

func TestRequestLimitIsIndependentOfGatewayCount(t *testing.T) {
	for _, gatewayCount := range []int{1, 12, 240} {
		t.Run(fmt.Sprint(gatewayCount), func(t *testing.T) {
			c := newTestCluster(t, gatewayCount)
			above, below := c.startLoad(1000, limitedTenant, nil, true), c.startLoad(180, limitedTenant, nil, false)
			c.world.RunFor(loadDuration)
			c.checkRate(above.admittedCount, 200, 1)
			if below.admittedCount == 0 || below.refusedCount > 0 || below.maxLatency > 50*time.Millisecond {
				t.Errorf("signed load at 90%% of the limit has report=%+v, expected no refusal or delay", *below)
			}
		})
	}
}

func TestRefusalsOfBucketTakeNoTokensOfOwner(t *testing.T) {
	c := newTestCluster(t, 3)
	limited := c.startLoad(1000, limitedTenant, &catalog.Bucket{ID: 1, Quota: catalog.Quota{MaxRequestsPerSecond: 50}}, false)
	other := c.startLoad(100, limitedTenant, &catalog.Bucket{ID: 2}, false)
	c.world.RunFor(loadDuration)
	c.checkRate(limited.admittedCount, 50, 1)
	if other.admittedCount == 0 || other.refusedCount > 0 {
		t.Errorf("the other bucket has report=%+v, expected no refusal", *other)
	}
}

func TestLimitOutlastsFaultOfItsNode(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Process){"kill": (*sim.Process).Kill, "pause": (*sim.Process).Pause} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 12)
			above, below := c.startLoad(1000, limitedTenant, nil, true), c.startLoad(100, limitedTenant, nil, false)
			c.world.RunFor(loadDuration / 2)
			injectFault(c.nodes[c.gateways[0].selectNode(limitKey{Tenant: limitedTenant.ID})])
			c.world.RunFor(loadDuration / 2)
			c.checkRate(above.admittedCount, 200, 2)
			if below.refusedCount > 0 || below.maxLatency > reserveTimeout+50*time.Millisecond {
				t.Errorf("load below the limit has report=%+v, expected no refusal and at most one timeout", *below)
			}
		})
	}
}

func TestGatewayLimitsAloneWhileCallsFail(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, node := range c.nodes {
		node.Kill()
	}
	report := c.startLoad(1000, limitedTenant, nil, false)
	c.world.RunFor(loadDuration)
	c.checkRate(report.admittedCount, 200, 1)
}

// startTransfers returns the bytes that each of count endless transfers has moved.
func (c *testCluster) startTransfers(owner *catalog.Tenant, count int) []int {
	byteCounts, data := make([]int, count), make([]byte, 1<<20)
	for index := range byteCounts {
		gateway := c.gateways[index%len(c.gateways)]
		gateway.environment.Runtime.Go(func() {
			pacer, isAdmitted := gateway.AdmitRequest(owner, nil, false)
			for isAdmitted {
				size := len(pacer.LimitChunk(data))
				_ = pacer.WaitForBytes(size, func() error { return nil })
				byteCounts[index] += size
			}
		})
	}
	return byteCounts
}

func TestTransfersShareBandwidthLimit(t *testing.T) {
	const bytesPerSecond = 20 << 20
	for _, transferCount := range []int{1, 24} {
		c, total := newTestCluster(t, 12), 0
		byteCounts := c.startTransfers(&catalog.Tenant{ID: 1, Quota: catalog.Quota{MaxBytesPerSecond: bytesPerSecond}}, transferCount)
		c.world.RunFor(loadDuration)
		for index, byteCount := range byteCounts {
			total += byteCount
			if share := bytesPerSecond * int(loadDuration.Seconds()) / transferCount; byteCount < share/2 {
				t.Errorf("transfer=%d has byte_count=%d, expected at least half of %d", index, byteCount, share)
			}
		}
		c.checkRate(total, bytesPerSecond, 1)
	}
}

func TestBandwidthBacklogRefusesNewRequests(t *testing.T) {
	c, owner := newTestCluster(t, 1), &catalog.Tenant{ID: 1, Quota: catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond}}
	c.startTransfers(owner, 200)
	c.world.RunFor(time.Second)
	report := c.startLoad(10, owner, nil, false)
	c.world.RunFor(loadDuration)
	if report.refusedCount == 0 {
		t.Errorf("report=%+v, expected refusals", *report)
	}
}

func TestTransfersThatHaveEndedLeaveNoBacklog(t *testing.T) {
	c, owner := newTestCluster(t, 5), &catalog.Tenant{ID: 1, Quota: catalog.Quota{MaxBytesPerSecond: catalog.MinBytesPerSecond}}
	var clientErr error
	for index := range 3000 {
		gateway := c.gateways[index%len(c.gateways)]
		gateway.environment.Runtime.Go(func() {
			pacer, _ := gateway.AdmitRequest(owner, nil, false)
			gateway.environment.Runtime.Sleep(time.Millisecond)
			_ = pacer.WaitForBytes(maxChunkSize, func() error { return clientErr })
		})
	}
	c.world.RunFor(3 * time.Second)
	clientErr = net.ErrClosed
	c.world.RunFor(maxTransferDelay)
	report := c.startLoad(10, owner, nil, false)
	c.world.RunFor(time.Second)
	if report.admittedCount == 0 || report.refusedCount > 0 {
		t.Errorf("report=%+v, expected no refusal", *report)
	}
}
