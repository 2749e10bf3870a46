package catalog

import (
	"maps"
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// ParseRevocableIdentity accepts the identity of a gateway, an administrator or an observer. A node and its daemon
// are revoked through Node.IsRevoked instead.
func ParseRevocableIdentity(identity string) (rpc.Peer, error) {
	peer, err := rpc.ParsePeer(identity)
	if err != nil || peer.Role != rpc.RoleGateway && !peer.Role.IsOperator() {
		return rpc.Peer{}, rpc.Errorf(rpc.CodeInvalid, "identity=%.140q is not of the form gateway-ID, admin-ID or observer-ID", identity)
	}
	return peer, nil
}

// IsRevoked reports whether every process must refuse the credentials of peer.
func (m *Map) IsRevoked(peer rpc.Peer) bool {
	if peer.Role&(rpc.RoleNode|rpc.RoleDaemon) == 0 {
		return m.revokedPeers[peer]
	}
	node := m.FindNode(ring.NodeID(peer.ID))
	return node != nil && node.IsRevoked
}

func (m *Map) applyRevocations(identities []string) error {
	if len(identities) == 0 {
		return nil
	}
	m.revokedPeers = maps.Collect(maps.All(m.revokedPeers))
	for _, identity := range identities {
		peer, err := ParseRevocableIdentity(identity)
		if err != nil {
			return err
		}
		m.revokedPeers[peer] = true
	}
	return nil
}

func (m *Map) listRevokedIdentities() (identities []string) {
	for peer := range m.revokedPeers {
		identities = append(identities, peer.String())
	}
	slices.Sort(identities)
	return identities
}
