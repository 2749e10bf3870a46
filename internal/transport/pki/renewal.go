package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"ringstore/internal/base/sched"
)

const (
	// renewalDivisor makes a certificate due after a third of its lifetime, so a host can stay off for two thirds.
	renewalDivisor = 3
	// checksPerLifetime and maxCheckInterval set the time between two checks, and between two attempts.
	checksPerLifetime = 30
	maxCheckInterval  = time.Minute
)

// Signer returns an encoded certificate for the holder of publicKey.
type Signer func(publicKey ed25519.PublicKey) ([]byte, error)

// ExpiresAt returns the end of the current certificate's validity.
func (c *Credentials) ExpiresAt() time.Time { return c.keyPair.Load().Leaf.NotAfter }

func (c *Credentials) getLifetime() time.Duration {
	// A certificate without an issue time counts as issued in 1970.
	issuedAt, _ := strconv.ParseInt(c.keyPair.Load().Leaf.Subject.SerialNumber, 10, 64)
	return c.ExpiresAt().Sub(time.Unix(issuedAt, 0))
}

// InheritLifetime gives the certificates of a the lifetime of that of credentials, but at most DefaultLifetime.
func (a *Authority) InheritLifetime(credentials *Credentials) {
	a.Lifetime = min(credentials.getLifetime(), DefaultLifetime)
}

// IsRenewalDue reports whether a third of the certificate's lifetime has passed at now, or the last renewal is not saved yet.
func (c *Credentials) IsRenewalDue(now time.Time) bool {
	lifetime := c.getLifetime()
	return c.isSavePending.Load() || c.ExpiresAt().Sub(now) <= lifetime-lifetime/renewalDivisor
}

// Renew replaces the private key and the certificate for all later handshakes, and then in the file from
// which they were loaded. Open connections continue.
func (c *Credentials) Renew(sign Signer) error {
	keyPair, err := createKeyPair(sign)
	if err != nil {
		return fmt.Errorf("renew the certificate of peer=%v: %w", c.peer, err)
	}
	renewed, err := newCredentials(keyPair, c.authority, nil)
	if err != nil {
		return err
	}
	if renewed.peer != c.peer || renewed.Nonce() != c.Nonce() {
		return fmt.Errorf("the renewed certificate names peer=%v nonce=%d, expected %v and %d", renewed.peer, renewed.Nonce(), c.peer, c.Nonce())
	}
	// The signer's clock may be behind. A holder of an expired certificate could not connect to renew it.
	if expiresAt := renewed.ExpiresAt(); expiresAt.Before(c.ExpiresAt()) && expiresAt.Before(time.Now()) {
		return fmt.Errorf("the renewed certificate has expires_at=%v, which has passed: check the controllers' clocks", expiresAt)
	}
	c.isSavePending.Store(c.path != "")
	c.keyPair.Store(&keyPair)
	if c.path == "" {
		return nil
	}
	err = c.Save(c.path)
	c.isSavePending.Store(err != nil)
	return err
}

// RunRenewal renews the certificate whenever it is due, until ctx ends.
func (c *Credentials) RunRenewal(ctx context.Context, sign Signer) {
	for {
		select {
		case <-time.After(sched.Jitter(sched.System{}, min(c.getLifetime()/checksPerLifetime, maxCheckInterval))):
		case <-ctx.Done():
			return
		}
		if !c.IsRenewalDue(time.Now()) {
			continue
		}
		err := c.Renew(sign)
		if err == nil {
			slog.Info("renewed the certificate", "expires_at", c.ExpiresAt())
		} else if ctx.Err() == nil {
			slog.Warn("could not renew the certificate", "expires_at", c.ExpiresAt(), "error", err)
		}
	}
}

// createKeyPair generates a private key, and obtains its certificate from sign.
func createKeyPair(sign Signer) (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := sign(publicKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	return makeKeyPair(privateKey, certificate)
}

func makeKeyPair(privateKey ed25519.PrivateKey, certificate []byte) (tls.Certificate, error) {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return tls.Certificate{}, err
	}
	if len(privateKey) != ed25519.PrivateKeySize || !privateKey.Public().(ed25519.PublicKey).Equal(leaf.PublicKey) {
		return tls.Certificate{}, fmt.Errorf("the certificate of subject=%q is for another key", leaf.Subject.CommonName)
	}
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey, Leaf: leaf}, nil
}
