package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// Load decides nothing about safety or convergence, so every check of TestSimulation holds whatever the nodes shed and state.
func TestSimulationWithSlowNodes(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 128, runSlowNodeSimulation, "load.slow_cpu", "load.slow_disk", "load.false_statement", "load.shedding_node",
		"load.shedding_device", "request.transport.state_load", "fault.crash_node", "ring.move", "repair.lost_copy", "removal.surplus_copy")
}

func TestSimulationWithSlowNodesReplaysExactly(t *testing.T) {
	t.Parallel()
	simtest.CheckReplay(t, 3, runSlowNodeSimulation)
}

func runSlowNodeSimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.monitorsLoad = true
	c := newCluster(world, options)
	c.scheduleLoadFaults()
	return runFaults(c, seed)
}

// scheduleLoadFaults repeats until the end of the faults. A slow node lasts longer than the other faults, so that it sheds during them.
func (c *cluster) scheduleLoadFaults() {
	if c.IsStopped() {
		for _, h := range c.hosts {
			h.node.SetEventCost(0)
			h.store.SetCommitDelay(0)
		}
		return
	}
	h := sim.DrawElement(c.world, c.hosts...)
	process, store, duration := h.node, h.store, c.world.DrawDuration(10*time.Second)
	switch c.world.Random.IntN(50) {
	case 0:
		c.Counts["load.slow_cpu"]++
		process.SetEventCost(sim.DrawElement(c.world, time.Millisecond, 4*time.Millisecond))
		c.world.Schedule(duration, func() { process.SetEventCost(0) })
	case 1:
		c.Counts["load.slow_disk"]++
		store.SetCommitDelay(200 * time.Millisecond)
		c.world.Schedule(duration, func() { store.SetCommitDelay(0) })
	}
	for _, receiver := range c.monitoredProcesses {
		if receiver.endpoint.Load.Node() != uint32(h.id) && c.world.DrawBool(0.5) {
			c.Counts["load.false_statement"]++
			receiver.endpoint.Load.RecordReply(uint32(h.id), loadsignal.Statement{
				CPUDelay: sim.DrawElement(c.world, 0, 0, time.Second), NodeLevel: sim.DrawElement(c.world, 0, 0, 2, 4, loadsignal.MaxLevel),
			}, 0)
		}
	}
	if statement := h.node.endpoint.Load.MakeStatement(uint32(h.device)); statement.NodeLevel > loadsignal.LevelCoordination {
		c.Counts["load.shedding_node"]++
	} else if statement.DeviceLevel > loadsignal.LevelCoordination {
		c.Counts["load.shedding_device"]++
	}
	c.world.Schedule(c.world.DrawDuration(200*time.Millisecond), c.scheduleLoadFaults)
}

// healthyEventCost saturates no node of a latencyRun.
const healthyEventCost = 40 * time.Microsecond

func startLoadedRun(t *testing.T, policy ring.Policy) *latencyRun {
	return startLatencyRunWithOptions(t, clusterOptions{policy: policy, partitionCount: 64, monitorsLoad: true})
}

// listSlowness returns the entries of all heartbeats.
func (r *latencyRun) listSlowness() (entries []string) {
	for _, h := range r.hosts {
		for _, slowness := range h.services.MakeHeartbeat(h.diskSet).Slowness {
			entries = append(entries, fmt.Sprint(h.id, " ", slowness.Cause))
		}
	}
	return entries
}

func (r *latencyRun) countBallots() (count uint64) {
	for _, h := range r.hosts {
		count += h.services.Records.Statistics().BallotCount
	}
	return count
}

// delayMessages adds delay to each request to or from node, until the result is called.
func (r *latencyRun) delayMessages(node rpc.Peer, delay time.Duration) (undo func()) {
	intercept := r.network.Intercept
	r.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		intercept(from, to, method, request)
		if from != to && (from == node || to == node) {
			return r.world.DrawDuration(2 * delay), false
		}
		return 0, false
	}
	return func() { r.network.Intercept = intercept }
}

