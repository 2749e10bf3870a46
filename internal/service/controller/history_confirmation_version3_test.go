package controller

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func useVersion3(options *Options) {
	useShortTimeouts(options)
	options.supportedVersion = rpc.ClusterVersion3
}

// startRolledBackCluster returns a cluster whose nodes have stopped, and whose controller has lost a change that only node 1 holds.
func startRolledBackCluster(t *testing.T) *testCluster {
	c := startCluster(t, 1, useVersion3)
	c.initialize(6, 16, "node-down-after=1h")
	nodes := c.startNodes(6)
	for _, node := range nodes[2:] {
		node.Close()
	}
	c.stopControllers(1)
	revert := c.copyDisks(1)
	c.startControllers(1)
	c.administer(controlapi.AdminChange{PauseRemovals: true})
	c.syncFollower(nodes[1].Follower)
	nodes[1].Close()
	revert()
	c.startControllers(1)
	return c
}

func TestRolledBackControllersAcceptNoRecoveryWithoutNodes(t *testing.T) {
	t.Parallel()
	c := startRolledBackCluster(t)
	for _, change := range []controlapi.AdminChange{makeNodeRemoval("node-6"), {OrderRebuild: new(controlapi.RebuildRequest)}} {
		_, err := c.admin.Administer(change)
		requireCode(t, err, rpc.CodeUnavailable)
	}
}

func TestAdministratorWaitsUntilNodesConfirmTheCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useVersion3)
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
	}
	c.waitForReplication()
	c.stopControllers(1, 2, 3)
	c.startControllers(2, 3)
	administrator := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin})
	for id := range ring.NodeID(3) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := administrator.WaitUntilConfirmed(ctx); !errors.Is(err, controlapi.ErrUnconfirmed) {
			t.Errorf("node_count=%d: error=%v, expected %v", id, err, controlapi.ErrUnconfirmed)
		}
		cancel()
		c.syncFollower(c.startFollower(rpc.NodePeer(id + 1)))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.MustSucceed(administrator.WaitUntilConfirmed(ctx))
}

// A pause needs no confirmed history. It stands for the commands that wait only until the running nodes have polled.
func TestRestartedControllersDelayEveryCommandUntilTheNodesPoll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useVersion3)
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
	}
	c.stopControllers(1)
	c.configure = func(options *Options) {
		useVersion3(options)
		options.followerTimeout = testTimeout
	}
	c.startControllers(1)
	revision := c.getStatus().Revision
	// The timeout outlasts the wait of a pause for earlier permits.
	_, err := c.admin.WithTimeout(6 * time.Second).Administer(controlapi.AdminChange{PauseRemovals: true})
	requireCode(t, err, rpc.CodeUnavailable)
	if actual := c.getStatus().Revision; actual != revision {
		t.Errorf("revision=%d, expected %d", actual, revision)
	}
}

func TestRestartedControllersAcceptNoChangeBeforeTheNodesPoll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useVersion3)
	c.initialize(5, 16, "node-down-after=1h")
	nodes := c.startNodes(5)
	c.stopControllers(1)
	revert := c.copyDisks(1)
	c.startControllers(1)
	c.createBucket("footage")
	for _, node := range nodes[1:] {
		c.syncFollower(node.Follower)
		node.Close()
	}
	revert()
	c.configure = func(options *Options) {
		useVersion3(options)
		options.followerTimeout = testTimeout
	}
	c.startControllers(1)
	revision := c.getStatus().Revision
	_, err := c.admin.WithTimeout(time.Second).ChangeBucket(makeBucketCreation("scratch"))
	requireCode(t, err, rpc.CodeUnavailable)
	c.startWaitingFollower(rpc.NodePeer(ring.NodeID(1)))
	testutil.WaitUntil(t, testTimeout, "the fork was found", func() bool { return c.getStatus().ForkEvidence != "" })
	if actual := c.getStatus().Revision; actual != revision {
		t.Errorf("revision=%d, expected %d", actual, revision)
	}
}

func TestRestartedControllersAcknowledgeNoChangeWithoutNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useVersion3)
	c.initialize(5, 16)
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
	}
	c.stopControllers(1)
	c.startControllers(1)
	_, err := c.admin.CreateTenant("studio")
	requireCode(t, err, rpc.CodeUnavailable)
	_, err = c.admin.ChangeBucket(makeBucketCreation("footage"))
	requireCode(t, err, rpc.CodeUnavailable)
	for node := range ring.NodeID(3) {
		c.syncFollower(c.startFollower(rpc.NodePeer(node + 1)))
	}
	testutil.MustSucceed(c.admin.CreateTenant("studio"))
	testutil.MustSucceed(c.admin.ChangeBucket(makeBucketCreation("footage")))
}

func TestRolledBackControllersRefuseChangesUntilRestored(t *testing.T) {
	t.Parallel()
	for _, forkedChangeCount := range []int{0, 20} {
		t.Run(fmt.Sprintf("forked_change_count=%d", forkedChangeCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, useVersion3)
			c.initialize(5, 16, "node-down-after=1h")
			nodes := c.startNodes(5)
			c.stopControllers(c.listByRole()...)
			revert := c.copyDisks(1, 2, 3)
			c.startControllers(1, 2, 3)
			footage := c.createBucket("footage")
			for _, node := range nodes[1:] {
				c.syncFollower(node.Follower)
				node.Close()
			}
			revert()
			c.startControllers(1, 2, 3)
			// The controllers pass the nodes' revision before any node returns.
			for range forkedChangeCount {
				c.administer(controlapi.AdminChange{PauseRemovals: true})
			}
			lease := testutil.MustSucceed(c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}).AcquireLease("purger"))
			followers := make([]*controlapi.Follower, 5)
			for index := range followers {
				followers[index] = c.startWaitingFollower(rpc.NodePeer(ring.NodeID(index + 1)))
			}
			testutil.WaitUntil(t, testTimeout, "a change was refused", func() bool {
				_, err := c.admin.Administer(controlapi.AdminChange{RevokeAccessKey: "unknown"})
				return rpc.GetCode(err) == rpc.CodeUnavailable
			})
			c.stopControllers(c.listByRole()[0])
			_, err := c.admin.ChangeBucket(makeBucketCreation("scratch"))
			requireCode(t, err, rpc.CodeUnavailable)
			_, err = c.newClient(rpc.NodePeer(1)).RequestPermit(controlapi.PermitRequest{Epoch: 1, Lease: lease})
			requireCode(t, err, rpc.CodeUnavailable)
			if evidence := c.getStatus().ForkEvidence; !strings.Contains(evidence, "node-") {
				t.Errorf("fork_evidence=%q, expected the name of a node", evidence)
			}

			backup := testutil.MustSucceed(c.admin.Backup())
			c.eraseControllers(1, 2, 3)
			c.startControllers(1, 2, 3)
			restored := testutil.MustSucceed(c.admin.Restore(backup, false))
			isRestored := func(m *catalog.Map) bool { return m.Revision >= restored.Revision }
			bucket := testutil.MustSucceed(followers[0].WaitUntil(t.Context(), isRestored)).FindBucket(footage.Bucket)
			if bucket == nil || bucket.Name != "footage" || c.createBucket("scratch").Bucket <= footage.Bucket {
				t.Errorf("bucket_id=%d is %+v after the restore, expected footage", footage.Bucket, bucket)
			}
		})
	}
}
