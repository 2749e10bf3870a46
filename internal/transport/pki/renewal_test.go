package pki

import (
	"testing"

	"ringstore/internal/transport/rpc"
)

func TestRenewalByAControllerWithALateClockKeepsTheValidCertificate(t *testing.T) {
	authority, err := NewAuthority("cluster")
	if err != nil {
		t.Fatal(err)
	}
	peer := rpc.NodePeer(1)
	credentials, err := authority.Issue(peer)
	if err != nil {
		t.Fatal(err)
	}
	expected := credentials.ExpiresAt()
	// This is the expiry that a clock two lifetimes behind produces.
	authority.Lifetime = -DefaultLifetime
	err = credentials.Renew(authority.MakeSigner(peer))
	if err == nil || !credentials.ExpiresAt().Equal(expected) {
		t.Errorf("expected an error and expires_at=%v, got error=%v expires_at=%v", expected, err, credentials.ExpiresAt())
	}
}
