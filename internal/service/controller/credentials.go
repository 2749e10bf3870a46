package controller

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// identityCheckTimeout is below the timeout of a client's attempt.
const identityCheckTimeout = 1500 * time.Millisecond

// serveCredentials registers the handlers that need the authority. Every controller serves them.
func (c *controller) serveCredentials(mux *rpc.Mux) {
	authority, leaderClient := c.options.Authority, controlapi.NewDirectoryClient(sched.System{}, c.endpoint, c.directory)
	server := &enrollment.Server{
		Authority: authority, Controllers: c.directory, AdmitNode: leaderClient.AdmitNode, Logger: c.logger,
		AdmitController: func(address string) (catalog.ControllerSet, error) { return c.admitController(leaderClient, address) },
		CheckCreator:    func(creator rpc.Peer) error { return c.checkIdentity(leaderClient.CheckIdentity, creator) },
	}
	// The leader waits for its own confirmation without a timeout, because a client extends its attempts for a slow leader.
	queryLeader := func(peer rpc.Peer) error {
		if l := c.leader.Load(); l != nil {
			_, err := l.answerIdentityQuery(c.endpoint.Peer(), &controlapi.IdentityQuery{Identity: peer.String()})
			return err
		}
		return leaderClient.WithTimeout(identityCheckTimeout).CheckIdentity(peer)
	}
	checkMayIssue := func(caller rpc.Peer) error {
		return cmp.Or(c.checkAuthority(), c.checkIdentity(queryLeader, caller))
	}
	c.endpoint.HandleJoins(server.ServeJoin)
	controlapi.RenewCertificateMethod.Handle(mux, func(caller rpc.Peer, request *controlapi.RenewalRequest) (*controlapi.RenewalReply, error) {
		if err := checkMayIssue(caller); err != nil {
			return nil, err
		}
		certificate, err := authority.WithNonce(request.CallerNonce).Sign(caller, request.PublicKey)
		return &controlapi.RenewalReply{Certificate: certificate}, err
	})
	controlapi.CreateTokenMethod.Handle(mux, func(caller rpc.Peer, spec *controlapi.TokenSpec) (*controlapi.CreatedToken, error) {
		// This check is first, so that a restore between the two cannot make both pass.
		bootstrapErr := c.checkMayBootstrap(caller, spec.AuthorityProof)
		if err := cmp.Or(checkMayIssue(caller), bootstrapErr); err != nil {
			return nil, err
		}
		spec.AuthorityProof = nil
		created, err := server.Tokens.CreateToken(*spec, caller, time.Now())
		if err == nil {
			created.ControllerID = c.id
			c.logger.Info("join token created", "token_id", created.Status.ID, "creator", caller.String(), "role", spec.Role,
				"max_uses", spec.MaxUseCount, "lifetime", spec.Lifetime)
		}
		return created, err
	})
	controlapi.ListTokensMethod.Handle(mux, func(caller rpc.Peer, _ *rpc.Empty) (*controlapi.TokenList, error) {
		if err := c.checkIdentity(queryLeader, caller); err != nil {
			return nil, err
		}
		server.Tokens.RevokeByCreator(c.machine.getMap().IsRevoked)
		return &controlapi.TokenList{Tokens: server.Tokens.ListTokens(time.Now())}, nil
	})
	controlapi.RevokeTokenMethod.Handle(mux, func(caller rpc.Peer, request *controlapi.TokenRevocation) (*controlapi.TokenList, error) {
		if err := c.checkIdentity(queryLeader, caller); err != nil {
			return nil, err
		}
		c.logger.Info("join token revocation", "caller", caller.String(), "token_id", fmt.Sprintf("%.64s", request.ID))
		return &controlapi.TokenList{Tokens: server.Tokens.RevokeToken(request.ID)}, nil
	})
}

// checkMayBootstrap limits a controller without a catalog, which knows no revocation, to callers that could issue any
// certificate themselves. While another controller may have a catalog, its error redirects the client.
func (c *controller) checkMayBootstrap(caller rpc.Peer, proof []byte) error {
	if authority := c.options.Authority; authority == nil || c.machine.getMap().Revision > 0 || authority.VerifyPossession(caller, proof) {
		return nil
	}
	code := rpc.CodeNotLeader
	if c.isBlank.Load() || c.leader.Load() != nil {
		code = rpc.CodeForbidden
	}
	return rpc.Errorf(code, "controller_id=%d has no catalog to confirm that %v is not revoked: run the command where authority.pem is",
		c.id, caller)
}

// checkIdentity asks the leader whether peer is revoked, because this controller may not have applied the
// revocation. Blank controllers have no leader yet, and must admit each other and the administrator who restores them.
func (c *controller) checkIdentity(queryLeader func(rpc.Peer) error, peer rpc.Peer) error {
	if c.isBlank.Load() && c.machine.getMap().Revision == 0 {
		return nil
	}
	err := queryLeader(peer)
	if rpc.GetCode(err) == rpc.CodeUnavailable {
		redirect := rpc.ToError(c.makeRedirect())
		redirect.Message = fmt.Sprintf("credentials and tokens are served only while a majority of the controllers confirms that %v is not revoked", peer)
		if l := c.leader.Load(); l != nil && l.isUnconfirmed() {
			redirect.Message = rpc.ToError(controlapi.ErrUnconfirmed).Message
		}
		return redirect
	}
	return err
}

func (l *leader) answerIdentityQuery(_ rpc.Peer, query *controlapi.IdentityQuery) (*rpc.Empty, error) {
	peer, err := rpc.ParsePeer(query.Identity)
	if err := cmp.Or(err, l.reads.Run(), l.waitUntilConfirmed(queryConfirmationTimeout)); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, cmp.Or(l.checkNoRestoreIsDue(), state.CheckNotRevoked(l.machine.getMap(), peer))
}

// checkNoRestoreIsDue refuses while only the nodes hold the catalog, with its IDs and revocations.
func (l *leader) checkNoRestoreIsDue() error {
	if l.machine.getMap().Revision > 0 {
		return nil
	}
	return l.restoration.checkNoOffers()
}

// checkAuthority keeps a holder of a replaced authority's key from obtaining a certificate of the new one.
func (c *controller) checkAuthority() error {
	if c.options.Credentials.IsReplacingAuthority() {
		return rpc.Errorf(rpc.CodeConflict, "controller_id=%d trusts two certificate authorities: finish their replacement first", c.id)
	}
	return nil
}

func (c *controller) renewOwnCertificate(ctx context.Context) {
	c.options.Credentials.RunRenewal(ctx, c.options.Authority.MakeSigner(c.endpoint.Peer()))
}

func (l *leader) admitNode(_ rpc.Peer, admission *controlapi.NodeAdmission) (*controlapi.NodeSpec, error) {
	// Controllers that have lost their state would issue the ID of an existing node.
	if err := l.checkNoRestoreIsDue(); err != nil {
		return nil, err
	}
	result, err := l.proposeAdmission(*admission)
	l.logger.Info("node admission", "node", admission.Node.Name, "node_id", result.Node, "address", admission.Node.Address,
		"is_existing", admission.IsExisting, "error", err)
	admitted := admission.Node
	admitted.ID, admitted.Nonce = result.Node, result.NodeNonce
	return &admitted, err
}
