package loadsignal

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model exchanges statements between Monitors, whose delays follow the work that they do not shed. Node i has device i.
type model struct {
	random  *rand.Rand
	nodes   []*modelNode
	elapsed time.Duration
	// callInterval, unless 0, is the mean time between two calls of one node to one peer.
	callInterval time.Duration
}

type modelNode struct {
	*Monitor
	model *model
	// requestedNodes holds the nodes whose statements arrive in the next tick.
	requestedNodes []uint32
	// diskAccess is the kind of all accesses to the device.
	diskAccess   DiskAccess
	makesNoCalls bool
	// demand is the share of its processors that the node needs without shedding.
	demand                 float64
	diskTime, transit      time.Duration
	class                  string
	clientRate             int
	changeCount, riseCount int
	previousLevel          Level
}

func newModel(nodeCount int) *model {
	c := &model{random: rand.New(rand.NewPCG(1, 1))}
	for index := range nodeCount {
		c.nodes = append(c.nodes, &modelNode{
			Monitor: NewMonitor(uint32(index + 1)), model: c, diskAccess: DiskWrite, demand: 0.5, diskTime: time.Millisecond, clientRate: 400,
		})
	}
	return c
}

func (*modelNode) IsSameSite(uint32) bool { return true }

func (n *modelNode) ListNeighbors() (neighbors []Address) {
	for offset := range min(len(n.model.nodes)-1, 8) {
		node := n.model.nodes[(int(n.node)+offset)%len(n.model.nodes)].node
		neighbors = append(neighbors, Address{Node: node, Device: node})
	}
	return neighbors
}

func (n *modelNode) RequestStatement(address Address) {
	n.requestedNodes = append(n.requestedNodes, address.Node)
}

func (n *modelNode) IsSameClass(device, other uint32) bool {
	return n.model.nodes[device-1].class == n.model.nodes[other-1].class
}

func (n *modelNode) callPeer(server *modelNode) {
	n.RecordReply(server.node, server.MakeStatement(server.node), n.transit+server.transit+n.Delay()+server.Delay())
}

// drawCallCount returns the number of calls of one node to one peer in a tick. The default is that of a busy cluster of 240 nodes.
func (c *model) drawCallCount() int {
	switch {
	case c.callInterval == 0:
		return 2
	case c.random.Int64N(int64(c.callInterval)) < int64(TickInterval):
		return 1
	}
	return 0
}

func (n *modelNode) getLevel() Level { return n.FindLevel(Address{Node: n.node, Device: n.node}) }

// drawDelay is that of a queue with one server.
func (c *model) drawDelay(n *modelNode) time.Duration {
	workShares := [MaxLevel + 1]float64{1, 0.7, 0.55, 0.43, 0.31, 0.19, 0.07}
	utilization := min(n.demand*workShares[n.getLevel()], 0.995)
	return time.Duration(c.random.ExpFloat64() * float64(time.Millisecond) * utilization / (1 - utilization))
}

// runFor calls check after each tick.
func (c *model) runFor(duration time.Duration, check func()) {
	for end := c.elapsed + duration; c.elapsed < end; c.elapsed += TickInterval {
		for _, n := range c.nodes {
			for range TickInterval / probeInterval {
				n.RecordDelay(c.drawDelay(n), probeInterval)
			}
			n.RecordDiskAccess(n.node, n.diskAccess, n.diskTime+n.Delay())
			n.clientRequestCount.Add(int64(n.clientRate) * int64(TickInterval) / int64(time.Second))
		}
		for _, caller := range c.nodes {
			for _, server := range c.nodes {
				for count := c.drawCallCount(); count > 0 && server != caller && !caller.makesNoCalls; count-- {
					caller.callPeer(server)
				}
			}
			for _, node := range caller.requestedNodes {
				caller.callPeer(c.nodes[node-1])
			}
			caller.requestedNodes = nil
		}
		for _, n := range c.nodes {
			n.Tick(TickInterval, n)
			if level := n.getLevel(); level != n.previousLevel {
				n.changeCount++
				if n.previousLevel == LevelNone {
					n.riseCount++
				}
				n.previousLevel = level
			}
		}
		if check != nil {
			check()
		}
	}
}

func (c *model) requireNoChange(t *testing.T, nodes []*modelNode) {
	t.Helper()
	for _, n := range nodes {
		if n.changeCount > 0 || n.ListSlowness() != nil {
			t.Fatalf("node=%d change_count=%d slowness=%v, expected none", n.node, n.changeCount, n.ListSlowness())
		}
	}
}

func TestEvenLoadShedsNothing(t *testing.T) {
	for _, demand := range []float64{0.1, 0.7, 0.9, 3} {
		c := newModel(10)
		c.runFor(10*time.Second, nil)
		for _, n := range c.nodes {
			n.demand = demand
		}
		c.runFor(time.Hour/4, nil)
		c.requireNoChange(t, c.nodes)
	}
}

