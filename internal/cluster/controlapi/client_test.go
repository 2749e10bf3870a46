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

func TestTokenListNeedsAnAnswerAndNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusingMux, servingMux := rpc.NewMux(), rpc.NewMux()
		ListTokensMethod.Handle(refusingMux, func(rpc.Peer, *rpc.Empty) (*TokenList, error) {
			return nil, rpc.Errorf(rpc.CodeForbidden, "the caller is revoked")
		})
		ListTokensMethod.Handle(servingMux, func(rpc.Peer, *rpc.Empty) (*TokenList, error) { return &TokenList{}, nil })
		transport := muxTransport{caller: rpc.Peer{Role: rpc.RoleAdmin}, muxes: map[rpc.Peer]*rpc.Mux{}}
		client := NewClient(sched.System{}, transport, 2)
		if _, _, err := client.ListTokens(); err == nil {
			t.Error("ListTokens has succeeded without an answer")
		}
		transport.muxes[ControllerPeer(1)] = servingMux
		if _, silentAddresses, err := client.ListTokens(); err != nil || len(silentAddresses) != 1 {
			t.Errorf("silent_addresses=%v error=%v, expected one address and no error", silentAddresses, err)
		}
		transport.muxes[ControllerPeer(2)] = refusingMux
		if _, _, err := client.ListTokens(); rpc.GetCode(err) != rpc.CodeForbidden {
			t.Errorf("error=%v, expected the refusal", err)
		}
	})
}
