package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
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

func TestRenewalStaysDueUntilTheCertificateIsSaved(t *testing.T) {
	authority, err := NewAuthority("cluster")
	testutil.RequireNoError(t, err)
	peer, path := rpc.NodePeer(1), filepath.Join(t.TempDir(), "node.pem")
	issued, err := authority.Issue(peer)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, issued.Save(path))
	credentials, err := LoadCredentials(path)
	testutil.RequireNoError(t, err)

	// A directory at path makes the rename fail, also for root.
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, os.Mkdir(path, 0o700))
	err = credentials.Renew(authority.MakeSigner(peer))
	if isDue := credentials.IsRenewalDue(time.Now()); err == nil || !isDue {
		t.Errorf("expected an error and is_due=true, got error=%v is_due=%v", err, isDue)
	}

	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, credentials.Renew(authority.MakeSigner(peer)))
	if credentials.IsRenewalDue(time.Now()) {
		t.Error("expected is_due=false after the certificate was saved")
	}
}
