package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) requireCoordinator(expected ring.DeviceID) {
	c.t.Helper()
	c.writeValue(firstKey, 9)
	if actual := c.beginWrite(firstKey).Origin.UploadStartVersion.Ballot.Device; actual != expected {
		c.t.Fatalf("device=%d coordinates, expected %d", actual, expected)
	}
}

func TestCoordinatorYieldsOnlyWhileItsDiskIsHung(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	store := c.Node(1).Store
	store.SetCommitDelay(400 * time.Millisecond)
	for range 20 {
		c.requireCoordinator(1)
		c.World.RunFor(100 * time.Millisecond)
	}
	store.SetCommitDelay(20 * time.Second)
	c.World.RunFor(time.Second)
	c.writeValue(firstKey, 1)
	c.World.RunFor(2 * time.Second)
	c.requireCoordinator(2)

	store.SetCommitDelay(0)
	c.World.RunFor(time.Minute)
	c.requireNoError(c.takeCheckpoint())
	c.requireCoordinator(1)
}

func TestPartitionIsNotHandedBackToSlowDisk(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	store := c.Node(1).Store
	for _, step := range []struct {
		commitDelay time.Duration
		expected    ring.DeviceID
	}{{commitDelay: 2 * time.Second, expected: 2}, {commitDelay: 200 * time.Millisecond, expected: 2}, {expected: 1}} {
		store.SetCommitDelay(step.commitDelay)
		for range 30 {
			c.writeValue(firstKey, 1)
			c.World.RunFor(time.Second)
		}
		c.World.RunFor(5 * time.Second)
		c.requireNoError(c.takeCheckpoint())
		c.requireCoordinator(step.expected)
	}
}

// The dropped requests stand for handlers that wait for a read from the hung disk, and so never propose.
func TestCoordinatorWithHungReadsYields(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.Node(1).Store.SetCommitDelay(time.Hour)
	c.dropRequests("register.update", 1)
	startedAt := c.World.Now()
	c.writeValue(firstKey, 1)
	if latency, maxLatency := c.World.Now().Sub(startedAt), 1500*time.Millisecond; latency > maxLatency {
		t.Errorf("simulated_latency=%v, expected at most %v", latency, maxLatency)
	}
	c.requireCoordinator(2)
}

func TestOverdueWriteDeposesNoCoordinatorWithWorkingDisk(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.update" {
			return 5 * time.Second, false
		}
		return 0, false
	}
	c.writeValue(firstKey, 1)
	if ballotCount := c.Node(1).Server.Statistics().BallotCount + c.Node(2).Server.Statistics().BallotCount; ballotCount != 1 {
		t.Errorf("ballot_count=%d, expected 1", ballotCount)
	}
}

// Node 2 has sent nothing to the paused coordinator, so it would need a suspicion delay of its own.
func TestTakeoverNeedsOnlyTheSuspicionOfTheCaller(t *testing.T) {
	t.Parallel()
	const maxLatency = 250 * time.Millisecond
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.Node(1).Process.Pause()
	startedAt := c.World.Now()
	c.requireNoError(c.runTask(c.daemon, func() error {
		_, err := c.daemon.Records.FindCoordinator(hotPartition, startedAt.Add(time.Minute))
		return err
	}))
	if latency := c.World.Now().Sub(startedAt); latency > maxLatency {
		t.Errorf("simulated_latency=%v, expected at most %v", latency, maxLatency)
	}
}

// The dropped requests stand for handlers that wait for a read. The commits of the disk still finish.
func TestCoordinatorYieldsIfOnlyReadsHang(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	write := c.beginWrite(firstKey)
	c.Node(1).Server.DelayReads(1, 1000)
	c.requireNoError(c.commitWrite(write, 1, nil))
	c.requireCoordinator(2)
}
