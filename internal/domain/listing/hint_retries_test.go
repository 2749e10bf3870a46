package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// writeWithoutEntry answers a write by its hint. Its entry and the reads of its record then fail.
func (c *testCluster) writeWithoutEntry(name string, size int64) {
	c.writeConcurrently(1, func(int) {
		c.writeAnnounced(name, size, testAcceptDelay)
		c.readErr = rpc.Errorf(rpc.CodeOverloaded, "injected overload")
		c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method == &feedMethod.Descriptor
		}
	})
}

func TestHintOutlastsOverloadedReads(t *testing.T) {
	for _, duration := range []time.Duration{hintLifetime / 2, 2 * hintLifetime} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		c.world.RunFor(duration)
		c.readErr = nil
		c.world.RunFor(hintLifetime)
		c.runTask(func() error { return c.checkListed("", name, 99) })
	}
}

func TestUnreadableHintStopsBlockingPages(t *testing.T) {
	for _, isNodeDown := range []bool{true, false} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		if _, partition, _ := c.locateKey(catalog.MakeObjectKey(testBucket, name)); isNodeDown {
			c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), ring.NodeID(partition.latest.Ballot.Device), true))
		} else {
			c.world.RunFor(time.Minute)
		}
		c.world.RunFor(hintLifetime)
		c.checkIndex()
	}
}

func TestWriteIsListedAfterOneMinuteOfOverload(t *testing.T) {
	c, name := newWarmCluster(t)
	c.writeConcurrently(1, func(int) { c.writeAnnounced(name, 98, testAcceptDelay) })
	c.world.RunFor(time.Second)
	c.writeWithoutEntry(name, 99)
	c.world.RunFor(unreadHintLifetime + hintLifetime)
	c.readErr = nil
	c.world.RunFor(hintLifetime)
	var isStale bool
	c.runTask(func() error {
		isStale = c.checkListed("", name, 98) == nil
		return nil
	})
	testutil.ExpectFailure(t, "a page omits a write whose entry and record were unavailable for a minute", isStale)

	c.network.Intercept = nil
	c.world.RunFor(time.Minute)
	c.runTask(func() error { return c.checkListed("", name, 99) })
}
