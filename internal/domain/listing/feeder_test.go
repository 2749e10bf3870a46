package listing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

func (c *testCluster) locateRoot() (*modelPartition, testNode) {
	_, partition, node := c.locateKey(shardKey{testBucket, rootShard}.makeHeaderKey())
	return partition, node
}

// findRemoteName returns a name whose coordinator is not that of the root shard.
func (c *testCluster) findRemoteName() string {
	_, rootNode := c.locateRoot()
	for index := 0; ; index++ {
		if _, _, node := c.locateKey(catalog.MakeObjectKey(testBucket, formatName(index))); node != rootNode {
			return formatName(index)
		}
	}
}

func TestAcknowledgedWriteIsListedAtOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 8)
	c.runTask(func() error {
		for index := range 400 {
			summary := object.Summary{}
			if c.world.DrawBool(0.7) {
				summary = makeObjectSummary(int64(index + 1))
			}
			c.writeSummary(formatName(c.world.Random.IntN(150)), summary)
			if err := checkIndex(c.client, c.sizes); err != nil {
				return fmt.Errorf("after write %d: %w", index, err)
			}
		}
		return nil
	})
}

func TestWarmFeederReadsNoRecordAndBecomesIdle(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(200)
	c.readCount = 0
	c.writeSequence(2000)
	c.world.RunFor(time.Minute)
	eventCount := c.world.EventCount()
	c.world.RunFor(time.Hour)
	if idleEventCount := c.world.EventCount() - eventCount; c.readCount != 0 || c.sumBacklogs() != 0 || idleEventCount != 0 {
		t.Errorf("read_count=%d backlog=%d idle_event_count=%d, expected 0 each", c.readCount, c.sumBacklogs(), idleEventCount)
	}
}

// restartRoot gives the root shard a new session on the same device.
func (c *testCluster) restartRoot() {
	root, _ := c.locateRoot()
	root.electDevice(root.latest.Ballot.Device)
}

// dropTombstones writes enough tombstones for one compaction of an otherwise small root shard.
func (c *testCluster) dropTombstones() {
	c.writeConcurrently(minTombstoneCount, func(index int) { c.writeSummary(fmt.Sprint("deleted-", index), object.Summary{}) })
	c.world.RunFor(time.Second)
}

func TestDelayedUpdateDoesNotReviveDroppedDelete(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		delay     time.Duration
		afterDrop func(*testCluster)
	}{
		"session remembers the tombstone":     {droppedRetention / 2, func(*testCluster) {}},
		"session has forgotten the tombstone": {2 * droppedRetention, func(*testCluster) {}},
		"next session":                        {droppedRetention / 2, (*testCluster).restartRoot},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 0)
			name := c.findRemoteName()
			c.runTask(func() error {
				c.writeSummary(name, makeObjectSummary(1))
				c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
					c.network.Intercept = nil
					return testCase.delay, false
				}
				c.writeSummary(name, makeObjectSummary(2))
				c.writeSummary(name, object.Summary{})
				return nil
			})
			c.dropTombstones()
			if c.readHeader(rootShard).Compacted.MinObserved.IsZero() {
				t.Fatal("no tombstone was dropped")
			}
			testCase.afterDrop(c)
			c.world.RunFor(2 * time.Minute)
			c.checkIndex()
			c.writeSequence(50)
			c.checkIndex()
		})
	}
}

func TestRefusedUpdateIsReadAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(100)
	key := catalog.MakeObjectKey(testBucket, formatName(0))
	id, partition, node := c.locateKey(key)
	stale, _ := partition.records.Get(key)
	since := node.process.Now()
	c.writeConcurrently(1, func(int) { c.writeSummary(formatName(0), object.Summary{}) })
	c.dropTombstones()
	c.restartRoot()
	c.readCount = 0
	node.feeder.PublishRecord(id, register.Entry{Key: key, Record: stale}, since, nil)
	c.world.RunFor(5 * time.Second)
	c.checkIndex()
	if c.readCount != 1 {
		t.Errorf("read_count=%d, expected one read of the refused key", c.readCount)
	}
}

func TestCompactionsOfDeletesCauseNoRead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(100)
	c.readCount = 0
	for range 3 * maxDroppedSetCount {
		c.dropTombstones()
	}
	c.checkIndex()
	if c.readCount != 0 {
		t.Errorf("read_count=%d, expected 0", c.readCount)
	}
}

func delayFeedRequests(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
	if _, isFeed := message.(*feedRequest); isFeed {
		return feedTimeout * 3 / 4, false
	}
	return 0, false
}

func TestWriteWaitsForSlowShard(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(50)
	c.network.Intercept = delayFeedRequests
	c.runTask(func() error {
		c.writeSummary(c.findRemoteName(), makeObjectSummary(99))
		return checkIndex(c.client, c.sizes)
	})
}

func TestPausedShardDelaysOneWriteAndBlocksCheckpoints(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(50)
	name := c.findRemoteName()
	partition, _, source := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	_, rootNode := c.locateRoot()
	rootNode.process.Pause()
	c.runTask(func() error {
		first, second := c.writeSummary(name, makeObjectSummary(7)), c.writeSummary(name, makeObjectSummary(8))
		if first > maxClientDelay+2*timerInterval || second > 0 {
			return fmt.Errorf("virtual delays are %v and %v, expected at most %v and 0", first, second, maxClientDelay)
		}
		return nil
	})
	for _, expected := range []bool{false, true} {
		isFed := !expected
		source.process.Run(time.Hour, func() {
			isFed = isComplete(source.feeder.WaitUntilFed(partition, source.process.Now().Add(10*time.Second)))
		})
		if isFed != expected {
			t.Fatalf("WaitUntilFed() = %t, expected %t", isFed, expected)
		}
		rootNode.process.Resume()
	}
	c.checkIndex()
}

