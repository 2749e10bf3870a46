package controlapi

import "ringstore/internal/transport/rpc"

//go:generate go tool msgp -file master_key.go -io=false -tests=false

// EncodedMasterKey holds the result of keyring.MasterKey.Encode. It never enters the Raft log.
type EncodedMasterKey struct {
	PEM []byte
	// AuthorityProof is set by Client, and needed only by controllers without a catalog.
	AuthorityProof []byte `msg:",omitempty"`
	// LostKeyIDs has elements of Status.MissingFormerKeyIDs that an installation declares lost. It needs rpc.GateLostMasterKey.
	LostKeyIDs []string `msg:",omitempty"`
}

var (
	// FetchMasterKeyMethod is served by the leader, and by every node with a gateway.
	FetchMasterKeyMethod = rpc.NewMethod[rpc.Empty, EncodedMasterKey](rpc.ControllerMethods+48, "control.fetch_master_key",
		rpc.RoleNode|rpc.RoleGateway)
	// InstallMasterKeyMethod needs rpc.GateEncryption.
	InstallMasterKeyMethod = rpc.NewMethod[EncodedMasterKey, ChangeReply](rpc.ControllerMethods+49, "control.install_master_key",
		rpc.RoleAdmin)
)

// FetchMasterKey returns the leader's master key.
func (c *Client) FetchMasterKey() (*EncodedMasterKey, error) {
	return callLeader(c, FetchMasterKeyMethod, &rpc.Empty{}, queryAttemptTimeout)
}

// InstallMasterKey adds a key to that of the controllers, and waits until the nodes have applied its ID.
func (c *Client) InstallMasterKey(encoded []byte, lostKeyIDs ...string) (*ChangeReply, error) {
	return checkInForce(callLeader(c, InstallMasterKeyMethod, &EncodedMasterKey{encoded, c.authorityProof, lostKeyIDs}, changeAttemptTimeout))
}
