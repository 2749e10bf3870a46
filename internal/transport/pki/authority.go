// Package pki issues and loads the certificates with which the processes of a cluster authenticate
// each other.
//
// A certificate names its holder in one DNS name, ROLE-ID.CLUSTER.v1.ringstore.invalid, so the standard
// TLS host name check verifies cluster, role and ID. A certificate is valid from 1970, so a slow clock
// cannot split a cluster; the serial number of its subject holds the Unix time of its issue. The authority's
// own certificate never expires.
package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"regexp"
	"time"

	"ringstore/internal/transport/rpc"
)

// DefaultLifetime is the default of Authority.Lifetime.
const DefaultLifetime = 365 * 24 * time.Hour

var clusterIDPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Authority is the certificate authority of one cluster.
type Authority struct {
	// Lifetime is that of the certificates that it issues. 0 selects DefaultLifetime.
	Lifetime time.Duration
	// keyPair has a self-signed leaf whose common name is the cluster ID.
	keyPair tls.Certificate
	nonce   uint64
}

// NewClusterID returns a random cluster ID.
func NewClusterID() string {
	var id [16]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// NewAuthority creates the authority of a new cluster. clusterID is a lower-case DNS label.
func NewAuthority(clusterID string) (*Authority, error) {
	if !clusterIDPattern.MatchString(clusterID) {
		return nil, fmt.Errorf("cluster_id=%q does not match %v", clusterID, clusterIDPattern)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: clusterID},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, MaxPathLenZero: true, BasicConstraintsValid: true,
		// RFC 5280 reserves this value of NotAfter for certificates without an expiration date.
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	return ImportAuthority(privateKey, certificate)
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("load authority: path=%q holds the credentials of a process", path)
	}
	return &Authority{keyPair: keyPair}, nil
}

// Save durably writes the private key and the certificate to one PEM file with mode 0600.
func (a *Authority) Save(path string) error { return saveKeyPair(path, a.keyPair) }

// ClusterID returns the ID of the cluster.
func (a *Authority) ClusterID() string { return a.keyPair.Leaf.Subject.CommonName }

// Issue returns credentials with a new private key for peer.
func (a *Authority) Issue(peer rpc.Peer) (*Credentials, error) {
	keyPair, err := createKeyPair(a.MakeSigner(peer))
	if err != nil {
		return nil, fmt.Errorf("issue certificate for peer=%v: %w", peer, err)
	}
	return newCredentials(keyPair, a.keyPair.Leaf, nil)
}

// MakeSigner binds Sign to peer.
func (a *Authority) MakeSigner(peer rpc.Peer) Signer {
	return func(publicKey ed25519.PublicKey) ([]byte, error) { return a.Sign(peer, publicKey) }
}

// Sign returns an encoded certificate that names the holder of publicKey as peer.
func (a *Authority) Sign(peer rpc.Peer, publicKey ed25519.PublicKey) ([]byte, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, rpc.Errorf(rpc.CodeInvalid, "public_key_size=%d, expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	now := time.Now()
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.String(), SerialNumber: fmt.Sprint(now.Unix()), OrganizationalUnit: formatNonce(a.nonce)},
		DNSNames:    []string{formatName(a.ClusterID(), peer)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		NotBefore:   time.Unix(0, 0), NotAfter: now.Add(cmp.Or(a.Lifetime, DefaultLifetime)), BasicConstraintsValid: true,
	}, a.keyPair.Leaf, publicKey, a.keyPair.PrivateKey)
}
