package listing

import (
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

func TestShardEmptiedDuringChoiceOfTargetDoesNotSplit(t *testing.T) {
	const objectCount = 100
	c := newTestCluster(t, 1, 16)
	c.writeSequence(20)
	c.world.RunFor(5 * time.Second)
	second := c.readHeader(rootShard).Next
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method == &listShardsMethod.Descriptor
	}
	c.writeSequence(objectCount)
	c.world.RunFor(5 * time.Second)
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method != &listShardsMethod.Descriptor {
			return 0, false
		}
		c.network.Intercept = nil
		c.gateway.Go(func() {
			for index := objectCount - 1; formatName(index) > second.Name; index-- {
				c.writeSummary(formatName(index), object.Summary{})
			}
			// The last commit has only the lowest name of the shard, which becomes the candidate for the split.
			c.gateway.Sleep(2 * commitDelay)
			c.writeSummary(second.Name, object.Summary{})
		})
		return attemptTimeout - time.Second, false
	}
	createCount := c.network.RequestCounts[&createMethod.Descriptor]
	c.world.RunFor(time.Minute)
	if count := c.network.RequestCounts[&createMethod.Descriptor] - createCount; count != 0 || len(c.sizes) >= 20 {
		t.Errorf("create_count=%d object_count=%d, expected 0 and under 20", count, len(c.sizes))
	}
	c.checkIndex()
	c.writeSequence(objectCount)
	c.checkIndex()
}
