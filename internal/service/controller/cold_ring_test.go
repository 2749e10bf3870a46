package controller

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestLeaderCreatesColdRingOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(11, 1, "node-down-after=1h")
	c.administer(controlapi.AdminChange{
		ChangeMembership: &controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(12)}},
	})
	follower := c.startFollower(rpc.NodePeer(ring.NodeID(1)))
	c.syncFollower(follower)
	if !follower.Current().MayRequestColdRing() {
		t.Fatal("expected a deferred cold ring")
	}
	testutil.WaitUntil(t, testTimeout, "the request succeeds", func() bool { return follower.RequestColdRing() == nil })
	if !follower.Current().HasRing(ring.Cold) {
		t.Error("the request has returned without the cold ring")
	}
}
