package controller

import (
	"crypto/ed25519"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

var adminTokenSpec = controlapi.TokenSpec{Role: "admin", MaxUseCount: 2, Lifetime: time.Hour}

func startIssuingCluster(t *testing.T) *testCluster {
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16)
	c.stopControllers(c.listByRole()...)
	c.configure = func(options *Options) {
		keepWholeLog(options)
		options.Authority = c.authority
	}
	c.startControllers(1, 2, 3)
	return c
}

func (c *testCluster) joinAsAdministrator(created *controlapi.CreatedToken) error {
	client := testutil.MustSucceed(enrollment.Dial(c.t.Context(), enrollment.Token{
		Authority: c.issueCredentials(rpc.Peer{Role: rpc.RoleAdmin}).AuthorityFingerprint(),
		Secret:    created.Secret, ControllerAddress: c.addresses[created.ControllerID-1],
	}))
	defer client.Close()
	_, err := client.Join(c.t.Context(), enrollment.Application{Role: rpc.RoleAdmin})
	return err
}

func TestRevokedAdministratorGetsNothingFromALoneController(t *testing.T) {
	t.Parallel()
	c, revoked := startIssuingCluster(t), pki.NewIdentity(rpc.RoleAdmin)
	c.administer(controlapi.AdminChange{RevokeIdentity: revoked.String()})
	c.stopControllers(c.listByRole()...)
	c.startControllers(1)
	c.waitForProbe(2, 1, func(*probeReply) bool { return true })
	client := c.newClient(revoked).WithTimeout(3 * time.Second)
	_, err := client.CreateToken(adminTokenSpec)
	requireCode(t, err, rpc.CodeUnavailable)
	_, err = client.RenewCertificate(make(ed25519.PublicKey, ed25519.PublicKeySize))
	requireCode(t, err, rpc.CodeUnavailable)

	c.startControllers(2)
	_, err = client.WithTimeout(testTimeout).CreateToken(adminTokenSpec)
	requireCode(t, err, rpc.CodeForbidden)
}

func TestTokenCallsOfRevokedAdministratorAtRestartedController(t *testing.T) {
	t.Parallel()
	c, revoked := startIssuingCluster(t), pki.NewIdentity(rpc.RoleAdmin)
	c.administer(controlapi.AdminChange{RevokeIdentity: revoked.String()})
	c.stopControllers(c.listByRole()...)
	c.startControllers(1)
	endpoint := c.newEndpoint(revoked)
	c.waitForProbe(2, 1, func(*probeReply) bool { return true })
	sendCalls := func(endpoint *rpc.Endpoint) []rpc.Code {
		peer, deadline := controlapi.ControllerPeer(1), time.Now().Add(testTimeout)
		_, listErr := controlapi.ListTokensMethod.Call(sched.System{}, endpoint, peer, &rpc.Empty{}, deadline)
		_, revokeErr := controlapi.RevokeTokenMethod.Call(sched.System{}, endpoint, peer, &controlapi.TokenRevocation{ID: "token"}, deadline)
		return []rpc.Code{rpc.GetCode(listErr), rpc.GetCode(revokeErr)}
	}
	for _, code := range sendCalls(endpoint) {
		if code != rpc.CodeNotLeader && code != rpc.CodeForbidden {
			t.Errorf("code=%v without a majority, expected a refusal", code)
		}
	}
	c.startControllers(2)
	c.getStatus()
	testutil.WaitUntil(t, testTimeout, "both calls were forbidden", func() bool {
		return slices.Equal(sendCalls(endpoint), []rpc.Code{rpc.CodeForbidden, rpc.CodeForbidden})
	})
}

func TestTokenEndsWithTheRevocationOfItsCreator(t *testing.T) {
	t.Parallel()
	c, creator := startIssuingCluster(t), pki.NewIdentity(rpc.RoleAdmin)
	c.listByRole()
	created := testutil.MustSucceed(c.newClient(creator).CreateToken(adminTokenSpec))
	testutil.RequireNoError(t, c.joinAsAdministrator(created))
	c.administer(controlapi.AdminChange{RevokeIdentity: creator.String()})
	requireCode(t, c.joinAsAdministrator(created), rpc.CodeForbidden)
}

