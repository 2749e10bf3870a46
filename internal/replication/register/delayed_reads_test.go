package register_test

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

// The dropped requests stand for handlers that wait for a read. The commits of the disk still finish.
func TestCoordinatorYieldsIfOnlyReadsHang(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	write := c.beginWrite(firstKey)
	c.Node(1).Server.DelayReads(1, 0)
	c.dropRequests("register.update", 1)
	startedAt := c.World.Now()
	c.requireNoError(c.commitWrite(write, 1, nil))
	if latency, maxLatency := c.World.Now().Sub(startedAt), 1500*time.Millisecond; latency > maxLatency {
		t.Errorf("simulated_latency=%v, expected at most %v", latency, maxLatency)
	}
	c.requireCoordinator(2)
}

func TestAcceptsBehindHungReadAreBounded(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.World.RunFor(time.Second)
	c.Node(2).Server.DelayReads(2, 1000)
	sequence := c.Node(2).Store.Status().Sequence
	c.writeValue(firstKey, 1)
	c.World.RunFor(100 * time.Millisecond)
	if actual := c.Node(2).Store.Status().Sequence; actual != sequence {
		t.Errorf("sequence=%d, expected %d after a refused accept", actual, sequence)
	}
}

func TestChangedReplicasAreListedDuringHungRead(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.World.RunFor(100 * time.Millisecond)
	c.Restart(2)
	for _, server := range []*register.Server{c.Node(1).Server, c.Node(2).Server} {
		t.Cleanup(server.LockReplica(server.ListChangedReplicas()[0].Device, hotPartition))
		results := make(chan []register.ChangedReplica, 1)
		go func() { results <- server.ListChangedReplicas() }()
		testutil.WaitUntil(t, 20*time.Second, "ListChangedReplicas returns", func() bool { return len(results) > 0 })
		if changed := <-results; len(changed) != 1 || changed[0].Partition != hotPartition {
			t.Errorf("changed=%+v, expected partition=%v", changed, hotPartition)
		}
	}
}

func TestNodeRequestsAreAnsweredDuringHungRead(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	server, results := c.Node(1).Server, make(chan error, 1)
	server.DelayReads(1, 0)
	t.Cleanup(server.LockReplica(1, hotPartition))
	go func() { results <- server.ServeNodeRequests(firstKey.Bucket()) }()
	testutil.WaitUntil(t, 20*time.Second, "the handlers return", func() bool { return len(results) > 0 })
	c.requireNoError(<-results)
}

// A write that is refused at once never becomes overdue, so the refusal itself must cause the lookup.
func TestCoordinatorYieldsIfItRefusesItsOwnAccept(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	write := c.beginWrite(firstKey)
	c.Node(1).Server.DelayReads(1, 1000)
	c.requireNoError(c.commitWrite(write, 1, nil))
	c.requireCoordinator(2)
}
