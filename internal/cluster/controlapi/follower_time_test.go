package controlapi

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

func TestClusterTimeDoesNotAdvanceWithoutItsRevision(t *testing.T) {
	mux := rpc.NewMux()
	PollMethod.Handle(mux, func(rpc.Peer, *PollRequest) (*PollReply, error) {
		return &PollReply{Revision: 2, ClusterTime: 1000}, nil
	})
	follower := openFollower(t, "")
	transport := muxTransport{caller: rpc.NodePeer(1), muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}
	follower.client = NewClient(sched.System{}, transport, 1)
	// The controller serves no snapshot.
	if err := follower.pollLeader(true, queryAttemptTimeout); err == nil || follower.ClusterTime().UnixMilli() != 0 {
		t.Fatalf("error=%v cluster_time_ms=%d, expected an error and 0", err, follower.ClusterTime().UnixMilli())
	}
}
