package listing

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestListingContinuesWithCutLinkBetweenPrimaries(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putObject("first")
		c.checkIndex()
		primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
		ends := [2]ring.NodeID{ring.NodeID(primaries[seed%3]), ring.NodeID(primaries[(seed+1)%3])}
		for index, id := range ends {
			c.Network.SetLinkCut(rpc.NodePeer(id), rpc.NodePeer(ends[1-index]), true)
			// Each request of a node needs a coordinator that this node can reach.
			node := c.Node(id)
			node.Process.Go(func() {
				for {
					_, _ = c.servers[node].client.GetUsage(testBucket)
					node.Process.Sleep(sched.Jitter(node.Process, 500*time.Millisecond))
				}
			})
		}
		for index := range 40 {
			c.World.RunFor(2 * time.Second)
			c.putObject(formatName(index))
			c.checkIndex()
		}
	})
}
