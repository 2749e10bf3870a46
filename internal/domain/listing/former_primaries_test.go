package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// replaceRootCoordinator moves the first position of the root shard's partition to device, and returns the device that has left it.
func (c *objectCluster) replaceRootCoordinator(device ring.DeviceID, beforeCommit func()) ring.DeviceID {
	former := catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0]
	c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 0, device))
	c.World.RunFor(time.Second)
	runTask(c.t, c.Node(1).Process, func() error {
		return c.Node(1).Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), c.rootPartition))
	})
	beforeCommit()
	c.Publisher.Publish(catalogtest.CommitMove(c.Map(), c.rootPartition))
	c.World.RunFor(c.Publisher.MaxDelay)
	return former
}

func (c *objectCluster) electRootCoordinator() {
	runTask(c.t, c.daemon.Process, func() error {
		_, err := c.daemon.Records.FindCoordinator(c.rootPartition, c.client.makeDeadline(callTimeout))
		return err
	})
}

func TestHandoverReachesFormerPrimaryUnderSecondBallot(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		spare := ring.DeviceID(len(c.Nodes))
		c.replaceRootCoordinator(spare, c.putUncommitted)
		c.electRootCoordinator()
		c.resignDevice(spare)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryLongAfterMove(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.World.RunFor(3 * time.Minute)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryAfterTwoMoves(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectClusterWithCatalog(t, seed, catalogtest.Options{SpareNodeCount: 2, PartitionCount: testPartitionCount})
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)-1), func() {})
		c.checkIndex()
	})
}

func TestHandoverForgetsFormerPrimaryThatIsDown(t *testing.T) {
	c := newObjectCluster(t, 1)
	former := ring.NodeID(c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {}))
	// The first election after the move renews the retention of its former coordinator.
	c.electRootCoordinator()
	c.Kill(former)
	c.SetDown(former, true)
	c.World.RunFor(3 * time.Minute)
	for _, node := range c.Nodes {
		node.Source.IsDisconnected = true
	}
	start := c.World.Now()
	c.checkIndex()
	if elapsed := c.World.Now().Sub(start); elapsed >= maxClientDelay {
		t.Errorf("simulated elapsed=%v, expected no wait for node=%d", elapsed, former)
	}
}

func TestHandoverMissesFormerPrimaryAfterRollingRestart(t *testing.T) {
	c := newObjectCluster(t, 1)
	c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
	// Unlike silence, overload does not count as a failure.
	isOverloaded := true
	isRefused := func(_ rpc.Peer, method *rpc.Descriptor) bool { return isOverloaded && method == &feedMethod.Descriptor }
	refuseFeedRequests := func() {
		for _, feeder := range c.feeders {
			feeder.Transport = overloadedTransport{feeder.Transport, isRefused}
		}
	}
	c.Network.Intercept = nil
	refuseFeedRequests()
	for _, device := range catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries() {
		node := c.Node(ring.NodeID(device))
		node.Process.Run(time.Minute, c.servers[node].Drain)
		c.resignDevice(device)
		c.Kill(node.ID)
		c.Restart(node.ID)
		refuseFeedRequests()
		c.World.RunFor(10 * time.Second)
	}
	var sizes map[string]int64
	runTask(t, c.daemon.Process, func() (err error) {
		sizes, err = listSizes(c.client, MaxPageSize)
		return err
	})
	isOverloaded = false
	c.World.RunFor(time.Minute)
	c.checkIndex()
	testutil.ExpectFailure(t, "a page omits a write that only a former primary holds, after all current ones have restarted",
		len(sizes) == 1 && sizes["committed"] == 1)
}
