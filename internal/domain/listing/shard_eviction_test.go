package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// exceedSessionMemory puts the server of session above maxMemoryBytes.
func exceedSessionMemory(session *shard) (evictSessions func()) {
	server := session.server
	// The most recently used session is exempt from eviction, so the server needs a second one.
	otherStore := session.shardStore
	otherStore.key.id++
	other := server.recentShards.PushFront(startShard(server, otherStore, nil))
	server.shards[otherStore.key] = other
	server.memoryBytes.Add(maxMemoryBytes + 1)
	return func() {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		server.recentShards.MoveToFront(other)
		server.evictSessionsLocked()
	}
}

func TestEvictionKeepsUpdatesForHandover(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	former, root := catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0], shardKey{testBucket, rootShard}
	server := c.servers[c.Node(ring.NodeID(former))]
	session := server.findSession(root)
	// A commit that fails ends the session in the same way.
	session.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "injected failure"))
	c.resignDevice(former)
	c.World.RunFor(100 * time.Millisecond)

	evictSessions := exceedSessionMemory(session)
	evictSessions()
	c.checkIndex()

	c.World.RunFor(handoverRetention)
	evictSessions()
	if server.findSession(root) != nil {
		t.Errorf("the ended session was not evicted after handover_retention=%v", handoverRetention)
	}
}

func TestEvictedSessionKeepsHintDuringLongOverload(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	session := c.findRootSession()
	session.closeWithError(rpc.Errorf(rpc.CodeNoReply, "injected timeout of a commit"))
	evictSessions, dropFeed := exceedSessionMemory(session), c.network.Intercept
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method == &feedMethod.Descriptor || method == &scanMethod.Descriptor || method == &commitMethod.Descriptor
	}
	for range 3 {
		c.world.RunFor(2 * handoverRetention)
		evictSessions()
	}
	c.readErr, c.network.Intercept = nil, dropFeed
	c.runTask(func() error { return c.checkListed("", name, 99) })

	c.network.Intercept = nil
	c.world.RunFor(handoverRetention)
	c.runTask(func() error { return c.checkListed("", name, 99) })
}

// Only reads are overloaded, so the scan of the eviction opens the next session.
func TestEvictionPassesUnreadHintToNextSession(t *testing.T) {
	t.Parallel()
	for _, remainingOverload := range []time.Duration{0, 2 * handoverRetention} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		session := c.findRootSession()
		session.closeWithError(rpc.Errorf(rpc.CodeNoReply, "injected timeout of a commit"))
		c.world.RunFor(2 * handoverRetention)
		exceedSessionMemory(session)()
		c.world.RunFor(remainingOverload)
		c.readErr = nil
		c.runTask(func() error { return c.checkListed("", name, 99) })
	}
}

func TestEvictionStartsHandoverToAnotherCoordinator(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	former, root := catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0], shardKey{testBucket, rootShard}
	server := c.servers[c.Node(ring.NodeID(former))]
	session := server.findSession(root)
	session.closeWithError(rpc.Errorf(rpc.CodeNotLeader, "injected failure"))
	c.resignDevice(former)
	c.World.RunFor(2 * handoverRetention)

	evictSessions := exceedSessionMemory(session)
	evictSessions()
	c.World.RunFor(callTimeout)
	evictSessions()
	if server.findSession(root) != nil {
		t.Errorf("the ended session was not evicted within call_timeout=%v", callTimeout)
	}
	c.checkIndex()
}

func TestEndedSessionOfDeletedBucketIsEvicted(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	session, deleted := c.findRootSession(), *c.publisher.Latest().FindBucket(testBucket)
	session.closeWithError(rpc.Errorf(rpc.CodeNoReply, "injected timeout of a commit"))
	deleted.State = catalog.BucketDeleted
	c.publisher.Publish(catalogtest.Apply(c.publisher.Latest(), catalog.Delta{Buckets: []*catalog.Bucket{&deleted}}))
	evictSessions := exceedSessionMemory(session)
	for range 2 {
		c.world.RunFor(2 * handoverRetention)
		evictSessions()
	}
	if session.server.findSession(session.key) != nil {
		t.Errorf("the ended session of %v was not evicted", session.key)
	}
}
