package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// A node whose state directory has failed answers with rpc.CodeStaleMap for longer than a restricting change waits.
func TestBarrierReplacesIdleCoordinatorThatCannotPersistCatalog(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutChanges(t)
	c.requireCoordinator(1)
	c.writeValue(firstKey, 1)
	c.Node(1).Source.IsFrozen = true
	c.completeRestriction()
	c.Node(1).Source.IsFrozen = false
	c.completeRestriction()
	c.requireValue(firstKey, 1)
}

func TestBarrierReplacesCoordinatorThatCannotPersistCatalog(t *testing.T) {
	t.Parallel()
	for _, staleNodes := range [][]ring.NodeID{{1}, {1, 2}, {1, 4}} {
		t.Run(fmt.Sprint("stale_nodes=", staleNodes), func(t *testing.T) {
			c := newClusterWithoutChanges(t)
			c.startUnsentWrite()
			for _, id := range staleNodes {
				c.Node(id).Source.IsFrozen = true
			}
			// The write stays unsent, but the next coordinator needs accepts to store its obsolete range.
			c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, method.Name == "register.accept" && from.ID == 1
			}
			c.completeRestriction()
			c.dropRequests("")
			c.World.RunFor(5 * time.Second)
			for _, id := range staleNodes {
				c.Node(id).Source.IsFrozen = false
			}
			c.completeRestriction()
			c.requireValue(firstKey, 1)
		})
	}
}
