package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// ReplacementStageCount is the number of credentials through which a process passes to a new authority.
const ReplacementStageCount = 3

// IsReplacingAuthority reports whether c trusts a second authority.
func (c *Credentials) IsReplacingAuthority() bool { return c.otherAuthority != nil }

// CheckIssuer fails unless authority has issued c. The peers of c may not trust any other authority.
func (c *Credentials) CheckIssuer(authority *Authority) error {
	if !c.authority.Equal(authority.keyPair.Leaf) {
		return fmt.Errorf("the configured authority (cluster_id=%q) did not issue credentials=%q (cluster_id=%q); a replacement "+
			"changes both files in stage 2",
			authority.ClusterID(), c.path, c.ClusterID())
	}
	return nil
}

// PlanReplacement returns the stages that move the holder of c to next: it trusts both authorities, then
// presents a certificate of next, then trusts only next. Processes at most one stage apart accept each other.
func (c *Credentials) PlanReplacement(next *Authority) (stages [ReplacementStageCount]*Credentials, err error) {
	previous, replacement := c.authority, next.keyPair.Leaf
	switch {
	case next.ClusterID() != c.ClusterID():
		return stages, fmt.Errorf("the new authority has cluster_id=%q, expected %q", next.ClusterID(), c.ClusterID())
	case c.IsReplacingAuthority() || previous.Equal(replacement):
		return stages, fmt.Errorf("peer=%v already trusts a second authority or the new one", c.peer)
	}
	issued, err := createKeyPair(next.WithNonce(c.Nonce()).MakeSigner(c.peer))
	if err != nil {
		return stages, err
	}
	for index, stage := range [ReplacementStageCount]struct {
		keyPair       tls.Certificate
		issuer, other *x509.Certificate
	}{{*c.keyPair.Load(), previous, replacement}, {issued, replacement, previous}, {issued, replacement, nil}} {
		if stages[index], err = newCredentials(stage.keyPair, stage.issuer, stage.other); err != nil {
			break
		}
	}
	return stages, err
}
