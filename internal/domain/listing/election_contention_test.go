package listing

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestCutLinkBetweenTheLastTwoPrimaries(t *testing.T) {
	c := newObjectCluster(t, 1)
	c.putObject("first")
	c.checkIndex()
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	c.Node(ring.NodeID(primaries[2])).Process.Pause()
	c.SetDown(ring.NodeID(primaries[2]), true)
	for index := range 2 {
		id := ring.NodeID(primaries[index])
		c.Network.SetLinkCut(rpc.NodePeer(id), rpc.NodePeer(ring.NodeID(primaries[1-index])), true)
		node := c.Node(id)
		node.Process.Go(func() {
			for {
				_, _ = c.servers[node].client.GetUsage(testBucket)
				node.Process.Sleep(sched.Jitter(node.Process, 500*time.Millisecond))
			}
		})
	}
	c.World.RunFor(80 * time.Second)
	var ballotCount uint64
	for _, node := range c.Nodes {
		ballotCount += node.Server.Statistics().BallotCount
	}
	t.Logf("ballot_count=%d", ballotCount)
	testutil.ExpectFailure(t, "two primaries depose each other at every request", ballotCount > 60)
}
