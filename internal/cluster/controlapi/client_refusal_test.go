package controlapi

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

func TestOnlyLeaderOverridesRefusalOfController(t *testing.T) {
	for expected, answer := range map[rpc.Code]error{0: nil, rpc.CodeForbidden: MakeRedirect(2, 1)} {
		refusingMux, otherMux := rpc.NewMux(), rpc.NewMux()
		GetStatusMethod.Handle(refusingMux, func(rpc.Peer, *rpc.Empty) (*Status, error) { return nil, rpc.Errorf(rpc.CodeForbidden, "revoked") })
		GetStatusMethod.Handle(otherMux, func(rpc.Peer, *rpc.Empty) (*Status, error) { return &Status{}, answer })
		transport := muxTransport{
			caller: rpc.Peer{Role: rpc.RoleAdmin}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): refusingMux, ControllerPeer(2): otherMux},
		}
		if _, err := NewClient(sched.System{}, transport, 3).GetStatus(); rpc.GetCode(err) != expected {
			t.Errorf("other_answer=%v: error=%v, expected code=%d", answer, err, expected)
		}
	}
}