func TestRevokedAdministratorCannotRestore(t *testing.T) {
	runInVirtualTime(t, testRevokedAdministratorCannotRestore)
}

func testRevokedAdministratorCannotRestore(t *testing.T) {
	c, revoked := startCluster(t, 1, useShortTimeouts), pki.NewIdentity(rpc.RoleAdmin)
	c.initialize(5, 16)
	c.startNodes(5)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.administer(controlapi.AdminChange{RevokeIdentity: revoked.String()})
	c.eraseControllers(1)
	c.startControllers(1)
	_, err := c.newClient(revoked).Restore(backup, true)
	requireCode(t, err, rpc.CodeForbidden)
}

func TestRevokedAdministratorGetsNoTokenBeforeTheRestore(t *testing.T) {
	t.Parallel()
	c, revoked := startIssuingCluster(t), pki.NewIdentity(rpc.RoleAdmin)
	c.startNodes(5)
	c.administer(controlapi.AdminChange{RevokeIdentity: revoked.String()})
	c.eraseControllers(1, 2, 3)
	c.startControllers(1, 2, 3)
	client := c.newClient(revoked)
	testutil.WaitUntil(t, testTimeout, "tokens were refused", func() bool {
		_, err := client.CreateToken(adminTokenSpec)
		return rpc.GetCode(err) == rpc.CodeConflict
	})
}

func TestEmptyControllersServeOnlyAHolderOfTheAuthority(t *testing.T) {
	t.Parallel()
	c, revoked, founder := startIssuingCluster(t), pki.NewIdentity(rpc.RoleAdmin), pki.NewIdentity(rpc.RoleAdmin)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.administer(controlapi.AdminChange{RevokeIdentity: revoked.String()})
	c.startFollower(rpc.NodePeer(1)).Close()
	c.eraseControllers(1, 2, 3)
	c.startControllers(1)
	proof := c.authority.ProvePossession(founder)
	client := c.newClient(revoked).WithAuthorityProof(proof)
	_, err := client.CreateToken(adminTokenSpec)
	requireCode(t, err, rpc.CodeForbidden)
	testutil.MustSucceed(c.newClient(founder).WithAuthorityProof(proof).CreateToken(adminTokenSpec))

	c.startControllers(2, 3)
	_, err = client.Administer(controlapi.AdminChange{Initialize: &controlapi.ClusterSpec{PartitionCount: 16}})
	requireCode(t, err, rpc.CodeForbidden)
	_, err = client.Restore(backup, true)
	requireCode(t, err, rpc.CodeForbidden)

	// This backup claims to be newer than the catalog with the revocation.
	old := testutil.MustSucceed(state.Decode(backup))
	c.startWaitingFollower(rpc.NodePeer(1))
	_, err = client.Restore(testutil.MustSucceed(state.PrepareRestore(old, old.Map())), true)
	requireCode(t, err, rpc.CodeForbidden)
	testutil.MustSucceed(c.admin.Restore(backup, true))
}

// Each confirmation of the leader takes longer than the attempts within identityCheckTimeout.
func TestCredentialsAreIssuedWithSlowDisks(t *testing.T) {
	runInVirtualTime(t, testCredentialsAreIssuedWithSlowDisks)
}

func testCredentialsAreIssuedWithSlowDisks(t *testing.T) {
	var syncDuration atomic.Int64
	c := startIssuingCluster(t)
	c.stopControllers(c.listByRole()...)
	configure := c.configure
	c.configure = func(options *Options) {
		configure(options)
		options.ElectionTimeout = 2 * time.Second
		options.syncFile = func(*os.File) error {
			time.Sleep(time.Duration(syncDuration.Load()))
			return nil
		}
	}
	c.startControllers(1, 2, 3)
	c.listByRole()
	syncDuration.Store(int64(600 * time.Millisecond))
	defer syncDuration.Store(0)
	client := c.admin.WithTimeout(testTimeout)
	_, err := client.CreateToken(adminTokenSpec)
	testutil.RequireNoError(t, err)
	_, err = client.RenewCertificate(make(ed25519.PublicKey, ed25519.PublicKeySize))
	testutil.RequireNoError(t, err)
}
