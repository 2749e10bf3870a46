package rpc

import "net"

// JoinProtocol is the TLS application protocol of a host that has no credentials yet. Its connection
// carries no calls.
const JoinProtocol = "ringstore-join/1"

// HandleJoins makes the Endpoint pass each connection with JoinProtocol to serve, and close it afterwards.
// The client is not authenticated. It is called before Serve.
func (e *Endpoint) HandleJoins(serve func(net.Conn)) { e.serveJoin = serve }

// SetRevocationCheck makes the Endpoint refuse every call from or to a peer for which isRevoked holds,
// also on open connections. isRevoked does not block. It is called before the first Send and Serve.
func (e *Endpoint) SetRevocationCheck(isRevoked func(Peer) bool) { e.isRevoked = isRevoked }

func (e *Endpoint) checkRevocation(peer Peer, code Code) error {
	if e.isRevoked != nil && e.isRevoked(peer) {
		return Errorf(code, "the credentials of %v are revoked", peer)
	}
	return nil
}
