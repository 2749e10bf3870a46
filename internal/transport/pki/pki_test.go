package pki

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// runHandshake returns the identity that server sees.
func runHandshake(t *testing.T, clientConfig *tls.Config, server *Credentials) (rpc.Peer, error) {
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	outbound := tls.Client(testutil.MustSucceed(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer outbound.Close()
	go func() { _, _ = io.Copy(io.Discard, outbound) }()
	inbound := tls.Server(testutil.MustSucceed(listener.Accept()), server.ServerConfig())
	defer inbound.Close()
	if err := inbound.HandshakeContext(t.Context()); err != nil {
		return rpc.Peer{}, err
	}
	return server.IdentifyPeer(inbound.ConnectionState())
}

func TestHandshake(t *testing.T) {
	authority, daemonPeer := testutil.MustSucceed(NewAuthority("alpha")), rpc.Peer{Role: rpc.RoleDaemon, ID: 7}
	server, daemon := testutil.MustSucceed(authority.Issue(rpc.NodePeer(1))), testutil.MustSucceed(authority.Issue(daemonPeer))
	useKeyPair := func(keyPair *tls.Certificate) func(*tls.Config) {
		return func(config *tls.Config) {
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return keyPair, nil }
		}
	}
	useAuthority := func(clusterID string) func(*tls.Config) {
		return useKeyPair(testutil.MustSucceed(testutil.MustSucceed(NewAuthority(clusterID)).Issue(daemonPeer)).keyPair.Load())
	}
	expired := testutil.MustSucceed((&Authority{Lifetime: -time.Hour, keyPair: authority.keyPair}).Issue(daemonPeer))
	testCases := []struct {
		name       string
		dialed     rpc.Peer
		edit       func(*tls.Config)
		isAccepted bool
	}{
		{"member", server.Peer(), nil, true},
		{"clock in 1970", server.Peer(), func(config *tls.Config) { config.Time = func() time.Time { return time.Unix(1, 0) } }, true},
		{"other server ID", rpc.NodePeer(2), nil, false},
		{"other server role", rpc.Peer{Role: rpc.RoleController, ID: 1}, nil, false},
		{"no client certificate", server.Peer(), useKeyPair(new(tls.Certificate)), false},
		{"expired client certificate", server.Peer(), useKeyPair(expired.keyPair.Load()), false},
		{"client of another cluster", server.Peer(), useAuthority("beta"), false},
		{"same cluster ID from another authority", server.Peer(), useAuthority("alpha"), false},
		{"authority as a client", server.Peer(), useKeyPair(&authority.keyPair), false},
	}
	for _, testCase := range testCases {
		config := daemon.ClientConfig(testCase.dialed)
		if testCase.edit != nil {
			testCase.edit(config)
		}
		if peer, err := runHandshake(t, config, server); (err == nil) != testCase.isAccepted || err == nil && peer != daemonPeer {
			t.Errorf("%s: peer=%v error=%v, expected is_accepted=%v", testCase.name, peer, err, testCase.isAccepted)
		}
	}
}

func TestSavedFilesRoundTripAndAreChecked(t *testing.T) {
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	authority := testutil.MustSucceed(NewAuthority(NewClusterID()))
	testutil.MustSucceed(0, authority.Save(getPath("authority")))
	testutil.MustSucceed(0, testutil.MustSucceed(authority.Issue(rpc.NodePeer(1))).Save(getPath("node")))
	server := testutil.MustSucceed(LoadCredentials(getPath("node")))
	client := testutil.MustSucceed(testutil.MustSucceed(LoadAuthority(getPath("authority"))).Issue(rpc.NodePeer(2)))
	if peer, err := runHandshake(t, client.ClientConfig(rpc.NodePeer(1)), server); err != nil || peer != rpc.NodePeer(2) ||
		server.ClusterID() != authority.ClusterID() {
		t.Fatalf("peer=%v cluster_id=%q error=%v, expected node-2 of %q", peer, server.ClusterID(), err, authority.ClusterID())
	}

	content := testutil.MustSucceed(os.ReadFile(getPath("node")))
	testutil.MustSucceed(0, WriteSecretFile(getPath("truncated"), content[:100]))
	testutil.MustSucceed(0, WriteSecretFile(getPath("readable"), content))
	testutil.MustSucceed(0, os.Chmod(getPath("readable"), 0o644))
	for name, expected := range map[string]string{
		"authority": "certificate_count=1", "truncated": "parse", "readable": "mode=0644", "missing": "no such file",
	} {
		if _, err := LoadCredentials(getPath(name)); err == nil || !strings.Contains(err.Error(), expected) ||
			!strings.Contains(err.Error(), getPath(name)) {
			t.Errorf("LoadCredentials(%s): error=%v, expected the path and %q", name, err, expected)
		}
	}
	if _, err := LoadAuthority(getPath("node")); err == nil {
		t.Error("LoadAuthority accepted the credentials of a node")
	}
}

func TestClusterIDMustBeDNSLabel(t *testing.T) {
	for _, clusterID := range []string{"", "Upper", "two.labels", "*", strings.Repeat("a", 64)} {
		if _, err := NewAuthority(clusterID); err == nil {
			t.Errorf("NewAuthority accepted cluster_id=%q", clusterID)
		}
	}
}

func TestGroupMayOnlyReadSecretFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	testutil.RequireNoError(t, WriteSecretFile(path, []byte("secret")))
	for mode, isAccepted := range map[os.FileMode]bool{0o600: true, 0o640: true, 0o440: true, 0o660: false, 0o604: false} {
		testutil.RequireNoError(t, os.Chmod(path, mode))
		if _, err := ReadSecretFile(path); (err == nil) != isAccepted {
			t.Errorf("mode=%04o error=%v, expected is_accepted=%t", mode, err, isAccepted)
		}
	}
}
