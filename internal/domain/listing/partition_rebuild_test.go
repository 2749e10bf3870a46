package listing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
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
	c := newTestCluster(t, 1, 0)
	c.writeSequence(20)
	c.loseWrite(formatName(0), object.Summary{})
	c.rebuildIndex()
	c.checkIndex()
	c.writeConcurrently(1, func(int) { c.writeSummary(formatName(0), object.Summary{}) })
	c.checkIndex()
}

func TestFeederDoesNotDeliverLostWrite(t *testing.T) {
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
