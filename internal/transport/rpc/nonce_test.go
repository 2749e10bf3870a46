package rpc_test

import (
	"sync/atomic"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// startWithNonce serves echoMethod with a certificate that holds nonce, which is also the number in its replies. While expected is
// not 0, the Endpoint requires that nonce of its peers.
func (f *fixture) startWithNonce(peer rpc.Peer, nonce uint64, expected *atomic.Uint64) *rpc.Endpoint {
	endpoint, mux := rpc.NewEndpoint(testutil.MustSucceed(f.authority.WithNonce(nonce).Issue(peer)), f.resolveAddress), rpc.NewMux()
	f.Cleanup(endpoint.Close)
	endpoint.SetNonceLookup(func(rpc.Peer) (uint64, bool) { return expected.Load(), expected.Load() != 0 })
	echoMethod.Handle(mux, func(rpc.Peer, *message) (*message, error) { return &message{number: int(nonce)}, nil })
	endpoint.Serve(f.listenAs(peer), mux)
	return endpoint
}

func TestOpenConnectionEndsWhenTheIDOfItsPeerIsIssuedAgain(t *testing.T) {
	for _, isOutbound := range []bool{false, true} {
		f, expected := newFixture(t), new(atomic.Uint64)
		server, dropped := f.startWithNonce(serverPeer, 0, expected), f.startWithNonce(clientPeer, 1, new(atomic.Uint64))
		testutil.RequireNoError(t, pingServer(dropped))
		expected.Store(2)
		caller, callee := dropped, serverPeer
		if isOutbound {
			caller, callee = server, clientPeer
		}
		if _, err := callEcho(caller, callee, &message{}); err == nil {
			t.Errorf("is_outbound=%t: the call succeeded with the earlier certificate", isOutbound)
		}
		if err := server.ProbeAddress(t.Context(), clientPeer); err == nil {
			t.Error("a new connection accepted the earlier certificate")
		}
	}
}

func TestEarlierHolderOfAnIDDoesNotDisplaceThePresentOne(t *testing.T) {
	for _, earlierNonce := range []uint64{0, 1} {
		f, expected := newFixture(t), new(atomic.Uint64)
		expected.Store(2)
		server, dropped := f.startWithNonce(serverPeer, 0, expected), f.startWithNonce(clientPeer, earlierNonce, new(atomic.Uint64))
		testutil.RequireNoError(t, pingServer(f.startWithNonce(clientPeer, 2, new(atomic.Uint64))))
		requireCode(t, pingServer(dropped), rpc.CodeForbidden)
		if reply, err := callEcho(server, clientPeer, &message{}); err != nil || reply.number != 2 {
			t.Errorf("earlier_nonce=%d: reply=%v error=%v, expected the reply of the present holder", earlierNonce, reply, err)
		}
	}
}
