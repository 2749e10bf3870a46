package controller

import (
	"context"
	"time"

	"ringstore/internal/control"
	"ringstore/internal/enrollment"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
)

// serveCredentials registers the handlers that need the authority. None of them needs a leader, except
// for the join of a node.
func (c *controller) serveCredentials(mux *rpc.Mux) {
	authority, leaderClient := c.options.Authority, control.NewClient(sched.System{}, c.endpoint, c.controllerCount())
	server := &enrollment.Server{Authority: authority, Controllers: c.options.ControllerAddresses, AdmitNode: leaderClient.AdmitNode, Logger: c.logger}
	c.endpoint.HandleJoins(server.ServeJoin)
	control.RenewCertificateMethod.Handle(mux, func(caller rpc.Peer, request *control.RenewalRequest) (*control.RenewalReply, error) {
		if err := c.checkMayIssue(); err != nil {
			return nil, err
		}
		certificate, err := authority.Sign(caller, request.PublicKey)
		return &control.RenewalReply{Certificate: certificate}, err
	})
	control.CreateTokenMethod.Handle(mux, func(_ rpc.Peer, spec *control.TokenSpec) (*control.CreatedToken, error) {
		if err := c.checkMayIssue(); err != nil {
			return nil, err
		}
		created, err := server.Tokens.CreateToken(*spec, time.Now())
		if err == nil {
			created.ControllerID = c.id
			c.logger.Info("join token created", "token_id", created.Status.ID, "role", spec.Role, "max_uses", spec.MaxUseCount, "lifetime", spec.Lifetime)
		}
		return created, err
	})
	control.ListTokensMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*control.TokenList, error) {
		return &control.TokenList{Tokens: server.Tokens.ListTokens(time.Now())}, nil
	})
	control.RevokeTokenMethod.Handle(mux, func(_ rpc.Peer, request *control.TokenRevocation) (*control.TokenList, error) {
		return &control.TokenList{Tokens: server.Tokens.RevokeToken(request.ID)}, nil
	})
}

// checkMayIssue keeps a holder of a replaced authority's key from obtaining a certificate of the new one.
func (c *controller) checkMayIssue() error {
	if c.options.Credentials.IsReplacingAuthority() {
		return rpc.Errorf(rpc.CodeConflict, "controller_id=%d trusts two certificate authorities: finish their replacement first", c.id)
	}
	return nil
}

func (c *controller) renewOwnCertificate(ctx context.Context) {
	c.options.Credentials.RunRenewal(ctx, c.options.Authority.MakeSigner(c.endpoint.Peer()))
}

func (l *leader) admitNode(_ rpc.Peer, admission *control.NodeAdmission) (*control.NodeSpec, error) {
	// Controllers that have lost their state would issue the ID of an existing node.
	if err := l.restoration.checkNoOffers(); err != nil && l.machine.getMap().Revision == 0 {
		return nil, err
	}
	result, err := l.proposeAdmission(*admission)
	l.logger.Info("node admission", "node", admission.Node.Name, "node_id", result.Node, "address", admission.Node.Address, "is_existing", admission.IsExisting, "error", err)
	admitted := admission.Node
	admitted.ID = result.Node
	return &admitted, err
}
