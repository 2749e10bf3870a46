package pki

import (
	"math"
	"math/rand/v2"

	"ringstore/internal/transport/rpc"
)

// checkModulus is that of ISO 7064 MOD 97-10, which detects a wrong digit and two transposed ones.
const checkModulus = 97

// NewIdentity returns a gateway, an administrator or an observer with a random ID, which renewals keep and by
// which it is revoked. The ID is not a secret.
func NewIdentity(role rpc.Role) rpc.Peer {
	return rpc.Peer{Role: role, ID: rand.Uint32N(math.MaxUint32/checkModulus)*checkModulus + 1}
}

// HasValidChecksum reports whether NewIdentity can have returned the ID of peer.
func HasValidChecksum(peer rpc.Peer) bool { return peer.ID%checkModulus == 1 }
