package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// partialRouter finds no coordinator for the partitions that hasQuorum rejects.
type partialRouter struct {
	register.Router
	hasQuorum func(ring.PartitionID) bool
}

func (r partialRouter) FindCoordinator(partition ring.PartitionID, deadline time.Time) (catalog.Route, error) {
	if !r.hasQuorum(partition) {
		return catalog.Route{}, rpc.Errorf(rpc.CodeUnavailable, "partition=%v has no quorum", partition)
	}
	return r.Router.FindCoordinator(partition, deadline)
}

func TestSplitAvoidsPartitionWithoutQuorum(t *testing.T) {
	const splitThreshold = 16
	c := newTestCluster(t, 1, splitThreshold)
	rootPartition, _, _ := c.locateKey(shardKey{testBucket, rootShard}.makeHeaderKey())
	// The first other partition that a Server calls is that of a target. It never has a quorum.
	var unavailable *ring.PartitionID
	for _, node := range c.nodes[1:] {
		node.server.router = partialRouter{node.server.router, func(partition ring.PartitionID) bool {
			if unavailable == nil && partition != rootPartition {
				unavailable = &partition
			}
			return unavailable == nil || partition != *unavailable
		}}
	}
	c.writeSequence(20 * splitThreshold)
	c.world.RunFor(time.Minute)
	if unavailable == nil {
		t.Fatal("no split has called another partition")
	}
	shardCount := 0
	for start := rootOnlyMap[0]; start.Name != endOfNames; start = c.readHeader(start.Shard).Next {
		shardCount++
		if target := c.readHeader(start.Shard).Target; target != (boundary{}) {
			t.Errorf("shard=%d still waits for target=%+v", start.Shard, target)
		}
	}
	if shardCount < 10 {
		t.Errorf("shard_count=%d, expected at least 10", shardCount)
	}
	c.checkIndex()
}
