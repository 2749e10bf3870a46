package enrollment

import (
	"crypto/ed25519"
	"encoding/json"
	"io"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// A connection with rpc.JoinProtocol carries one request and one reply, both in JSON.
const maxMessageSize = 64 << 10

// Application says as what a host joins.
type Application struct {
	// Role is not rpc.RoleDaemon: a node also receives the credentials of its daemon.
	Role rpc.Role
	// A controller has either ControllerID or ControllerAddress. An address that no controller has adds one.
	ControllerID      uint32
	ControllerAddress string `json:",omitempty"`
	// Node has no ID.
	Node controlapi.NodeSpec
	// JoinID is a random secret that a host presents again when it repeats its join, or empty.
	JoinID string
}

func (a Application) listRoles() []rpc.Role {
	if a.Role == rpc.RoleNode {
		return []rpc.Role{rpc.RoleNode, rpc.RoleDaemon}
	}
	return []rpc.Role{a.Role}
}

type request struct {
	Application
	Secret []byte
	// PublicKeys is in the order of listRoles.
	PublicKeys []ed25519.PublicKey
}

type reply struct {
	Error *rpc.Error
	// Certificates is in the order of request.PublicKeys.
	Certificates         [][]byte
	AuthorityCertificate []byte
	// AuthorityKey goes only to a controller.
	AuthorityKey ed25519.PrivateKey
	Controllers  []string
	// ControllerVersion is the catalog.ControllerSet.Version of Controllers.
	ControllerVersion uint64 `json:",omitempty"`
}

func readMessage(reader io.Reader, message any) error {
	return json.NewDecoder(io.LimitReader(reader, maxMessageSize)).Decode(message)
}
