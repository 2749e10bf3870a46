package pki

import (
	"math"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRenewalAndReplacementKeepTheNonce(t *testing.T) {
	const nonce = math.MaxUint64
	authority, peer := testutil.MustSucceed(NewAuthority("test")), rpc.NodePeer(1)
	credentials := testutil.MustSucceed(authority.WithNonce(nonce).Issue(peer))
	if err := credentials.Renew(authority.MakeSigner(peer)); err == nil {
		t.Error("a renewal without the nonce succeeded")
	}
	testutil.RequireNoError(t, credentials.Renew(authority.WithNonce(nonce).MakeSigner(peer)))
	for index, stage := range testutil.MustSucceed(credentials.PlanReplacement(testutil.MustSucceed(NewAuthority("test")))) {
		if stage.Nonce() != nonce {
			t.Errorf("stage=%d has nonce=%d", index, stage.Nonce())
		}
	}
}
