package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestFirstWriteSucceedsAfterSpaceIsFreed(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	refused := c.beginWrite(secondKey)
	for _, node := range c.Nodes {
		node.Store.SetFull(node != c.Node(1))
	}
	findingKey := catalog.MakeObjectKey(catalogtest.HotBucket, "finding")
	_ = c.commitWrite(c.beginWrite(findingKey), 1, nil) // It finds the full devices, and may be completed with their reserve.
	c.requireCode(c.commitWrite(refused, 1, nil), rpc.CodeNoSpace)
	c.World.RunFor(time.Second)
	// The other primaries stay full, or the gateway would turn to one that has never seen a refusal.
	c.Node(4).Store.SetFull(false)
	c.Node(5).Store.SetFull(false)
	c.World.RunFor(2 * time.Second)
	// The gateway's next attempt must not find a probe that has already returned.
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.status" {
			return 50 * time.Millisecond, false
		}
		return 0, false
	}
	c.requireNoError(c.commitWrite(c.beginWrite(secondKey), 2, nil))
}

func TestReadsResumeAfterRestartWithExhaustedReserve(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.writeValue(secondKey, 1)
	for id := ring.NodeID(2); id <= 5; id++ {
		c.Node(id).Store.ExhaustReserve()
	}
	// Only the coordinator stores this delete, so the recovery has to resolve it.
	if err := c.commitWrite(c.beginWrite(secondKey), 0, nil); err == nil {
		t.Fatal("a delete has succeeded without a reserve")
	}
	for _, restarted := range [][]ring.NodeID{{4, 5}, {1, 2, 3, 4, 5}} {
		for _, id := range restarted {
			c.Restart(id)
			c.Node(id).Store.ExhaustReserve()
		}
		c.World.RunFor(10 * time.Second)
		c.requireActive()
		c.requireValue(firstKey, 1)
	}
}

func TestReplicasThatRestartWithoutAnySpaceRecoverOnceItIsFreed(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	for id := ring.NodeID(1); id <= 5; id++ {
		c.Restart(id)
		c.Node(id).Store.SetOutOfSpace(true)
	}
	c.World.RunFor(10 * time.Minute)
	if count := c.Node(1).Server.Statistics().RecoveringCount; count == 0 {
		t.Fatalf("recovering_count=%d, expected that the recovery waits for space", count)
	}
	for _, node := range c.Nodes {
		node.Store.SetOutOfSpace(false)
	}
	c.World.RunFor(10 * time.Second)
	c.requireActive()
	c.requireValue(firstKey, 1)
	c.writeValue(secondKey, 1)
}
