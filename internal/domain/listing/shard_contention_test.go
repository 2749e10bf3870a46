package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// runContendedCluster cuts the first primary of the root shard from the others. runningCount primaries repeat request for 80 s.
func runContendedCluster(t *testing.T, runningCount, taskCount int, request func(c *objectCluster, id ring.NodeID)) *objectCluster {
	c := newObjectCluster(t, 1)
	c.putObject("first")
	c.checkIndex()
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	for _, stopped := range primaries[runningCount:] {
		c.Node(ring.NodeID(stopped)).Process.Pause()
		c.SetDown(ring.NodeID(stopped), true)
	}
	for index := range runningCount {
		id, isolated := ring.NodeID(primaries[index]), rpc.NodePeer(ring.NodeID(primaries[0]))
		c.Network.SetLinkCut(rpc.NodePeer(id), isolated, index > 0)
		c.Network.SetLinkCut(isolated, rpc.NodePeer(id), index > 0)
		for range taskCount {
			c.Node(id).Process.Go(func() {
				for {
					request(c, id)
				}
			})
		}
	}
	c.World.RunFor(80 * time.Second)
	return c
}

func TestCutLinkBetweenTheLastTwoPrimaries(t *testing.T) {
	t.Parallel()
	c := runContendedCluster(t, 2, 1, func(c *objectCluster, id ring.NodeID) {
		node := c.Node(id)
		_, _ = c.servers[node].client.GetUsage(testBucket)
		node.Process.Sleep(sched.Jitter(node.Process, 500*time.Millisecond))
	})
	var ballotCount uint64
	for _, node := range c.Nodes {
		ballotCount += node.Server.Statistics().BallotCount
	}
	if ballotCount > 60 {
		t.Errorf("ballot_count=%d, expected at most 60", ballotCount)
	}
}

func TestContendingPrimariesServeTheirRequests(t *testing.T) {
	t.Parallel()
	for _, runningCount := range []int{2, 3} {
		writeCount := 0
		runContendedCluster(t, runningCount, 2, func(c *objectCluster, id ring.NodeID) {
			node, name := c.Node(id), fmt.Sprint(writeCount)
			writeCount++
			objects := object.NewService(node.Environment, node.Records, node.Blobs)
			_, err := objects.Put(object.PutInput{Target: makeTarget(name), Payload: makePayload()})
			if err == nil {
				var page ObjectPage
				page, err = c.servers[node].client.ListObjects(Query{Bucket: testBucket, Prefix: name, MaxKeys: 1})
				if err == nil && (len(page.Objects) == 0 || page.Objects[0].Name != name) {
					t.Errorf("name=%q is not listed", name)
				}
			}
			if err != nil {
				t.Errorf("running_count=%d node=%d name=%q: %v", runningCount, id, name, err)
			}
			node.Process.Sleep(sched.Jitter(node.Process, 20*time.Millisecond))
		})
	}
}

func TestContendingPrimariesWaitForSilentThirdPrimary(t *testing.T) {
	t.Parallel()
	hasClearedDownMark, timeoutCount := false, 0
	runContendedCluster(t, 2, 2, func(c *objectCluster, id ring.NodeID) {
		if !hasClearedDownMark {
			hasClearedDownMark = true
			c.SetDown(ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()[2]), false)
		}
		node := c.Node(id)
		sizes, err := listSizes(c.servers[node].client, MaxPageSize)
		if rpc.GetCode(err) == rpc.CodeUnavailable {
			timeoutCount++
		} else if err != nil || compareSizes(sizes, c.sizes) != nil {
			t.Errorf("sizes=%v error=%v, expected %v", sizes, err, c.sizes)
		}
		node.Process.Sleep(sched.Jitter(node.Process, 100*time.Millisecond))
	})
	if timeoutCount > 0 {
		t.Errorf("timeout_count=%d, expected 0", timeoutCount)
	}
}

func TestListingContinuesWithCutLinkBetweenPrimaries(t *testing.T) {
	t.Parallel()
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
