package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
)

func TestClosedFeederAcknowledgesNoUnlistedWrite(t *testing.T) {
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
