// Package pki issues and loads the certificates with which the processes of a cluster authenticate
// each other.
//
// A certificate names its holder in one DNS name, ROLE-ID.CLUSTER.v1.ringstore.invalid, so the standard
// TLS host name check verifies cluster, role and ID. Certificates never expire, because a wrong clock
// must not split a cluster.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"regexp"
	"time"

	"ringstore/internal/rpc"
)

var clusterIDPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Authority is the certificate authority of one cluster.
type Authority struct {
	// keyPair has a self-signed leaf whose common name is the cluster ID.
	keyPair tls.Certificate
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
	keyPair, err := createKeyPair(&x509.Certificate{
		Subject:  pkix.Name{CommonName: clusterID},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	return &Authority{keyPair: keyPair}, nil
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
	keyPair, err := createKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.String()},
		DNSNames:    []string{formatName(a.ClusterID(), peer)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &a.keyPair)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for peer=%v: %w", peer, err)
	}
	return newCredentials(keyPair, a.keyPair.Leaf)
}

// createKeyPair completes template and signs it with issuer, or with the new key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template.BasicConstraintsValid = true
	template.NotBefore = time.Unix(0, 0)
	// RFC 5280 reserves this value for certificates without an expiration date.
	template.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}, err
}
