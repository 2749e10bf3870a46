package controller

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

func (c *testCluster) joinAsNode(spec controlapi.NodeSpec) []*pki.Credentials {
	created := testutil.MustSucceed(c.admin.CreateToken(controlapi.TokenSpec{Role: "node", MaxUseCount: 1, Lifetime: time.Hour}))
	client := testutil.MustSucceed(enrollment.Dial(c.t.Context(), enrollment.Token{
		Authority: c.issueCredentials(rpc.Peer{Role: rpc.RoleAdmin}).AuthorityFingerprint(),
		Secret:    created.Secret, ControllerAddress: c.addresses[created.ControllerID-1],
	}))
	defer client.Close()
	return testutil.MustSucceed(client.Join(c.t.Context(), enrollment.Application{Role: rpc.RoleNode, Node: spec})).Credentials
}

func (c *testCluster) renewCredentials(credentials *pki.Credentials) error {
	endpoint := rpc.NewEndpoint(credentials, func(peer rpc.Peer) (string, bool) { return controlapi.ResolveController(c.addresses, peer) })
	defer endpoint.Close()
	return credentials.Renew(controlapi.NewClient(sched.System{}, endpoint, len(c.addresses)).WithTimeout(testTimeout).RenewCertificate)
}

func TestDroppedNodeIsRefusedAfterItsIDIsIssuedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.Authority = c.authority
	}
	restoreAndJoin := func(nodeIndex int) []*pki.Credentials {
		c.eraseControllers(1)
		c.startControllers(1)
		testutil.MustSucceed(c.admin.WithAuthorityProof(c.authority.ProvePossession(rpc.Peer{Role: rpc.RoleAdmin})).Restore(backup, true))
		return c.joinAsNode(statetest.MakeNodeSpec(nodeIndex))
	}
	dropped, present := restoreAndJoin(6), restoreAndJoin(7)
	for index := range 2 {
		if dropped[index].Peer() != present[index].Peer() {
			t.Fatalf("the restores have issued %v and %v, expected one ID", dropped[index].Peer(), present[index].Peer())
		}
		requireCode(t, c.renewCredentials(dropped[index]), rpc.CodeForbidden)
		// The second renewal presents the renewed certificate.
		testutil.RequireNoError(t, errors.Join(c.renewCredentials(present[index]), c.renewCredentials(present[index])))
	}
}

// Empty controllers that no node has polled issue the IDs of the initial nodes again.
func TestNodeThatJoinsEmptyControllersIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.Authority = c.authority
	}
	c.admin = c.admin.WithAuthorityProof(c.authority.ProvePossession(rpc.Peer{Role: rpc.RoleAdmin}))
	c.eraseControllers(1)
	c.startControllers(1)
	joined := append(c.joinAsNode(statetest.MakeNodeSpec(6)), c.joinAsNode(statetest.MakeNodeSpec(6))...)
	c.initialize(5, 16)
	for _, credentials := range joined {
		testutil.RequireNoError(t, c.renewCredentials(credentials))
	}
	c.eraseControllers(1)
	c.startControllers(1)
	joined = append(joined, c.joinAsNode(statetest.MakeNodeSpec(7))...)
	testutil.MustSucceed(c.admin.Restore(backup, true))
	for _, credentials := range joined {
		requireCode(t, c.renewCredentials(credentials), rpc.CodeForbidden)
	}
}

func TestNodeOfASecondInitializationIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.Authority = c.authority
	}
	c.admin = c.admin.WithAuthorityProof(c.authority.ProvePossession(rpc.Peer{Role: rpc.RoleAdmin}))
	spec, peer := statetest.MakeClusterSpec(5, 16), rpc.NodePeer(1)
	spec.NeedsNonce = true
	initializeAndIssue := func() *pki.Credentials {
		c.eraseControllers(1)
		c.startControllers(1)
		c.administer(controlapi.AdminChange{Initialize: &spec})
		m := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current()
		return testutil.MustSucceed(c.authority.WithNonce(m.Nodes[1].Nonce).Issue(peer))
	}
	original := initializeAndIssue()
	backup := testutil.MustSucceed(c.admin.Backup())
	dropped := initializeAndIssue()
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup, true))
	requireCode(t, c.renewCredentials(dropped), rpc.CodeForbidden)
	testutil.RequireNoError(t, c.renewCredentials(original))
}
