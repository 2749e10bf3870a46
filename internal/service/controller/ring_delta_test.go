package controller

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// Nodes pass only deltas to a gateway that reaches no controller.
func TestColdRingReachesFollowersAsADelta(t *testing.T) {
	t.Parallel()
	c, peer := startCluster(t, 1, keepWholeLog), rpc.NodePeer(1)
	c.initialize(11, 16)
	follower := c.startFollower(peer)
	testutil.WaitUntil(t, testTimeout, "the hot ring exists", func() bool { return follower.Current().HasRing(ring.Hot) })
	before := follower.Current()
	addition := controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(12)}}
	c.administer(controlapi.AdminChange{ChangeMembership: &addition})
	testutil.WaitUntil(t, testTimeout, "the cold ring exists", func() bool { return follower.Current().HasRing(ring.Cold) })
	request := &controlapi.PollRequest{Revision: before.Revision, Fingerprint: before.Fingerprint(), Hash: before.Hash()}
	endpoint, deadline := c.newEndpoint(peer), time.Now().Add(testTimeout)
	reply := testutil.MustSucceed(controlapi.PollMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), request, deadline))
	if expected := int(reply.Revision - before.Revision); len(reply.Deltas) != expected {
		t.Errorf("delta_count=%d, expected %d", len(reply.Deltas), expected)
	}
}
