package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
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

// findRecordNode returns the node that coordinates the record of name.
func (c *testCluster) findRecordNode(name string) ring.NodeID {
	_, partition, _ := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	return ring.NodeID(partition.latest.Ballot.Device)
}

func TestUnreadableHintEndsAfterVoterFailure(t *testing.T) {
	for _, isMarkedDown := range []bool{true, false} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		if isMarkedDown {
			c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), c.findRecordNode(name), true))
		} else {
			c.nodes[c.findRecordNode(name)].process.Kill()
		}
		c.world.RunFor(hintLifetime)
		c.checkIndex()
	}
}

func TestWriteIsListedAfterLongOverload(t *testing.T) {
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	c.world.RunFor(5 * time.Minute)
	c.runTask(func() error {
		if _, err := listSizes(c.client, MaxPageSize); err == nil {
			t.Errorf("a page succeeded although the record of name=%q is unreadable", name)
		}
		c.readErr = nil
		return c.checkListed("", name, 99)
	})
}

func TestHintOutlastsFalseSuspicions(t *testing.T) {
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	for range 5 {
		c.network.FalseSuspicionRate = 1
		c.world.RunFor(maxClientDelay - time.Second)
		c.network.FalseSuspicionRate = 0
		c.world.RunFor(time.Second)
	}
	c.readErr = nil
	c.runTask(func() error { return c.checkListed("", name, 99) })
}

func (c *testCluster) findRootSession() *shard {
	root := shardKey{testBucket, rootShard}
	_, _, node := c.locateKey(root.makeHeaderKey())
	return node.server.findSession(root)
}

func TestEndedSessionKeepsHintDuringLongOverload(t *testing.T) {
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	c.findRootSession().closeWithError(rpc.Errorf(rpc.CodeNoReply, "injected timeout of a commit"))
	c.world.RunFor(2 * handoverRetention)
	c.readErr = nil
	c.runTask(func() error { return c.checkListed("", name, 99) })
}

func TestUnreadableHintEndsWithItsBucket(t *testing.T) {
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 98)
	session, deleted := c.findRootSession(), *c.publisher.Latest().FindBucket(testBucket)
	deleted.State = catalog.BucketDeleted
	c.publisher.Publish(catalogtest.Apply(c.publisher.Latest(), catalog.Delta{Buckets: []*catalog.Bucket{&deleted}}))
	c.world.RunFor(2 * hintLifetime)
	if count := len(session.hints.byName); count != 0 {
		t.Errorf("hint_count=%d, expected 0", count)
	}
}
