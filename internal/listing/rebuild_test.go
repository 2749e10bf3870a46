package listing

import (
	"testing"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/rpc"
)

func TestRebuildRepairsIndex(t *testing.T) {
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
