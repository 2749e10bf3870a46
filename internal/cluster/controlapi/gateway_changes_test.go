package controlapi

import (
	"testing"
	"testing/synctest"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

func TestOverloadAfterFailedKeyChangeHasUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, code := rpc.NewMux(), rpc.CodeUnavailable
		ChangeTenantKeyMethod.Handle(mux, func(rpc.Peer, *TenantKeyChange) (*ChangeReply, error) {
			err := rpc.Errorf(code, "injected failure")
			code = rpc.CodeOverloaded
			return nil, err
		})
		transport := muxTransport{caller: rpc.Peer{Role: rpc.RoleGateway, ID: 1}, muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}
		client := NewClient(sched.System{}, transport, 1)
		for _, expected := range []rpc.Code{rpc.CodeUnavailable, rpc.CodeOverloaded} {
			if _, err := client.ChangeTenantKey(TenantKeyChange{RootKeyID: "root", Revoke: "key"}); rpc.GetCode(err) != expected {
				t.Errorf("error=%v, expected code=%v", err, expected)
			}
		}
	})
}
