package catalog

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// FindNonce returns the Node.Nonce that the certificate of peer must hold. It finds none for other roles, or for a node that m lacks.
func (m *Map) FindNonce(peer rpc.Peer) (nonce uint64, found bool) {
	node := m.FindNode(ring.NodeID(peer.ID))
	if node == nil || peer.Role&(rpc.RoleNode|rpc.RoleDaemon) == 0 {
		return 0, false
	}
	return node.Nonce, true
}
