package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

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
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putUncommitted()
		id := ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0])
		c.Node(id).Process.Run(time.Minute, c.servers[c.Node(id)].Drain)
		c.Kill(id)
		c.checkIndex()
	})
}

func TestHandoverSurvivesBallotWithoutSessionAfterMove(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		spare := ring.DeviceID(len(c.Nodes))
		c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 0, spare))
		c.World.RunFor(time.Second)
		runTask(t, c.Node(1).Process, func() error {
			return c.Node(1).Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), c.rootPartition))
		})
		c.putUncommitted()
		c.Publisher.Publish(catalogtest.CommitMove(c.Map(), c.rootPartition))
		c.World.RunFor(c.Publisher.MaxDelay)
		runTask(t, c.daemon.Process, func() error {
			_, err := c.daemon.Records.FindCoordinator(c.rootPartition, c.client.makeDeadline(callTimeout))
			return err
		})
		c.resignDevice(spare)
		c.checkIndex()
	})
}
