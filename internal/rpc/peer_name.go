package rpc

import (
	"fmt"
	"strconv"
	"strings"
)

// roleNames is indexed by the bit position of the role. The names are part of the certificate format.
var roleNames = [...]string{"controller", "node", "gateway", "daemon", "admin"}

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

// String returns a name such as "node-7".
func (p Peer) String() string { return fmt.Sprintf("%v-%d", p.Role, p.ID) }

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
