package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// A node with almost no processor time still sends heartbeats, so it is not marked down, but it answers requests after their deadlines.
func TestMoveToSlowNodeFinishes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == rpc.NodePeer(spareDevice) {
			return 20 * time.Second, false
		}
		return 0, false
	}
	c.removeDevice(2)
	c.carryOverSurvey()
	c.World.RunFor(10 * time.Minute)
	if !c.isMoveReported() {
		t.Fatal("the move waits for a new primary that is slow but not marked down")
	}
	c.Network.Intercept = nil
	c.commitMove()
	c.waitForHealth(repair.Complete)
	c.checkContents()
}

// Only the node of the first primary that is not suspected verifies a move, and its own calls are late too.
func TestMoveOfSlowFirstPrimaryFinishes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	slow := rpc.NodePeer(c.getNodeID(0))
	c.Network.Intercept = func(from, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if (from == slow) != (to == slow) {
			return 6 * time.Second, false
		}
		return 0, false
	}
	c.removeDevice(2)
	c.carryOverSurvey()
	c.World.RunFor(5 * time.Minute)
	testutil.ExpectFailure(t, "no other primary takes over the move of a slow node", !c.isMoveReported())
	c.Network.Intercept = nil
	c.waitUntil("move", c.isMoveReported)
}
