package controlapi

import (
	"crypto/ed25519"
	"errors"

	"ringstore/internal/transport/rpc"
)

// identityAttemptTimeout leaves the time to ask another controller within one attempt of the original caller.
const identityAttemptTimeout = queryAttemptTimeout / 2

// The methods that every controller serves by itself, so that they work before a Raft group exists.
var (
	RenewCertificateMethod = rpc.NewMethod[RenewalRequest, RenewalReply](rpc.ControllerMethods+64, "control.renew_certificate", followerRoles)
	CreateTokenMethod      = rpc.NewMethod[TokenSpec, CreatedToken](rpc.ControllerMethods+65, "control.create_token", rpc.RoleAdmin)
	ListTokensMethod       = rpc.NewMethod[rpc.Empty, TokenList](rpc.ControllerMethods+66, "control.list_tokens", rpc.OperatorRoles)
	RevokeTokenMethod      = rpc.NewMethod[TokenRevocation, TokenList](rpc.ControllerMethods+67, "control.revoke_token", rpc.RoleAdmin)
)

// AdmitNodeMethod is how the controller that has checked a token asks the leader for the node's ID.
var AdmitNodeMethod = rpc.NewMethod[NodeAdmission, NodeSpec](rpc.ControllerMethods+68, "control.admit_node", rpc.RoleController)

// CheckIdentityMethod is how a controller that issues credentials learns of every committed revocation.
var CheckIdentityMethod = rpc.NewMethod[IdentityQuery, rpc.Empty](rpc.ControllerMethods+69, "control.check_identity", rpc.RoleController)

// WithAuthorityProof returns a Client that presents proof, from pki.Authority.ProvePossession, to controllers without a catalog.
func (c *Client) WithAuthorityProof(proof []byte) *Client {
	client := *c
	client.authorityProof = proof
	return &client
}

// CheckIdentity returns an error with rpc.CodeForbidden if peer was revoked before the call.
func (c *Client) CheckIdentity(peer rpc.Peer) error {
	_, err := callLeader(c, CheckIdentityMethod, &IdentityQuery{Identity: peer.String()}, identityAttemptTimeout)
	return err
}

// RenewCertificate returns a new certificate of the caller.
func (c *Client) RenewCertificate(publicKey ed25519.PublicKey) ([]byte, error) {
	reply, err := callLeader(c, RenewCertificateMethod, &RenewalRequest{PublicKey: publicKey}, queryAttemptTimeout)
	if err != nil {
		return nil, err
	}
	return reply.Certificate, nil
}

// AdmitNode returns the spec of admission with the node's ID.
func (c *Client) AdmitNode(admission NodeAdmission) (*NodeSpec, error) {
	return callLeader(c, AdmitNodeMethod, &admission, changeAttemptTimeout)
}

// CreateToken creates a join token at the first controller that answers.
func (c *Client) CreateToken(spec TokenSpec) (*CreatedToken, error) {
	spec.AuthorityProof = c.authorityProof
	return callLeader(c, CreateTokenMethod, &spec, queryAttemptTimeout)
}

// ListTokens returns the tokens of the controllers that answer, and the addresses of the others.
// It fails if none answers, or if one refuses the caller.
func (c *Client) ListTokens() (tokens []TokenStatus, silentAddresses []string, err error) {
	return collectTokens(c, ListTokensMethod, &rpc.Empty{})
}

// RevokeToken returns the token that it deleted, if any, and the addresses of the controllers that did not answer.
func (c *Client) RevokeToken(id string) (tokens []TokenStatus, silentAddresses []string, err error) {
	return collectTokens(c, RevokeTokenMethod, &TokenRevocation{id})
}

func collectTokens[Request rpc.Message](c *Client, method *rpc.Method[Request, *TokenList],
	request Request) (tokens []TokenStatus, silentAddresses []string, _ error) {
	// A token may be at a controller that has joined since the last command.
	for _, id := range c.listControllerIDs() {
		set, err := ListControllersMethod.Call(c.runtime, c.transport, ControllerPeer(id), &rpc.Empty{}, c.runtime.Now().Add(peerFetchTimeout))
		if err == nil {
			c.learnControllers(*set)
		}
	}
	var errs []error
	ids := c.listControllerIDs()
	for _, id := range ids {
		if reply, err := method.Call(c.runtime, c.transport, ControllerPeer(id), request, c.runtime.Now().Add(changeAttemptTimeout)); err == nil {
			tokens = append(tokens, reply.Tokens...)
		} else if rpc.GetCode(err) == rpc.CodeForbidden {
			// The other controllers may not have applied the caller's revocation yet.
			return nil, nil, err
		} else {
			silentAddresses, errs = append(silentAddresses, c.formatController(id)), append(errs, err)
		}
	}
	if len(errs) == len(ids) {
		return nil, silentAddresses, errors.Join(errs...)
	}
	return tokens, silentAddresses, nil
}
