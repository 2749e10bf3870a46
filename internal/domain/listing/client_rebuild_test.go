package listing

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

func TestRebuildRepairsIndex(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 50)
	for count := 100; count <= 300; count += 100 {
		c.writeSequence(count)
		c.world.RunFor(5 * time.Second)
	}
	c.checkIndex()
	revertedKey := catalog.MakeObjectKey(testBucket, formatName(1))
	_, revertedPartition, _ := c.locateKey(revertedKey)
	older, _ := revertedPartition.records.Get(revertedKey)
	c.writeConcurrently(1, func(int) { c.writeSummary(formatName(1), makeObjectSummary(99)) })
	c.world.RunFor(5 * time.Second)
	revertedPartition.records.Set(revertedKey, older)
	c.sizes[formatName(1)] = 2

	// One shard and the record of one object are lost.
	lostShard := shardKey{testBucket, c.client.getShardMap(testBucket)[1].Shard}.makeHeaderKey().Owner()
	delete(c.sizes, formatName(0))
	for _, partition := range c.partitions {
		for _, key := range partition.records.Keys() {
			if key.Owner() == lostShard || key == catalog.MakeObjectKey(testBucket, formatName(0)) {
				partition.records.Delete(key)
			}
		}
		partition.electDevice(partition.latest.Ballot.Device)
	}
	c.runTask(func() error {
		if err := checkIndex(c.client, c.sizes); rpc.GetCode(err) != rpc.CodeCorrupt {
			t.Errorf("listing of a lost shard: error=%v, expected CodeCorrupt", err)
		}
		access := modelAccess{cluster: c, process: c.gateway}
		return rebuild{c.client, testBucket, newTestFeeder(c.client.Environment, access, access)}.runSteps()
	})
	c.checkIndex()
}

func (c *testCluster) rebuildIndex() {
	c.t.Helper()
	c.runTask(func() error {
		access := modelAccess{cluster: c, process: c.gateway}
		return rebuild{NewClient(c.client.Environment, access, nil), testBucket, newTestFeeder(c.client.Environment, access, access)}.runSteps()
	})
}

// deleteRecords deletes the index records that start with prefix, and starts a new ballot in their partition.
func (c *testCluster) deleteRecords(prefix catalog.Key) {
	_, partition, _ := c.locateKey(prefix)
	for _, key := range partition.records.Keys() {
		if strings.HasPrefix(string(key), string(prefix)) {
			partition.records.Delete(key)
		}
	}
	partition.electDevice(partition.latest.Ballot.Device)
}

func TestRebuildAfterLossOfRootNeedsNoRestart(t *testing.T) {
	t.Parallel()
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 40)
		c.writeSequence(400)
		c.world.RunFor(5 * time.Second)
		c.checkIndex()
		c.deleteRecords(shardKey{testBucket, rootShard}.makeHeaderKey().Owner())
		// One Feeder has no cached boundaries, and makes the empty root split again.
		c.restartNode(1)
		c.writeSequence(500)
		c.rebuildIndex()
		c.checkIndex()
		c.writeConcurrently(600, func(index int) { c.writeSummary(formatName(index), makeObjectSummary(7)) })
		c.checkIndex()
		c.client = NewClient(c.client.Environment, c.client.router, nil)
		c.checkIndex()
		c.world.RunFor(5 * time.Second)
		if c.countOrphanedRecords()+c.sumBacklogs() != 0 {
			t.Errorf("orphaned_count=%d backlog=%d, expected 0 each", c.countOrphanedRecords(), c.sumBacklogs())
		}
	})
}

func TestRebuildRepairsLostBlocksAndDirectory(t *testing.T) {
	t.Parallel()
	for _, tag := range []string{blockTag, directoryTag} {
		c := newTestCluster(t, 1, 400)
		c.writeSequence(300)
		c.world.RunFor(5 * time.Second)
		c.deleteRecords(shardKey{testBucket, rootShard}.makeKey(tag, ""))
		c.runTask(func() error {
			if err := checkIndex(c.client, c.sizes); rpc.GetCode(err) != rpc.CodeCorrupt {
				t.Errorf("tag=%q: error=%v, expected CodeCorrupt", tag, err)
			}
			return nil
		})
		c.rebuildIndex()
		c.checkIndex()
	}
}
