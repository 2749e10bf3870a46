package pki

import (
	"crypto/tls"
	"crypto/x509"
	"strconv"
	"strings"
)

// The certificates of a node and of its daemon hold the node's nonce, unless it is 0, as the organizational unit of their subject.

// WithNonce returns a copy of a whose certificates hold nonce.
func (a *Authority) WithNonce(nonce uint64) *Authority {
	return &Authority{Lifetime: a.Lifetime, keyPair: a.keyPair, nonce: nonce}
}

func formatNonce(nonce uint64) []string {
	if nonce == 0 {
		return nil
	}
	return []string{strconv.FormatUint(nonce, 10)}
}

func parseNonce(certificate *x509.Certificate) uint64 {
	// The authority has signed the subject, so only an absent nonce fails to parse.
	nonce, _ := strconv.ParseUint(strings.Join(certificate.Subject.OrganizationalUnit, ""), 10, 64)
	return nonce
}

// Nonce returns the nonce in the certificate of c, or 0.
func (c *Credentials) Nonce() uint64 { return parseNonce(c.keyPair.Load().Leaf) }

// ReadPeerNonce implements rpc.Credentials. IdentifyPeer must accept state.
func (c *Credentials) ReadPeerNonce(state tls.ConnectionState) uint64 {
	return parseNonce(state.PeerCertificates[0])
}