func TestBacklogThrottlesAndIsBounded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	key := catalog.MakeObjectKey(testBucket, "key")
	id, partition, node := c.locateKey(key)
	published := register.Entry{Key: key, Record: partition.storeState(key, encodeTestState(object.Summary{}))}
	var answers []bool
	for count := range maxChangeCount + 1 {
		if node.feeder.IsBacklogged() != (count >= backlogLimit) {
			t.Fatalf("IsBacklogged() = %t at backlog=%d", node.feeder.IsBacklogged(), count)
		}
		if node.feeder.HasDropped(id) {
			t.Fatalf("HasDropped() = true at backlog=%d", count)
		}
		node.feeder.PublishRecord(id, published, node.process.Now(), func(isOverloaded bool) { answers = append(answers, isOverloaded) })
	}
	if !slices.Equal(answers, []bool{true}) {
		t.Errorf("is_overloaded=%v, expected one answer with true for the dropped change", answers)
	}
	if node.feeder.Backlog() != maxChangeCount || !node.feeder.HasDropped(id) {
		t.Fatalf("backlog=%d has_dropped=%t, expected %d and true", node.feeder.Backlog(), node.feeder.HasDropped(id), maxChangeCount)
	}
	c.deleteBucket()
	isFed := true
	node.process.Run(time.Hour, func() { isFed = isComplete(node.feeder.WaitUntilFed(id, time.Time{})) })
	if isFed || node.feeder.Backlog() != 0 {
		t.Errorf("is_fed=%t backlog=%d after a dropped change, expected false and 0", isFed, node.feeder.Backlog())
	}
}

func (c *testCluster) deleteBucket() {
	c.publisher.Publish(catalogtest.UpdateBucket(c.publisher.Latest(), testBucket, func(bucket *catalog.Bucket) {
		bucket.State = catalog.BucketDeleted
	}))
}

func TestServerRefusesMalformedUpdates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	valid := table.MakeTombstone(version.Version{})
	for _, malformed := range []update{
		{Value: valid}, {Name: "\xff", Value: valid}, {Name: "a"}, {Name: "a", Value: append([]byte{table.FormatVersion + 1}, valid[1:]...)},
	} {
		c.runTask(func() error {
			_, err := callShard(c.client.caller, feedMethod, shardKey{testBucket, rootShard}, c.client.makeDeadline(callTimeout),
				func(_ *catalog.Map, address shardAddress) (*feedRequest, error) {
					return &feedRequest{Address: address, Updates: []update{malformed}}, nil
				})
			if rpc.GetCode(err) != rpc.CodeInvalid {
				t.Errorf("update=%+v: error=%v, expected CodeInvalid", malformed, err)
			}
			return nil
		})
	}
}

func TestRepeatedUpdatesCauseNoWriteOrRecount(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(3000)
	c.world.RunFor(2 * time.Second)
	id, partition, node := c.locateKey(catalog.MakeObjectKey(testBucket, formatName(0)))
	c.readCount, c.visitCount, c.indexWriteCount = 0, 0, 0
	node.feeder.PublishKeys(id, partition.records.Keys())
	c.world.RunFor(2 * time.Second)
	if c.readCount == 0 || c.visitCount+c.indexWriteCount+c.sumBacklogs() != 0 {
		t.Errorf("read_count=%d visit_count=%d index_write_count=%d backlog=%d, expected only reads", c.readCount,
			c.visitCount, c.indexWriteCount, c.sumBacklogs())
	}
}

func isComplete(isFed, hasDropped bool) bool { return isFed && !hasDropped }

func TestFullShardUsesReserveOnlyWithoutGrowth(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(1000)
	c.isFull = true
	for range 5 {
		c.writeSequence(1000)
	}
	c.dropTombstones()
	c.world.RunFor(5 * time.Second)
	if c.sumBacklogs() != 0 {
		t.Errorf("backlog=%d after overwrites and deletes, expected 0", c.sumBacklogs())
	}
	c.writeSequence(8000)
	c.world.RunFor(5 * time.Second)
	if c.sumBacklogs() == 0 {
		t.Error("backlog=0 after new names, expected that they wait for space")
	}
	c.checkIndex()
	c.isFull = false
	c.world.RunFor(5 * time.Second)
	if c.sumBacklogs() != 0 {
		t.Errorf("backlog=%d with free space, expected 0", c.sumBacklogs())
	}
}

func TestClosedFeederAcknowledgesNoUnlistedWrite(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.network.Intercept = dropFeedRequests
	key := catalog.MakeObjectKey(testBucket, name)
	id, partition, node := c.locateKey(key)
	c.runTask(func() error {
		for _, phase := range []string{"before Close", "after Close"} {
			published := register.Entry{Key: key, Record: partition.storeState(key, encodeTestState(makeObjectSummary(99)))}
			node.feeder.PublishRecord(id, published, node.process.Now(), func(isOverloaded bool) {
				t.Errorf("the write of phase=%q was answered with is_overloaded=%t, so its gateway does not retry it", phase, isOverloaded)
			})
			c.gateway.Sleep(time.Second)
			node.feeder.Close()
		}
		return nil
	})
	c.world.RunFor(time.Minute)
}