func TestSlowNodeIsNamedWithItsCauseAndRecovers(t *testing.T) {
	for name, testCase := range map[string]struct {
		impair   func(*modelNode)
		expected Slowness
	}{
		"a fifth of the processors": {func(n *modelNode) { n.demand *= 5 }, Slowness{Cause: CauseCPU}},
		"a busy gateway":            {func(n *modelNode) { n.demand = 1.05 }, Slowness{Cause: CauseCPU}},
		"a quota that bursts exhaust": {
			func(n *modelNode) { n.demand, n.transit = 12, 20*time.Millisecond }, Slowness{Cause: CauseCPU},
		},
		"disk":    {func(n *modelNode) { n.diskTime = 100 * time.Millisecond }, Slowness{Cause: CauseDisk, Device: 1}},
		"network": {func(n *modelNode) { n.transit = 8 * time.Millisecond }, Slowness{Cause: CauseNetwork}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModel(10)
			n := c.nodes[0]
			healthy := *n
			c.runFor(10*time.Second, nil)
			testCase.impair(n)
			c.runFor(13*time.Second, nil)
			c.runFor(10*time.Minute, func() {
				if entries := n.ListSlowness(); len(entries) != 1 || entries[0].Cause != testCase.expected.Cause ||
					entries[0].Device != testCase.expected.Device {
					t.Fatalf("slowness=%+v at %v, expected %+v", entries, c.elapsed, testCase.expected)
				}
			})
			// Each trial of more work is at most one fall to LevelNone and one rise to MaxLevel.
			if maxTrialCount := int(c.elapsed/maxHoldTime) + 5; n.riseCount > maxTrialCount || n.changeCount > 2*int(MaxLevel)*maxTrialCount {
				t.Errorf("rise_count=%d change_count=%d, expected at most trial_count=%d", n.riseCount, n.changeCount, maxTrialCount)
			}
			n.demand, n.diskTime, n.transit = healthy.demand, healthy.diskTime, healthy.transit
			c.runFor(maxHoldTime+15*time.Second, nil)
			if n.getLevel() != LevelNone || n.ShedsGateway() || n.ListSlowness() != nil {
				t.Errorf("level=%d sheds_gateway=%t slowness=%v after the recovery", n.getLevel(), n.ShedsGateway(), n.ListSlowness())
			}
			c.requireNoChange(t, c.nodes[1:])
		})
	}
}

func TestLevelsRiseInOrderAndStopWhenTheDelayEnds(t *testing.T) {
	c := newModel(10)
	c.runFor(10*time.Second, nil)
	n := c.nodes[0]
	n.demand = 1.05
	c.runFor(time.Minute, func() {
		if n.getLevel() > LevelCoordination {
			t.Fatalf("level=%d sheds votes, although the node keeps up without its gateway", n.getLevel())
		}
		if n.getLevel() > LevelNone != n.ShedsGateway() {
			t.Fatalf("level=%d sheds_gateway=%t", n.getLevel(), n.ShedsGateway())
		}
	})
}

func TestSinglePauseShedsNothing(t *testing.T) {
	c := newModel(10)
	c.runFor(10*time.Second, nil)
	c.nodes[0].RecordDelay(time.Minute, probeInterval)
	c.nodes[0].Tick(time.Minute, c.nodes[0])
	c.runFor(time.Minute, nil)
	c.requireNoChange(t, c.nodes)
}

func TestAtMostAQuarterOfTheNodesKeepsShedding(t *testing.T) {
	c := newModel(20)
	for _, n := range c.nodes {
		n.demand = 5
		c.runFor(time.Minute, nil)
		sheddingCount := len(slices.DeleteFunc(slices.Clone(c.nodes), func(n *modelNode) bool { return !n.IsShedding() }))
		if sheddingCount > len(c.nodes)/4 {
			t.Fatalf("shedding_count=%d with slow_count=%d", sheddingCount, n.node)
		}
	}
	if slices.ContainsFunc(c.nodes, func(n *modelNode) bool { return n.IsShedding() }) {
		t.Error("a node sheds in a general overload")
	}
}

func TestGatewaysWithoutAlternativeStayReady(t *testing.T) {
	for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
		c := newModel(20)
		for _, n := range c.nodes[gatewayCount:] {
			// A monitoring probe is no sign that clients use a gateway.
			n.clientRate = 4
		}
		c.runFor(20*time.Second, nil)
		for _, n := range c.nodes[:gatewayCount] {
			n.demand = 5
		}
		c.runFor(5*time.Minute, func() {
			if slices.ContainsFunc(c.nodes, func(n *modelNode) bool { return n.ShedsGateway() }) {
				t.Fatalf("one of gateway_count=%d is not ready at %v", gatewayCount, c.elapsed)
			}
		})
		if !c.nodes[0].IsShedding() {
			t.Errorf("gateway_count=%d: the node sheds no other work", gatewayCount)
		}
	}
}

func TestDiskIsComparedWithItsClass(t *testing.T) {
	c := newModel(20)
	for _, n := range c.nodes[:4] {
		n.class, n.diskTime = "hdd", 40*time.Millisecond
	}
	c.runFor(time.Minute, nil)
	c.requireNoChange(t, c.nodes)
}

func TestStatementOfSilentPeerExpires(t *testing.T) {
	m, cluster, address := NewMonitor(0), &countingCluster{}, Address{Node: 2, Device: 3}
	m.RecordReply(address.Node, Statement{Device: address.Device, DeviceLevel: MaxLevel}, 0)
	for range maxAge - 1 {
		m.Tick(TickInterval, cluster)
	}
	if level := m.FindLevel(address); level != MaxLevel || cluster.requestCount != (maxAge-1)/refreshAge {
		t.Errorf("level=%d request_count=%d", level, cluster.requestCount)
	}
	m.Tick(TickInterval, cluster)
	if level := m.FindLevel(address); level != LevelNone {
		t.Errorf("level=%d after the statement has expired", level)
	}
}

type countingCluster struct {
	Cluster
	requestCount int
}

func (c *countingCluster) RequestStatement(Address) { c.requestCount++ }
