package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// newVersion3Cluster returns a cluster whose nodes have started before rpc.GateDurableShardMove.
func newVersion3Cluster(t *testing.T, seed uint64) *objectCluster {
	c := newObjectClusterWithCatalog(t, seed, catalogtest.Options{SpareNodeCount: 2, PartitionCount: testPartitionCount})
	c.publishClusterVersion(rpc.ClusterVersion3)
	for index := range c.Nodes {
		c.Kill(ring.NodeID(index + 1))
		c.Restart(ring.NodeID(index + 1))
	}
	if !c.WaitUntilActive(time.Minute) {
		t.Fatal("the nodes have not recovered")
	}
	return c
}

func (c *objectCluster) publishClusterVersion(active rpc.ClusterVersion) {
	m := catalogtest.Apply(c.Map(), catalog.Delta{})
	m.ClusterVersion = active
	c.Publisher.Publish(m)
	c.World.RunFor(c.Publisher.MaxDelay)
}

func TestMoveFromBeforeActivationHidesNoWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {
			c.putUncommitted()
			c.publishClusterVersion(rpc.ClusterVersion4)
		})
		c.checkIndex()
	})
}

func TestFlushCoversJointSessionFromBeforeActivation(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		c.startRootMove(ring.DeviceID(len(c.Nodes)))
		c.putUncommitted()
		c.publishClusterVersion(rpc.ClusterVersion4)
		c.finishRootMove(func() {})
		c.checkIndexAfterRollingRestart()
	})
}

func (c *objectCluster) electRootCoordinator() {
	runTask(c.t, c.daemon.Process, func() error {
		_, err := c.daemon.Records.FindCoordinator(c.rootPartition, c.client.makeDeadline(callTimeout))
		return err
	})
}

func TestHandoverReachesFormerPrimaryUnderSecondBallot(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		spare := ring.DeviceID(len(c.Nodes))
		c.replaceRootCoordinator(spare, c.putUncommitted)
		c.electRootCoordinator()
		c.resignDevice(spare)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryLongAfterMove(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.World.RunFor(3 * time.Minute)
		c.checkIndex()
	})
}

func TestHandoverReachesFormerPrimaryAfterTwoMoves(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)-1), func() {})
		c.checkIndex()
	})
}

func TestHandoverForgetsFormerPrimaryThatIsDown(t *testing.T) {
	c := newVersion3Cluster(t, 1)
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

// No reply names the former coordinator, so the second one must remember it from the joint placement.
func TestHandoverReachesFormerPrimaryThatOnlyCoordinatorRemembers(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newVersion3Cluster(t, seed)
		c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), c.putUncommitted)
		c.electRootCoordinator()
		for _, position := range []int{0, 2} {
			device := c.getRootPlacement().Current[position]
			c.Kill(ring.NodeID(device))
			c.Restart(ring.NodeID(device))
			c.World.RunFor(10 * time.Second)
			c.resignDevice(device)
		}
		c.checkIndex()
	})
}
