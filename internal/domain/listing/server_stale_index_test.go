package listing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// rebuildPartition declares the current records of a model partition to be the result of a rebuild order.
func (c *testCluster) rebuildPartition(id ring.PartitionID) {
	c.publisher.Publish(catalogtest.OrderRebuild(c.publisher.Latest(), id))
	c.partitions[id.Index()].latest.Ballot.Epoch = c.publisher.Latest().Epoch
	c.world.RunFor(time.Second)
}

// loseWrite writes summary, and then rebuilds the partition of name with the previous record.
func (c *testCluster) loseWrite(name string, summary object.Summary) {
	key := catalog.MakeObjectKey(testBucket, name)
	id, partition, _ := c.locateKey(key)
	previous, exists := partition.records.Get(key)
	previousSize := c.sizes[name]
	c.writeConcurrently(1, func(int) { c.writeSummary(name, summary) })
	c.world.RunFor(time.Second)
	partition.records.Delete(key)
	delete(c.sizes, name)
	if exists {
		partition.records.Set(key, previous)
		c.sizes[name] = previousSize
	}
	c.rebuildPartition(id)
}

func TestRebuildListsRevivedObject(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(20)
	c.loseWrite(formatName(0), object.Summary{})
	c.rebuildIndex()
	c.checkIndex()
	c.writeConcurrently(1, func(int) { c.writeSummary(formatName(0), object.Summary{}) })
	c.checkIndex()
}

func TestFeederDoesNotDeliverLostWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(20)
	c.network.Intercept = dropFeedRequests
	c.loseWrite("lost", makeObjectSummary(1))
	_, _, node := c.locateKey(catalog.MakeObjectKey(testBucket, "lost"))
	// The Feeder repeats its request only after the index has been rebuilt.
	stream := node.feeder.streams[shardKey{testBucket, rootShard}]
	stream.attempt, stream.isBusy, stream.retryAt = nil, false, node.process.Now().Add(time.Minute)
	c.network.Intercept = nil
	c.rebuildIndex()
	if len(stream.queue) != 1 {
		t.Fatalf("queued_count=%d, expected the lost write", len(stream.queue))
	}
	c.world.RunFor(2 * time.Minute)
	c.checkIndex()
}

func TestListingIsExactAfterPartitionRebuild(t *testing.T) {
	t.Parallel()
	for name, loseRecords := range map[string]func(c *testCluster){
		"write":  func(c *testCluster) { c.loseWrite("lost", makeObjectSummary(1)) },
		"delete": func(c *testCluster) { c.loseWrite(slices.Min(slices.Collect(maps.Keys(c.sizes))), object.Summary{}) },
		"root shard": func(c *testCluster) {
			root := shardKey{testBucket, rootShard}.makeHeaderKey().Owner()
			id, _, _ := c.locateKey(root)
			c.deleteRecords(root)
			c.rebuildPartition(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 40)
			c.writeSequence(200)
			for range 2 {
				c.world.RunFor(5 * time.Second)
				loseRecords(c)
				c.checkIndex()
			}
		})
	}
}

func TestListingFailsWhileIndexIsStaleAfterPartitionRebuild(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(20)
	c.loseWrite("lost", makeObjectSummary(1))
	c.readErr = rpc.Errorf(rpc.CodeUnavailable, "injected failure")
	c.runTask(func() error {
		if _, err := listSizes(c.client, MaxPageSize); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("error=%v, expected CodeUnavailable", err)
		}
		return nil
	})
	c.readErr = nil
	c.checkIndex()
	if epoch := findStaleEpoch(c.publisher.Latest(), testBucket); epoch == 0 {
		t.Error("stale_epoch=0 for a bucket from before the order")
	}
	if epoch := findStaleEpoch(catalogtest.AddBucket(c.publisher.Latest(), 1, "later", ring.Hot)); epoch != 0 {
		t.Errorf("stale_epoch=%d for a bucket from after the order, expected 0", epoch)
	}
}

func TestUsageConvergesAfterPartitionRebuild(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(20)
	c.loseWrite("lost", makeObjectSummary(1))
	c.runTask(func() error {
		testutil.MustSucceed(c.client.GetUsage(testBucket))
		c.gateway.Sleep(callTimeout)
		usage, err := c.client.GetUsage(testBucket)
		if usage.ObjectCount != 20 {
			t.Errorf("object_count=%d, expected 20", usage.ObjectCount)
		}
		return err
	})
}

// makeLostUpdate returns an update for session whose record does not exist, and the partition of that record.
func (c *testCluster) makeLostUpdate(session *shard) (update, ring.PartitionID) {
	id, partition, _ := c.locateKey(catalog.MakeObjectKey(testBucket, "lost"))
	return update{Name: "lost", Value: table.MakeEntry(partition.latest.Next(), makeObjectSummary(1)), Observed: session.observeVersion()}, id
}

func TestSessionFromBeforeIndexRebuildAddsNoLostWrite(t *testing.T) {
	t.Parallel()
	for name, nextIndex := range map[string]int{"same node": 0, "handover": 2} {
		t.Run(name, func(t *testing.T) {
			c, _ := newWarmCluster(t)
			session := c.findRootSession()
			_, root, _ := c.locateKey(session.key.makeHeaderKey())
			primaries := catalogtest.GetPlacement(c.publisher.Latest(), root.id).Primaries()
			lost, id := c.makeLostUpdate(session)
			if id == root.id {
				t.Fatalf("partition=%v holds both the record and the root shard", id)
			}
			session.acceptUpdates(feedCall{&feedRequest{Updates: []update{lost}}, func(*feedReply, error) {}})
			root.electDevice(primaries[1])
			c.network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
				_, isHandover := message.(*handoverRequest)
				return 0, isHandover && to == rpc.NodePeer(ring.NodeID(primaries[0]))
			}
			c.rebuildPartition(id)
			c.rebuildIndex()
			c.checkIndex()
			if count := len(session.feed.unapplied); count != 1 {
				t.Fatalf("unapplied_count=%d, expected the lost write", count)
			}

			c.network.Intercept = nil
			root.electDevice(primaries[nextIndex])
			c.checkIndex()
		})
	}
}

func TestFeedRequestFromBeforeIndexRebuildAddsNoLostWrite(t *testing.T) {
	t.Parallel()
	c, _ := newWarmCluster(t)
	// This stores the header of the root, so that the next rebuild has no other reason to write to its partition first.
	c.rebuildIndex()
	lost, id := c.makeLostUpdate(c.findRootSession())
	c.rebuildPartition(id)
	c.checkIndex()
	c.findRootSession().acceptUpdates(feedCall{&feedRequest{Updates: []update{lost}}, func(*feedReply, error) {}})
	c.checkIndex()
}

func TestShardRepairKeepsAcknowledgedUpdates(t *testing.T) {
	t.Parallel()
	c, _ := newWarmCluster(t)
	c.writeConcurrently(1, func(int) {
		c.writeSummary("uncommitted", makeObjectSummary(1))
		c.writeSummary(formatName(0), object.Summary{})
		c.network.Intercept = dropFeedRequests
	})
	if count := len(c.findRootSession().log.uncommitted); count != 2 {
		t.Fatalf("uncommitted_count=%d, expected 2", count)
	}
	c.runTask(rebuild{Client: c.client, bucket: testBucket}.restoreShards)
	c.checkIndex()
}
