package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestChangeOfCoordinatorHidesNoWrite(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, []int{0, 16}[seed%2])
		c.runTask(func() error {
			for index := range 300 {
				c.writeSummary(drawWrite(c.gateway.Uint64(), int64(index+1)))
				for _, partition := range c.partitions {
					if c.world.DrawBool(0.5) {
						placement, _ := c.publisher.Latest().FindPlacement(partition.id)
						partition.electDevice(placement.Primaries()[c.world.Random.IntN(ring.Hot.QuorumSize())])
					}
				}
				if err := checkIndex(c.client, c.sizes); err != nil {
					return fmt.Errorf("after write %d: %w", index, err)
				}
			}
			return nil
		})
	})
}

func TestPageWaitsOnlyForCommitOfItsOwnNames(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(10)
	c.checkIndex()
	c.writeDelay = time.Second
	c.runTask(func() error {
		c.writeSummary("uncommitted", makeObjectSummary(1))
		for _, prefix := range []string{"key", "uncommitted"} {
			start := c.world.Now()
			if err := c.checkPages(Query{Bucket: testBucket, Prefix: prefix, MaxKeys: MaxPageSize}); err != nil {
				return err
			}
			if elapsed := c.world.Now().Sub(start); (elapsed >= c.writeDelay) != (prefix == "uncommitted") {
				return fmt.Errorf("prefix=%q: simulated elapsed=%v with write_delay=%v", prefix, elapsed, c.writeDelay)
			}
		}
		return nil
	})
}

// putUncommitted leaves a write only in the memory of the root shard's session: no Feeder can send it again.
func (c *objectCluster) putUncommitted() {
	c.putObject("committed")
	c.checkIndex()
	c.World.RunFor(hintLifetime)
	c.putObject("uncommitted")
	c.Network.Intercept = dropFeedRequests
}

func (c *objectCluster) resignDevice(device ring.DeviceID) {
	node := c.Node(ring.NodeID(device))
	node.Process.Run(time.Minute, node.Server.Resign)
}

func TestHandoverWaitsForBrieflyUnreachableCoordinator(t *testing.T) {
	t.Parallel()
	for name, setUnreachable := range map[string]func(c *objectCluster, id ring.NodeID, isUnreachable bool){
		"refused connections": func(c *objectCluster, id ring.NodeID, isUnreachable bool) {
			var mux *rpc.Mux
			if !isUnreachable {
				mux = c.Node(id).Mux
			}
			c.Node(id).Environment.Transport.(*sim.Endpoint).Serve(mux)
		},
		"lost packets": func(c *objectCluster, id ring.NodeID, isUnreachable bool) {
			for index := range c.Nodes {
				c.Network.SetLinkCut(rpc.NodePeer(ring.NodeID(index+1)), rpc.NodePeer(id), isUnreachable)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newObjectCluster(t, 1)
			c.putUncommitted()
			former := catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0]
			c.resignDevice(former)
			setUnreachable(c, ring.NodeID(former), true)
			c.gateway.Process.Go(func() {
				c.gateway.Process.Sleep(maxClientDelay - time.Second)
				setUnreachable(c, ring.NodeID(former), false)
			})
			c.checkIndex()
		})
	}
}

func TestDrainedServerNeedsNoHandover(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putUncommitted()
		id := ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0])
		c.Node(id).Process.Run(time.Minute, c.servers[c.Node(id)].Drain)
		c.Kill(id)
		c.checkIndex()
	})
}

// checkUsageWithin reads the usage without a preceding page, which would wait for the handover.
func (c *objectCluster) checkUsageWithin(timeout time.Duration) {
	c.t.Helper()
	runTask(c.t, c.daemon.Process, func() error {
		start := c.World.Now()
		usage, err := c.client.GetUsage(testBucket)
		if elapsed := c.World.Now().Sub(start); err == nil && (elapsed > timeout || usage.ObjectCount != int64(len(c.sizes))) {
			return fmt.Errorf("elapsed=%v object_count=%d, expected at most %v and exactly %d", elapsed, usage.ObjectCount, timeout, len(c.sizes))
		}
		return err
	})
}

func TestUsageDoesNotWaitForUnreachablePrimary(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*objectCluster, ring.NodeID){
		"killed": func(c *objectCluster, id ring.NodeID) { c.Kill(id) },
		"paused": func(c *objectCluster, id ring.NodeID) { c.Node(id).Process.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newObjectCluster(t, 1)
			c.putObject("key")
			c.checkIndex()
			injectFault(c, ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0]))
			c.checkUsageWithin(time.Second)
		})
	}
}

func TestUsageWaitsForHandoverOfReachablePrimary(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if _, isHandover := message.(*handoverRequest); isHandover {
			return time.Second, false
		}
		return dropFeedRequests(from, to, method, message)
	}
	c.resignDevice(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0])
	c.checkUsageWithin(maxClientDelay)
}

// stopDevice does what `device stop` and the next heartbeat do. The node keeps running.
func (c *objectCluster) stopDevice(device ring.DeviceID) {
	node, offline := c.Node(ring.NodeID(device)), *c.Map().FindDevice(device)
	node.Process.Run(time.Minute, func() { node.Server.RemoveDisk(device) })
	offline.IsOffline = true
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Devices: []*catalog.Device{&offline}}))
	c.World.RunFor(time.Second)
}

func TestHandoverReachesNodeOfStoppedDevice(t *testing.T) {
	t.Parallel()
	for _, overload := range []time.Duration{0, 2 * maxClientDelay} {
		c := newObjectCluster(t, 1)
		c.putUncommitted()
		stopped := c.getRootPlacement().Current[0]
		c.stopDevice(stopped)
		overloadEnd := c.World.Now().Add(overload)
		c.refuseRequests(func(peer rpc.Peer, method *rpc.Descriptor) bool {
			return method == &handoverMethod.Descriptor && peer == c.Map().DevicePeer(stopped) && c.World.Now().Before(overloadEnd)
		})
		c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			if method == &handoverMethod.Descriptor {
				return 100 * time.Millisecond, false
			}
			return dropFeedRequests(from, to, method, message)
		}
		c.checkIndex()
	}
}

func TestMoveFlushesNodeOfStoppedDevice(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	c.stopDevice(c.getRootPlacement().Current[0])
	c.replaceRootCoordinator(ring.DeviceID(len(c.Nodes)), func() {})
	c.checkIndex()
}

func TestDrainFlushesSessionOfEndedBallot(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putUncommitted()
		stopped := c.getRootPlacement().Current[0]
		c.stopDevice(stopped)
		node := c.Node(ring.NodeID(stopped))
		node.Process.Run(time.Minute, c.servers[node].Drain)
		c.Kill(node.ID)
		c.checkIndex()
	})
}
