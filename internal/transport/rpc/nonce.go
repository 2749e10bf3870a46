package rpc

// Restored controllers can issue the ID of a node again. The nonce in a certificate shows which holder of the ID it belongs to.

// NonceReceiver is a request whose handler needs the nonce in the certificate of the caller.
type NonceReceiver interface {
	SetCallerNonce(nonce uint64)
}

// SetNonceLookup makes the Endpoint refuse the requests and ignore the replies of a peer whose certificate has another nonce than
// findNonce returns, also on open connections. findNonce does not block. It is called before the first Send and Serve.
func (e *Endpoint) SetNonceLookup(findNonce func(Peer) (nonce uint64, found bool)) {
	e.findNonce = findNonce
}

func (e *Endpoint) checkNonce(peer Peer, presented uint64) error {
	if e.findNonce == nil {
		return nil
	}
	if expected, found := e.findNonce(peer); found && presented != expected {
		return Errorf(CodeForbidden, "the certificate of %v has nonce=%d, which belongs to a node that a restore of the controllers "+
			"has dropped: join the host again", peer, presented)
	}
	return nil
}