func TestSlowNodeIsNamedAndAvoided(t *testing.T) {
	t.Parallel()
	const maxRatio, maxLatency, maxNamingTime = 1.5, 2 * time.Second, 14 * time.Second
	for cause, testCase := range map[string]struct {
		policy ring.Policy
		impair func(*latencyRun, *host) (undo func())
	}{
		"cpu": {ring.Cold, func(_ *latencyRun, h *host) func() {
			h.node.SetEventCost(25 * healthyEventCost)
			return func() { h.node.SetEventCost(healthyEventCost) }
		}},
		"disk": {ring.Hot, func(_ *latencyRun, h *host) func() {
			h.store.SetCommitDelay(100 * time.Millisecond)
			return func() { h.store.SetCommitDelay(0) }
		}},
		"network": {ring.Hot, func(r *latencyRun, h *host) func() { return r.delayMessages(rpc.NodePeer(h.id), 15*time.Millisecond) }},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			r := startLoadedRun(t, testCase.policy)
			for _, h := range r.hosts {
				h.node.SetEventCost(healthyEventCost)
			}
			healthy := r.measurePhase(4 * time.Second)
			slow := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h != r.faulty && !r.shardPrimaries[rpc.NodePeer(h.id)] })]
			undo, ballotCount := testCase.impair(r, slow), r.countBallots()
			onset := r.measurePhase(maxNamingTime)
			if entries, expected := r.listSlowness(), fmt.Sprint(slow.id, " ", cause); !slices.Equal(entries, []string{expected}) {
				t.Errorf("slowness=%q, expected %q", entries, expected)
			}
			impaired := r.measurePhase(20 * time.Second)
			r.measurePhase(maxLatency)
			undo()
			// The slow node coordinates about 64/14 partitions of each ring. Each may move away and back once.
			if addedCount := r.countBallots() - ballotCount; addedCount > 20 {
				t.Errorf("ballot_count=%d, expected at most 20", addedCount)
			}
			for seconds := 0; r.listSlowness() != nil; seconds++ {
				r.measurePhase(time.Second)
				if seconds == 45 {
					t.Fatalf("slowness=%q after the recovery", r.listSlowness())
				}
			}
			t.Logf("healthy: %v\nonset: %v\nimpaired: %v", healthy, onset, impaired)
			if errorCount := onset.errorCount + impaired.errorCount; errorCount > 0 || r.violation != nil {
				t.Errorf("error_count=%d violation=%v", errorCount, r.violation)
			}
			for _, name := range []string{"get", "put"} {
				limit := time.Duration(maxRatio * float64(healthy.getPercentile(name, 99)))
				if p99, maximum := impaired.getPercentile(name, 99), onset.getPercentile(name, 100); p99 > limit || maximum > maxLatency {
					t.Errorf("operation=%s has p99=%v maximum=%v, expected at most %v and %v", name, p99, maximum, limit, maxLatency)
				}
			}
		})
	}
}

// stealProcessor pauses the node for 80% of the time from now on.
func (h *host) stealProcessor() {
	h.node.Pause()
	h.world.Schedule(h.world.DrawDuration(80*time.Millisecond), func() {
		h.node.Resume()
		h.world.Schedule(h.world.DrawDuration(20*time.Millisecond), h.stealProcessor)
	})
}

func TestGeneralSlowdownDemotesNobody(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*host){
		"cpu":  (*host).stealProcessor,
		"disk": func(h *host) { h.store.SetCommitDelay(100 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLoadedRun(t, ring.Cold)
			r.measurePhase(4 * time.Second)
			for _, h := range r.hosts {
				impair(h)
			}
			for range 80 {
				r.measurePhase(loadsignal.TickInterval)
				for _, h := range r.hosts {
					if statement := h.node.endpoint.Load.MakeStatement(uint32(h.device)); statement.NodeLevel+statement.DeviceLevel > 0 {
						t.Fatalf("node=%d has statement=%+v", h.id, statement)
					}
				}
			}
			if load := r.hosts[0].node.endpoint.Load; max(load.Delay(), load.DiskDelay(1)) < 10*time.Millisecond {
				t.Errorf("statement=%+v shows no slowdown", load.MakeStatement(1))
			}
		})
	}
}

// All nodes get slower, and only the coordinator of the listing shard saturates. It is a true outlier, and the shard follows its
// coordination. Without shedding, the median listing waits over 500 ms.
func TestSaturatedShardCoordinatorShedsWithoutErrors(t *testing.T) {
	t.Parallel()
	const saturatingEventCost, maxMedianLatency = 150 * time.Microsecond, 100 * time.Millisecond
	r := startLoadedRun(t, ring.Cold)
	countSheddingNodes := func() int {
		return len(slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return !h.node.endpoint.Load.IsShedding() }))
	}
	for _, h := range r.hosts {
		h.node.SetEventCost(saturatingEventCost)
	}
	profile, maxSheddingCount := r.measurePhase(0), 0
	for range 120 {
		r.world.RunFor(loadsignal.TickInterval)
		maxSheddingCount = max(maxSheddingCount, countSheddingNodes())
	}
	for _, h := range r.hosts {
		h.node.SetEventCost(healthyEventCost)
	}
	r.measurePhase(time.Second)
	if maxSheddingCount == 0 || maxSheddingCount > len(r.hosts)/4 || profile.errorCount > 0 || r.violation != nil ||
		profile.getPercentile("list", 50) > maxMedianLatency {
		t.Errorf("shedding_count=%d violation=%v, %v", maxSheddingCount, r.violation, profile)
	}
	for seconds := 0; countSheddingNodes() > 0; seconds++ {
		r.measurePhase(time.Second)
		if seconds == 45 {
			t.Fatalf("shedding_count=%d after the recovery", countSheddingNodes())
		}
	}
}

// The starved node still answers pings, so its partitions and its listing shard change their coordinator only at its own pace.
func TestOnsetAtStarvedCoordinatorIsShort(t *testing.T) {
	t.Parallel()
	const maxLatency = 2 * time.Second
	r := startLoadedRun(t, ring.Hot)
	r.faulty.node.SetEventCost(100 * healthyEventCost)
	onset := r.measurePhase(10 * time.Second)
	r.faulty.node.SetEventCost(healthyEventCost)
	r.measurePhase(20 * time.Second)
	t.Log(onset)
	longest := max(onset.getPercentile("put", 100), onset.getPercentile("list", 100))
	if r.violation != nil || longest > 30*time.Second {
		t.Errorf("violation=%v, %v", r.violation, onset)
	}
	testutil.ExpectFailure(t, "requests wait over 2 s for a coordinator that has just lost its processors", longest > maxLatency)
}
