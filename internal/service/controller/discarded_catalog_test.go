package controller

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

var gatewayPeer = rpc.Peer{Role: rpc.RoleGateway, ID: 1}

// A restore with late clocks leaves a silent gateway above the controllers' revision, as this rollback without witnesses does.
func TestGatewayReplacesDiscardedCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16)
	c.stopControllers(1)
	revert := c.copyDisks(1)
	c.startControllers(1)
	c.createBucket("discarded")

	settings := config.Cluster{CredentialsPath: filepath.Join(t.TempDir(), "gateway.pem"), Controllers: c.addresses}
	testutil.RequireNoError(t, c.issueCredentials(gatewayPeer).Save(settings.CredentialsPath))
	var served atomic.Pointer[catalog.Map]
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		// The error is that of the canceled context, or leaves served unchanged.
		_ = member.RunStateless(t.Context(), settings, rpc.RoleGateway, func(ctx context.Context, connection *member.Connection) error {
			served.Store(connection.Follower.Current())
			<-ctx.Done()
			return nil
		})
	})
	testutil.WaitUntil(t, testTimeout, "the gateway has started", func() bool { return served.Load() != nil })
	c.stopControllers(1)
	revert()
	c.startControllers(1)
	testutil.WaitUntil(t, testTimeout, "the gateway follows again", func() bool { return served.Load().FindBucketByName("discarded") == nil })
}

func TestLeaderThatMayLackChangesDiscardsNoCatalog(t *testing.T) {
	t.Parallel()
	c := rollbackCases[0].startCluster(t)
	held, endpoint := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current(), c.newEndpoint(gatewayPeer)
	requireUnconfirmedRefusal := func() {
		request := &controlapi.PollRequest{Revision: held.Revision + 1000, Fingerprint: held.Fingerprint(), IsLinearizable: true}
		testutil.WaitUntil(t, testTimeout, "the leader has refused the poll", func() bool {
			_, err := controlapi.PollMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), request, time.Now().Add(testTimeout))
			refusal, found := errors.AsType[*rpc.Error](err)
			if found && refusal.Revision != 0 {
				t.Fatalf("refusal=%v has revision=%d, expected none", err, refusal.Revision)
			}
			return found && refusal.Code == rpc.CodeConflict
		})
	}
	requireUnconfirmedRefusal()
	c.startWaitingNodes(1, 2, 3, 4, 5)
	c.waitForStatus("the fork was found", func(status *controlapi.Status) bool { return status.ForkEvidence != "" })
	requireUnconfirmedRefusal()
}
