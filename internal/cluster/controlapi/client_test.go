package controlapi

import (
	"testing"
	"testing/synctest"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

func TestClientReachesLeaderDespiteRedirectToStoppedController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		staleMux, leaderMux := rpc.NewMux(), rpc.NewMux()
		GetStatusMethod.Handle(staleMux, func(rpc.Peer, *rpc.Empty) (*Status, error) { return nil, MakeRedirect(1, 3) })
		GetStatusMethod.Handle(leaderMux, func(rpc.Peer, *rpc.Empty) (*Status, error) { return &Status{LeaderID: 2}, nil })
		transport := muxTransport{
			caller: rpc.Peer{Role: rpc.RoleAdmin}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): staleMux, ControllerPeer(2): leaderMux},
		}
		if status, err := NewClient(sched.System{}, transport, 3).GetStatus(); err != nil || status.LeaderID != 2 {
			t.Errorf("GetStatus = %+v, %v, expected leader_id=2", status, err)
		}
	})
}
