package enrollment

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"

	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// Client is a verified connection to the controller that created a token. It serves one Join.
type Client struct {
	net.Conn
	token Token
}

// Membership is the result of a join.
type Membership struct {
	// Credentials holds those of the requested role, and for a node then those of its daemon.
	Credentials []*pki.Credentials
	// Authority is nil unless the host joined as a controller.
	Authority   *pki.Authority
	Controllers []string
	// ControllerVersion is the catalog.ControllerSet.Version of Controllers.
	ControllerVersion uint64
}

// Dial does not use the token up. The caller must Close the result.
func Dial(ctx context.Context, token Token) (*Client, error) {
	dialer := tls.Dialer{Config: pki.MakeJoinConfig(token.Authority)}
	connection, err := dialer.DialContext(ctx, "tcp", token.ControllerAddress)
	if err != nil {
		return nil, fmt.Errorf("connect to controller_address=%q: %w", token.ControllerAddress, err)
	}
	return &Client{connection, token}, nil
}

// Join generates private keys and obtains their certificates.
func (c *Client) Join(ctx context.Context, application Application) (*Membership, error) {
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	outgoing := request{Application: application, Secret: c.token.Secret}
	var privateKeys []ed25519.PrivateKey
	for range application.listRoles() {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		outgoing.PublicKeys, privateKeys = append(outgoing.PublicKeys, publicKey), append(privateKeys, privateKey)
	}
	var received reply
	err := json.NewEncoder(c).Encode(outgoing)
	if err == nil {
		err = readMessage(c, &received)
	}
	if err != nil {
		return nil, fmt.Errorf("no reply from controller_address=%q; repeat the command: %w", c.token.ControllerAddress, err)
	}
	return received.makeMembership(application.Role, privateKeys)
}

func (r *reply) makeMembership(role rpc.Role, privateKeys []ed25519.PrivateKey) (_ *Membership, err error) {
	if r.Error != nil {
		return nil, r.Error
	}
	if len(r.Certificates) != len(privateKeys) {
		return nil, fmt.Errorf("the reply has certificate_count=%d, expected %d", len(r.Certificates), len(privateKeys))
	}
	membership := &Membership{
		Controllers: r.Controllers, ControllerVersion: r.ControllerVersion, Credentials: make([]*pki.Credentials, len(privateKeys)),
	}
	for index, privateKey := range privateKeys {
		if membership.Credentials[index], err = pki.ImportCredentials(privateKey, r.Certificates[index], r.AuthorityCertificate); err != nil {
			return nil, err
		}
	}
	if role == rpc.RoleController {
		membership.Authority, err = pki.ImportAuthority(r.AuthorityKey, r.AuthorityCertificate)
	}
	return membership, err
}
