package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"ringstore/internal/transport/rpc"
)

// Fingerprint is the SHA-256 digest of an authority's certificate.
type Fingerprint [sha256.Size]byte

// ErrOtherAuthority means that a server does not belong to the expected cluster.
var ErrOtherAuthority = errors.New("the server's certificate authority is not the one that the token pins")

// AuthorityFingerprint identifies the authority that c trusts.
func (c *Credentials) AuthorityFingerprint() Fingerprint { return sha256.Sum256(c.authority.Raw) }

// Export returns the arguments of ImportAuthority.
func (a *Authority) Export() (privateKey ed25519.PrivateKey, certificate []byte) {
	privateKey, _ = a.keyPair.PrivateKey.(ed25519.PrivateKey)
	return privateKey, a.keyPair.Leaf.Raw
}

// ImportAuthority is the inverse of Authority.Export.
func ImportAuthority(privateKey ed25519.PrivateKey, certificate []byte) (*Authority, error) {
	keyPair, err := makeKeyPair(privateKey, certificate)
	return &Authority{keyPair: keyPair}, err
}

// ImportCredentials combines a private key with the result of Authority.Sign for its public key.
func ImportCredentials(privateKey ed25519.PrivateKey, certificate, authorityCertificate []byte) (*Credentials, error) {
	keyPair, err := makeKeyPair(privateKey, certificate)
	if err != nil {
		return nil, err
	}
	authority, err := x509.ParseCertificate(authorityCertificate)
	if err != nil {
		return nil, err
	}
	return newCredentials(keyPair, authority, nil)
}

// selectJoinConfig asks for no client certificate if the client offers rpc.JoinProtocol. That protocol is
// then negotiated, and IdentifyPeer fails for the connection.
func (c *Credentials) selectJoinConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, rpc.JoinProtocol) {
		return c.config, nil
	}
	return &tls.Config{
		Certificates: []tls.Certificate{c.getChain()}, NextProtos: []string{rpc.JoinProtocol},
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}, nil
}

// MakeJoinConfig returns the configuration of a client without credentials. It accepts only a controller
// of the authority with the expected fingerprint.
func MakeJoinConfig(expected Fingerprint) *tls.Config {
	return &tls.Config{
		NextProtos: []string{rpc.JoinProtocol}, MinVersion: tls.VersionTLS13,
		// The root arrives in the handshake, so VerifyConnection replaces the standard verification.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verifyController(state.PeerCertificates, expected) },
	}
}

func verifyController(chain []*x509.Certificate, expected Fingerprint) error {
	if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != expected {
		return ErrOtherAuthority
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[1])
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return err
	}
	peer, err := (&Credentials{authority: chain[1]}).identifyHolder(chain[0])
	if err == nil && peer.Role != rpc.RoleController {
		return fmt.Errorf("the server is %v, expected a controller", peer)
	}
	return err
}
