package sim_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func recordTaskOrder(seed uint64) (order []int) {
	world := sim.NewWorld(seed)
	defer world.Close()
	process := world.NewProcess()
	process.Run(time.Second, func() {
		sched.ForEach(process, 20, 20, func(index int) {
			process.Sleep(time.Millisecond)
			order = append(order, index)
		})
	})
	return order
}

func TestSeedDeterminesSchedule(t *testing.T) {
	first := recordTaskOrder(1)
	if len(first) != 20 || !slices.Equal(first, recordTaskOrder(1)) {
		t.Errorf("seed 1 does not replay: order=%v", first)
	}
	if slices.Equal(first, recordTaskOrder(2)) {
		t.Errorf("seeds 1 and 2 have the same order=%v", first)
	}
}

func TestCallOutcomes(t *testing.T) {
	method := rpc.NewMethod[rpc.Empty, rpc.Empty](1, "test.empty", rpc.RoleNode)
	world := sim.NewWorld(1)
	defer world.Close()
	network, mux := sim.NewNetwork(world), rpc.NewMux()
	method.Handle(mux, func(rpc.Peer, *rpc.Empty) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
	client, server := world.NewProcess(), world.NewProcess()
	transport := network.NewEndpoint(client, rpc.NodePeer(1), nil)
	network.NewEndpoint(server, rpc.NodePeer(2), mux)
	steps := []struct {
		name     string
		inject   func()
		expected rpc.Code
	}{
		{"healthy", func() {}, 0},
		{"paused", server.Pause, rpc.CodeNoReply},
		{"resumed", server.Resume, 0},
		{"reply link cut", func() { network.SetLinkCut(rpc.NodePeer(2), rpc.NodePeer(1), true) }, rpc.CodeNoReply},
		{"killed", server.Kill, rpc.CodeUnreachable},
	}
	for _, step := range steps {
		step.inject()
		var err error
		client.Run(time.Minute, func() {
			_, err = method.Call(client, transport, rpc.NodePeer(2), &rpc.Empty{}, client.Now().Add(time.Second))
		})
		if isSuspected := transport.IsSuspected(rpc.NodePeer(2)); rpc.GetCode(err) != step.expected || isSuspected != (err != nil) {
			t.Errorf("%s: err=%v suspected=%v, expected code=%d", step.name, err, isSuspected, step.expected)
		}
	}
}

func TestClosedWorldUnwindsItsTasksAndPassesOnTheirCoroutines(t *testing.T) {
	const taskCount = 100
	var goroutineCounts []int
	for range 3 {
		world, unwoundCount := sim.NewWorld(1), 0
		process := world.NewProcess()
		for range taskCount {
			process.Go(func() {
				defer func() { unwoundCount++ }()
				defer process.Sleep(time.Hour)
				process.Sleep(time.Hour)
				t.Error("a task has continued after Close")
			})
		}
		world.RunFor(time.Second)
		world.Close()
		// These events must not resume coroutines that now belong to no World.
		world.RunFor(2 * time.Hour)
		if unwoundCount != taskCount {
			t.Errorf("unwound_count=%d, expected %d", unwoundCount, taskCount)
		}
		goroutineCounts = append(goroutineCounts, runtime.NumGoroutine())
	}
	if goroutineCounts[0] < taskCount || goroutineCounts[2] >= goroutineCounts[0]+taskCount {
		t.Errorf("goroutine_counts=%v, expected the same %d coroutines in each World", goroutineCounts, taskCount)
	}
}
