package listing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestDrainCommitsEverySession(t *testing.T) {
	t.Parallel()
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{PartitionCount: 1})
	var buckets []*catalog.Bucket
	for index := range 12 * maxFanOut {
		bucket := *c.Map().FindBucket(testBucket)
		bucket.ID, bucket.Name = catalog.BucketID(1000+index), formatName(index)
		buckets = append(buckets, &bucket)
	}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Buckets: buckets}))
	c.World.RunFor(time.Second)
	putObjects := func(name string) {
		runTask(t, c.gateway.Process, func() error {
			return sched.TryEach(c.gateway.Process, len(buckets), len(buckets), func(index int) error {
				target := makeTarget(name)
				target.Bucket = buckets[index].ID
				_, err := c.objects.Put(object.PutInput{Target: target, Payload: makePayload()})
				return err
			})
		})
	}
	putObjects("committed")
	c.World.RunFor(hintLifetime)
	putObjects("hinted")
	// The drain takes several times drainTimeout.
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		_, isFeed := dropFeedRequests(from, to, method, message)
		return 100 * time.Millisecond, isFeed
	}
	node := c.Node(ring.NodeID(c.getRootPlacement().Current[0]))
	node.Process.Run(time.Minute, c.servers[node].Drain)
	c.Kill(node.ID)
	c.Network.Intercept = dropFeedRequests
	for _, bucket := range buckets {
		runTask(t, c.daemon.Process, func() error {
			page, err := c.client.ListObjects(Query{Bucket: bucket.ID, MaxKeys: MaxPageSize})
			if err == nil && len(page.Objects) != 2 {
				return fmt.Errorf("bucket_id=%d lists object_count=%d, expected 2", bucket.ID, len(page.Objects))
			}
			return err
		})
	}
}

// The stopping node cannot commit, for example because its disk is slow, but the next coordinator can.
func TestStopFlushesSessionsThatDrainCouldNotCommit(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	node := c.Node(ring.NodeID(c.getRootPlacement().Current[0]))
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		_, isFeed := dropFeedRequests(from, to, method, message)
		return 0, isFeed || from == rpc.NodePeer(node.ID) && strings.HasPrefix(method.Name, "register.")
	}
	node.Process.Run(time.Minute, func() {
		c.servers[node].Drain()
		node.Server.Resign()
		c.Network.Intercept = dropFeedRequests
		c.servers[node].FinishDrain()
	})
	c.Kill(node.ID)
	c.checkIndex()
}

func TestStoppingFeederAcknowledgesNoUnlistedWrite(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putObject("listed")
	for _, feeder := range c.feeders {
		feeder.BeginStop()
	}
	c.putObject("listed while stopping")
	c.Network.Intercept = dropFeedRequests
	runTask(t, c.gateway.Process, func() error {
		for _, name := range []string{"waits for the timeout", "follows the timeout"} {
			_, err := c.objects.Put(object.PutInput{Target: makeTarget(name), Payload: makePayload()})
			if object.GetCode(err) != object.CodeServiceUnavailable {
				t.Errorf("name=%q error=%v, expected ServiceUnavailable", name, err)
			}
		}
		return nil
	})
}

func TestWriteThatOnlyHandoffsHoldIsListedWhileItsPrimariesAreDown(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putObject("first")
		// No other request makes the partition of name elect a coordinator.
		var name string
		var primaries ring.List
		for index := 0; name == ""; index++ {
			placement := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, formatName(index))))
			if first := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, "first"))); placement.Partition != c.rootPartition &&
				placement.Partition != first.Partition {
				name, primaries = formatName(index), placement.Primaries()
			}
		}
		c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
			_, isFeed := dropFeedRequests(from, to, method, message)
			return 0, isFeed || to == c.Map().DevicePeer(primaries[2])
		}
		c.putObject(name)
		c.Kill(ring.NodeID(primaries[0]))
		c.Kill(ring.NodeID(primaries[1]))
		c.Network.Intercept = nil
		c.World.RunFor(time.Minute)
		c.checkIndex()
	})
}

// newClusterWithUncommittedStop stops the node of a shard with an uncommitted write after all other nodes. The Feeders stay silent.
func newClusterWithUncommittedStop(t *testing.T, seed uint64) (c *objectCluster, last ring.NodeID) {
	c = newObjectCluster(t, seed)
	c.putUncommitted()
	node := c.Node(ring.NodeID(c.getRootPlacement().Current[0]))
	for _, other := range c.Nodes {
		if other != node {
			c.Kill(other.ID)
		}
	}
	node.Process.Run(time.Minute, func() {
		c.servers[node].Drain()
		node.Server.Resign()
		c.servers[node].FinishDrain()
	})
	c.Kill(node.ID)
	return c, node.ID
}

func TestShardThatStopsAfterItsVotersListsItsLastWrite(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c, last := newClusterWithUncommittedStop(t, seed)
		for _, node := range c.Nodes {
			if node.ID != last || seed%2 == 0 {
				c.Restart(node.ID)
			}
		}
		c.SetDown(last, seed%2 != 0)
		c.World.RunFor(30 * time.Second)
		runTask(t, c.daemon.Process, func() error {
			if sizes, err := listSizes(c.client, MaxPageSize); err == nil {
				t.Errorf("sizes=%v, expected an error while the Feeders are silent", sizes)
			}
			return nil
		})
		c.World.Schedule(time.Second, func() { c.Network.Intercept = nil })
		c.requireListedNames("committed", "uncommitted")
	})
}

func (c *objectCluster) requireListedNames(expected ...string) {
	runTask(c.t, c.daemon.Process, func() error {
		sizes, err := listSizes(c.client, MaxPageSize)
		if names := slices.Sorted(maps.Keys(sizes)); err == nil && !slices.Equal(names, expected) {
			return fmt.Errorf("names=%q, expected %q", names, expected)
		}
		return err
	})
}

func TestFeedThatStaysBlockedDelaysPagesOnlyUntilConvergenceIsDue(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithUncommittedStop(t, 1)
	for _, node := range c.Nodes {
		c.Restart(node.ID)
	}
	c.World.RunFor(55 * time.Second)
	c.requireListedNames("committed")
}

func TestRollingRestartDelaysNoPage(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	for _, device := range c.getRootPlacement().Voters()[1:] {
		c.Restart(ring.NodeID(device))
		c.World.RunFor(5 * time.Second)
	}
	c.requireListedNames("committed", "uncommitted")
}
