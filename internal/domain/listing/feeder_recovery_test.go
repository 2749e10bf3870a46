package listing

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// disconnectedRouter is the router of a node that reaches no other.
type disconnectedRouter struct{ register.Router }

func (disconnectedRouter) FindCoordinator(partition ring.PartitionID, _ time.Time) (catalog.Route, error) {
	return catalog.Route{}, rpc.Errorf(rpc.CodeUnreachable, "partition=%v has no reachable coordinator", partition)
}

// The hint of a failed write is the only use of its stream, so no reply of the shard follows the fault.
func TestWriteWaitsForShardLongAfterFailedHint(t *testing.T) {
	t.Parallel()
	c, key := newTestCluster(t, 1, 0), catalog.MakeObjectKey(testBucket, "key")
	_, _, node := c.locateKey(key)
	router := node.feeder.router
	node.feeder.router = disconnectedRouter{router}
	node.process.Go(func() { node.feeder.AnnounceProposal(key, version.Version{Sequence: 1}) })
	c.world.RunFor(maxClientDelay)
	node.feeder.router = router
	c.world.RunFor(2 * time.Minute)

	c.network.Intercept = delayFeedRequests
	runTask(t, c.gateway, func() error {
		c.writeSummary(key.Name(), makeObjectSummary(1))
		return checkIndex(c.client, c.sizes)
	})
}

func TestListingConvergesAfterCrashDuringMove(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		for index := range testPartitionCount {
			c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), ring.MakePartitionID(ring.Hot, index), 0, ring.DeviceID(len(c.Nodes))))
		}
		c.World.RunFor(time.Second)
		c.Network.Intercept = dropFeedRequests
		for index := range 32 {
			c.putObject(formatName(index))
		}
		for _, step := range []func(ring.NodeID){c.Kill, c.Restart} {
			for index := range c.Nodes {
				step(ring.NodeID(index + 1))
			}
		}
		c.Network.Intercept = nil
		c.World.RunFor(time.Minute)
		c.checkIndex()
	})
}

// crashWithoutPredecessor kills holder with a proposal for name, and without the record before it, as below cluster version 3.
func (c *objectCluster) crashWithoutPredecessor(holder *registertest.Node, name string) {
	var image *memstore.Snapshot
	c.World.Schedule(150*time.Millisecond, func() {
		var batch storage.Batch
		iterator := testutil.MustSucceed(holder.Store.NewIterator([]byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}))
		for isValid := iterator.SeekGE([]byte{storage.PrefixPredecessor}); isValid; isValid = iterator.Next() {
			batch.Delete(bytes.Clone(iterator.Key()))
		}
		testutil.RequireNoError(c.t, errors.Join(iterator.Close(), holder.Store.Commit(&batch, func(error) {})))
	})
	c.World.Schedule(200*time.Millisecond, func() { image = holder.Store.Snapshot() })
	c.putOnOneVoter(holder, name)
	c.Kill(holder.ID)
	holder.Store = memstore.Open(c.daemon.Process, image, memstore.Options{})
}

func TestUndecidedKeyDoesNotBlockFeedOfItsPartition(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		undecided, primaries := c.findNameInRootPartition("undecided"), catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
		c.putObject(undecided)
		c.putObject(c.findNameInRootPartition("listed"))
		c.World.RunFor(hintLifetime)
		isShardSilent := true
		for _, feeder := range c.feeders {
			feeder.Transport = silentShardTransport{feeder.Transport, &isShardSilent}
		}
		c.crashWithoutPredecessor(c.Node(ring.NodeID(primaries[0])), undecided)
		c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), testBucket, func(*catalog.Bucket) {}))
		c.World.RunFor(time.Second)
		c.RunBarrier(0, time.Minute)
		c.readSize(c.findNameInRootPartition("listed"))
		c.putObject(c.findNameInRootPartition("unlisted"))
		for _, device := range primaries[1:] {
			c.Node(ring.NodeID(device)).Process.Pause()
			c.SetDown(ring.NodeID(device), true)
		}
		c.Network.Intercept = nil
		c.Network.Heal()
		isShardSilent = false
		c.Restart(ring.NodeID(primaries[0]))
		c.World.RunFor(10 * time.Second)
		c.electRootCoordinator()
		c.World.RunFor(time.Minute)
		runTask(t, c.daemon.Process, func() error {
			keys := []catalog.Key{catalog.MakeObjectKey(testBucket, undecided)}
			entries, err := c.daemon.Records.ReadBatch(c.rootPartition, keys, register.ReadOptions{WithUndecided: true})
			if err == nil && !entries[0].IsUndecided {
				t.Errorf("name=%q is decided, expected it to wait for a silent voter", undecided)
			}
			return err
		})
		c.checkIndex()
		restartedFeeder := c.feeders[len(c.feeders)-1]
		if restartedFeeder.Backlog() == 0 {
			t.Errorf("the Feeder has dropped the change of name=%q", undecided)
		}

		for _, device := range primaries[1:] {
			c.Node(ring.NodeID(device)).Process.Resume()
			c.SetDown(ring.NodeID(device), false)
		}
		c.World.RunFor(time.Minute)
		c.sizes[undecided] = c.readSize(undecided)
		c.checkIndex()
		if restartedFeeder.Backlog() > 0 {
			t.Errorf("the Feeder has a backlog after the decision of name=%q", undecided)
		}
	})
}

// silentShardTransport fails all feed requests while isSilent is set.
type silentShardTransport struct {
	rpc.Transport
	isSilent *bool
}

func (t silentShardTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if *t.isSilent && method == &feedMethod.Descriptor {
		done(nil, rpc.Errorf(rpc.CodeNoReply, "injected loss of %s", method.Name))
		return
	}
	t.Transport.Send(peer, method, request, deadline, done)
}

func TestIndexOnRecentImageWhileOtherHoldersAreDown(t *testing.T) {
	t.Parallel()
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	// The reverted device does not hold the record of the object.
	key := catalog.MakeObjectKey(testBucket, "n")
	for slices.Contains(testutil.MustSucceed(c.Map().Locate(key)).Voters(), primaries[0]) {
		key = catalog.MakeObjectKey(testBucket, key.Name()+"n")
	}
	c.putObject("first")
	c.checkIndex()
	image := c.Node(ring.NodeID(primaries[0])).Store.Snapshot()
	c.putObject(key.Name())
	c.checkIndex()
	runTask(t, c.daemon.Process, func() error { return c.daemon.TakeCheckpoint(testutil.MustSucceed(c.Map().Locate(key)).Partition) })
	for _, device := range primaries[1:] {
		c.Kill(ring.NodeID(device))
		c.SetDown(ring.NodeID(device), true)
	}
	c.RestartUnclean(ring.NodeID(primaries[0]), image)
	if c.WaitUntilActive(time.Minute) {
		t.Fatal("the image has recovered without the other holders")
	}
	for _, device := range primaries[1:] {
		c.RestartUnclean(ring.NodeID(device), c.Node(ring.NodeID(device)).Store.Snapshot())
	}
	c.World.RunFor(time.Minute)
	c.checkIndex()
	runTask(t, c.gateway.Process, func() error {
		_, err := c.objects.Head(object.GetInput{Target: makeTarget(key.Name())})
		return err
	})
}
