package admin

import (
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

func TestIssuerUsesCertificateLifetimeOfCluster(t *testing.T) {
	const lifetime = 24 * time.Hour
	directory := t.TempDir()
	authority := testutil.MustSucceed(CreateAuthority(directory))
	authority.Lifetime = lifetime
	client := &Client{
		Client:        controlapi.NewClient(nil, nil, 3),
		configuration: config.Admin{AuthorityPath: filepath.Join(directory, AuthorityFileName)},
		credentials:   testutil.MustSucceed(authority.Issue(pki.NewIdentity(rpc.RoleAdmin))),
	}
	issued := testutil.MustSucceed(testutil.MustSucceed(client.OpenIssuer(directory)).Authority.Issue(rpc.NodePeer(1)))
	if actual := time.Until(issued.ExpiresAt()).Round(time.Hour); actual != lifetime {
		t.Errorf("lifetime=%v, expected %v", actual, lifetime)
	}
}
