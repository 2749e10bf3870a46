package rpc

import (
	"fmt"
	"strconv"
	"strings"
)

// roleNames is indexed by the bit position of the role. The names are part of the certificate format.
var roleNames = [...]string{"controller", "node", "gateway", "daemon", "admin", "observer"}

// String returns the names of the roles in the set, separated by "|".
func (r Role) String() string {
	var names []string
	for position, name := range roleNames {
		if r&(1<<position) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "|")
}

// String returns the name in certificates and revocations, such as "node-7".
func (p Peer) String() string { return fmt.Sprintf("%v-%d", p.Role, p.ID) }

// Format implements fmt.Formatter. It prints a node as "node(id=7)" and its daemon as "daemon(node_id=7)",
// because an administrator may have given the name "node-7" to a node with another ID. The same holds for controllers.
func (p Peer) Format(state fmt.State, verb rune) {
	text := p.String()
	switch p.Role {
	case RoleNode, RoleController:
		text = fmt.Sprintf("%v(id=%d)", p.Role, p.ID)
	case RoleDaemon:
		text = fmt.Sprintf("daemon(node_id=%d)", p.ID)
	}
	fmt.Fprintf(state, fmt.FormatString(state, verb), text)
}

// ParsePeer is the inverse of Peer.String for a peer with exactly one role.
func ParsePeer(name string) (Peer, error) {
	roleName, idText, _ := strings.Cut(name, "-")
	id, err := strconv.ParseUint(idText, 10, 32)
	for position := range roleNames {
		if err == nil && roleNames[position] == roleName {
			return Peer{Role: 1 << position, ID: uint32(id)}, nil
		}
	}
	return Peer{}, fmt.Errorf("peer name %q is not of the form ROLE-ID", name)
}
