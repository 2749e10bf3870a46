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
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putObject("first")
		c.checkIndex()
		primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
		// One primary loses its links to one or both of the others.
		isolated, cutCount := rpc.NodePeer(ring.NodeID(primaries[seed%3])), 1+seed/6%2
		for offset := range cutCount + 1 {
			id := ring.NodeID(primaries[(seed+offset)%3])
			c.Network.SetLinkCut(rpc.NodePeer(id), isolated, offset > 0)
			c.Network.SetLinkCut(isolated, rpc.NodePeer(id), offset > 0)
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
		var ballotCount uint64
		for _, node := range c.Nodes {
			ballotCount += node.Server.Statistics().BallotCount
		}
		if cutCount == 1 && ballotCount > 60 {
			t.Errorf("ballot_count=%d, expected at most 60: the third primary must end the contention", ballotCount)
		}
	})
}
