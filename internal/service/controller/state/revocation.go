package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// CheckNotRevoked returns an error with rpc.CodeForbidden if m revokes peer.
func CheckNotRevoked(m *catalog.Map, peer rpc.Peer) error {
	if m.IsRevoked(peer) {
		return rpc.Errorf(rpc.CodeForbidden, "the credentials of %v are revoked", peer)
	}
	return nil
}

// checkAdministrator refuses a command that was queued before the revocation of its author was committed.
func (t *transaction) checkAdministrator() error {
	if t.command.Administrator == "" {
		return nil
	}
	peer, err := catalog.ParseRevocableIdentity(t.command.Administrator)
	if err != nil {
		return err
	}
	return CheckNotRevoked(t.current, peer)
}
