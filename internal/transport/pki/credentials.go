package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"ringstore/internal/transport/rpc"
)

// nameSuffix holds the version of the certificate format.
const nameSuffix = ".v1.ringstore.invalid"

// Credentials is the identity of one process and the authority that it trusts. It implements rpc.Credentials.
type Credentials struct {
	peer      rpc.Peer
	keyPair   atomic.Pointer[tls.Certificate]
	authority *x509.Certificate
	// otherAuthority is nil except during a replacement, when it is trusted too.
	otherAuthority *x509.Certificate
	config         *tls.Config
	// path is empty unless the credentials were loaded from a file.
	path string
	// isSavePending means that the file at path may hold an older certificate than keyPair.
	isSavePending atomic.Bool
}

func formatName(clusterID string, peer rpc.Peer) string {
	return peer.String() + "." + clusterID + nameSuffix
}

func newCredentials(keyPair tls.Certificate, authority, otherAuthority *x509.Certificate) (*Credentials, error) {
	if err := keyPair.Leaf.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("certificate is not signed by its authority: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	if otherAuthority != nil {
		roots.AddCert(otherAuthority)
	}
	c := &Credentials{authority: authority, otherAuthority: otherAuthority, config: &tls.Config{
		RootCAs:    roots,
		ClientCAs:  roots,
		ClientAuth: tls.RequireAndVerifyClientCert,
		MinVersion: tls.VersionTLS13,
		// One cheap key exchange and no tickets, because every pair of nodes performs a handshake.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}
	c.keyPair.Store(&keyPair)
	c.config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.keyPair.Load(), nil }
	c.config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.keyPair.Load(), nil }
	c.config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.IdentifyPeer(state)
		return err
	}
	var err error
	if c.peer, err = c.identifyHolder(keyPair.Leaf); err != nil {
		return nil, err
	}
	if c.peer.Role == rpc.RoleController {
		c.config.GetConfigForClient = c.selectJoinConfig
	}
	return c, nil
}

// LoadCredentials reads a file that Credentials.Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if count := len(keyPair.Certificate); count != 2 && count != 3 {
		return nil, fmt.Errorf("load credentials: path=%q has certificate_count=%d, expected 2 or 3", path, count)
	}
	var authorities [2]*x509.Certificate
	for index, encoded := range keyPair.Certificate[1:] {
		if authorities[index], err = x509.ParseCertificate(encoded); err != nil {
			return nil, fmt.Errorf("load credentials: path=%q: %w", path, err)
		}
	}
	keyPair.Certificate = keyPair.Certificate[:1]
	credentials, err := newCredentials(keyPair, authorities[0], authorities[1])
	if err != nil {
		return nil, fmt.Errorf("load credentials: path=%q: %w", path, err)
	}
	credentials.path = path
	return credentials, nil
}

// Path returns the file from which the credentials were loaded, or "".
func (c *Credentials) Path() string { return c.path }

// Save durably writes the private key, the certificate and the trusted authorities' certificates to one PEM file
// with mode 0600.
func (c *Credentials) Save(path string) error { return saveKeyPair(path, c.getChain()) }

func (c *Credentials) getChain() tls.Certificate {
	chain := *c.keyPair.Load()
	chain.Certificate = [][]byte{chain.Leaf.Raw, c.authority.Raw}
	if c.IsReplacingAuthority() {
		chain.Certificate = append(chain.Certificate, c.otherAuthority.Raw)
	}
	return chain
}

// ClusterID returns the ID of the cluster.
func (c *Credentials) ClusterID() string { return c.authority.Subject.CommonName }

// Peer returns the identity of the holder.
func (c *Credentials) Peer() rpc.Peer { return c.peer }

// ServerConfig returns a shared configuration that accepts only members of the cluster.
func (c *Credentials) ServerConfig() *tls.Config { return c.config }

// ClientConfig returns a configuration that accepts only expected.
func (c *Credentials) ClientConfig(expected rpc.Peer) *tls.Config {
	config := c.config.Clone()
	config.ServerName = formatName(c.ClusterID(), expected)
	return config
}

// IdentifyPeer returns the identity of the other side of a handshake that used a configuration of c.
func (c *Credentials) IdentifyPeer(state tls.ConnectionState) (rpc.Peer, error) {
	if len(state.VerifiedChains) == 0 {
		return rpc.Peer{}, errors.New("peer has no verified certificate")
	}
	return c.identifyHolder(state.VerifiedChains[0][0])
}

func (c *Credentials) identifyHolder(certificate *x509.Certificate) (rpc.Peer, error) {
	if len(certificate.DNSNames) == 1 {
		if name, found := strings.CutSuffix(certificate.DNSNames[0], "."+c.ClusterID()+nameSuffix); found {
			return rpc.ParsePeer(name)
		}
	}
	return rpc.Peer{}, fmt.Errorf("certificate with names=%q is not a member of cluster_id=%q", certificate.DNSNames, c.ClusterID())
}
