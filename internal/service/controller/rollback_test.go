package controller

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRollbackWithinOneRevisionRenewsNoAllowance(t *testing.T) {
	t.Parallel()
	const allowance = 20_000
	c := startCluster(t, 1, func(options *Options) {
		keepWholeLog(options)
		// In later versions, spending an allowance takes a revision.
		options.supportedVersion = rpc.BaseClusterVersion
	})
	c.initialize(5, 16, "node-down-after=1h")
	nodes, bucket := c.startNodes(5), c.createBucket("footage")
	c.administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: allowance}})
	expireAllowance := func() error {
		lease := testutil.MustSucceed(c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}).AcquireLease("expirer"))
		removal := controlapi.BucketRemoval{
			Bucket: bucket.Bucket, Revision: bucket.Revision, Class: controlapi.RemovalExpiry, ObjectCount: allowance,
		}
		_, err := c.newClient(rpc.NodePeer(1)).RequestPermit(controlapi.PermitRequest{
			Epoch: 1, Lease: lease, ClusterTime: c.getStatus().ClusterTime, Removals: []controlapi.BucketRemoval{removal},
		})
		return err
	}
	revert := c.copyDisks(1)
	testutil.RequireNoError(t, expireAllowance())
	spentAt := time.UnixMilli(c.getStatus().ClusterTime)
	testutil.WaitUntil(t, testTimeout, "cluster time advanced", func() bool { return nodes[1].ClusterTime().Sub(spentAt) > 3*time.Second })

	revert()
	seenTime := nodes[1].ClusterTime().UnixMilli()
	c.startControllers(1)
	c.syncFollower(nodes[1].Follower)
	if clusterTime := c.getStatus().ClusterTime; clusterTime < seenTime {
		t.Errorf("cluster_time_ms=%d, expected at least %d", clusterTime, seenTime)
	}
	requireCode(t, expireAllowance(), rpc.CodeConflict)
}

// From cluster version 3, spending an allowance takes a revision, so the same rollback needs a restore.
func TestRollbackAcrossARevisionRenewsNoAllowance(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	nodes, bucket := c.startNodes(5), c.createBucket("footage")
	removal := controlapi.BucketRemoval{Bucket: bucket.Bucket, Revision: bucket.Revision, Class: controlapi.RemovalExpiry, ObjectCount: 20_000}
	c.administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 20_000}})
	makeRequest := func() controlapi.PermitRequest {
		return controlapi.PermitRequest{
			Epoch: nodes[1].Current().Epoch, ClusterTime: c.getStatus().ClusterTime, Removals: []controlapi.BucketRemoval{removal},
			Lease: testutil.MustSucceed(c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}).AcquireLease("expirer")),
		}
	}
	request := makeRequest()
	revert := c.copyDisks(1)
	testutil.MustSucceed(c.newClient(rpc.NodePeer(1)).RequestPermit(request))
	spentAt := time.UnixMilli(c.getStatus().ClusterTime)
	testutil.WaitUntil(t, testTimeout, "cluster time advanced", func() bool { return nodes[1].ClusterTime().Sub(spentAt) > 3*time.Second })

	revert()
	seenTime := nodes[1].ClusterTime().UnixMilli()
	c.startControllers(1)
	testutil.WaitUntil(t, testTimeout, "the fork was found", func() bool { return c.getStatus().ForkEvidence != "" })
	_, err := c.newClient(rpc.NodePeer(1)).RequestPermit(request)
	requireCode(t, err, rpc.CodeUnavailable)

	backup := testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup, false))
	if clusterTime := min(c.getStatus().ClusterTime, nodes[1].ClusterTime().UnixMilli()); clusterTime < seenTime {
		t.Errorf("cluster_time_ms=%d, expected at least %d", clusterTime, seenTime)
	}
	c.administer(controlapi.AdminChange{ResumeRemovals: true})
	c.syncFollower(nodes[1].Follower)
	_, err = c.newClient(rpc.NodePeer(1)).RequestPermit(makeRequest())
	requireCode(t, err, rpc.CodeConflict)
	if !strings.Contains(err.Error(), "breaker") {
		t.Errorf("error=%v, expected the refusal of a breaker", err)
	}
}

func TestRollbackOfSpentAllowanceIsFoundByRestartedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	bucket := c.createBucket("footage")
	c.administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 1}})
	lease := testutil.MustSucceed(c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}).AcquireLease("expirer"))
	revert := c.copyDisks(1)
	removal := controlapi.BucketRemoval{Bucket: bucket.Bucket, Revision: bucket.Revision, Class: controlapi.RemovalExpiry, ObjectCount: 1}
	request := controlapi.PermitRequest{
		Epoch: 1, Lease: lease, ClusterTime: c.getStatus().ClusterTime, Removals: []controlapi.BucketRemoval{removal},
	}
	testutil.MustSucceed(c.newClient(rpc.NodePeer(1)).RequestPermit(request))
	c.startFollower(rpc.NodePeer(1)).Close()
	revert()
	c.startControllers(1)
	c.startWaitingFollower(rpc.NodePeer(1))
	testutil.WaitUntil(t, testTimeout, "the fork was found", func() bool { return c.getStatus().ForkEvidence != "" })
}

func TestRolledBackControllersReuseNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	c.stopControllers(1)
	revert := c.copyDisks(1)
	c.startControllers(1)
	lostBucket, lostTenant := c.createBucket("private").Bucket, testutil.MustSucceed(c.admin.CreateTenant("lost")).Tenant
	revert()
	c.startControllers(1)
	bucket, tenant := c.createBucket("unrelated").Bucket, testutil.MustSucceed(c.admin.CreateTenant("other")).Tenant
	if bucket == lostBucket || tenant == lostTenant {
		t.Errorf("bucket_id=%d tenant_id=%d, expected others than the lost %d and %d", bucket, tenant, lostBucket, lostTenant)
	}
}

// stopNodeAfterStoredTime returns a cluster time that node 1 has stored, and that is 5 s above the one at the call.
func (c *testCluster) stopNodeAfterStoredTime() int64 {
	node, expected := c.startFollower(rpc.NodePeer(1)), c.getStatus().ClusterTime+(5*time.Second).Milliseconds()
	defer node.Close()
	testutil.WaitUntil(c.t, testTimeout, "cluster time advanced", func() bool { return node.ClusterTime().UnixMilli() >= expected })
	// The first write may have read the time earlier.
	for range 2 {
		path := filepath.Join(c.getDirectory(rpc.NodePeer(1)), "cluster-time")
		previous := testutil.MustSucceed(os.ReadFile(path))
		testutil.WaitUntil(c.t, testTimeout, "cluster time was stored", func() bool {
			return !slices.Equal(previous, testutil.MustSucceed(os.ReadFile(path)))
		})
	}
	return expected
}

// requireStoredTimeIsShown starts node 1. Without its stored time, the leader needs over 5 s to reach expected.
func (c *testCluster) requireStoredTimeIsShown(expected int64) {
	node := c.startFollower(rpc.NodePeer(1))
	if actual := node.ClusterTime().UnixMilli(); actual < expected {
		c.t.Errorf("cluster_time_ms=%d, expected at least %d", actual, expected)
	}
}

// rollBackClusterTime reverts the controller's disk by no revision, and returns the result of stopNodeAfterStoredTime.
// On a slow host, slew adds a time gap, whose revision would make the rollback a fork. It then takes a new copy.
func (c *testCluster) rollBackClusterTime() int64 {
	const maxAttemptCount = 5
	for range maxAttemptCount {
		revision := c.getStatus().Revision
		revert := c.copyDisks(1)
		if storedTime := c.stopNodeAfterStoredTime(); c.getStatus().Revision == revision {
			revert()
			c.startControllers(1)
			return storedTime
		}
		c.t.Logf("revision=%d was superseded before the rollback", revision)
	}
	c.t.Fatalf("the revision changed in each of attempt_count=%d attempts", maxAttemptCount)
	return 0
}

func TestRestartedNodeShowsARollbackOfClusterTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	c.requireStoredTimeIsShown(c.rollBackClusterTime())
}

func TestRestoreKeepsTheStoredClusterTime(t *testing.T) {
	runInVirtualTime(t, testRestoreKeepsTheStoredClusterTime)
}

func testRestoreKeepsTheStoredClusterTime(t *testing.T) {
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	backup := testutil.MustSucceed(c.admin.Backup())
	expected := c.stopNodeAfterStoredTime()
	c.eraseControllers(1)
	c.startControllers(1)
	node := c.startWaitingFollower(rpc.NodePeer(1))
	testutil.WaitUntil(t, testTimeout, "the node offered its catalog", func() bool { return c.getStatus().IsHalted() })
	node.Close()
	testutil.MustSucceed(c.admin.Restore(backup, true))
	if actual := c.getStatus().ClusterTime; actual < expected {
		t.Errorf("cluster_time_ms=%d, expected at least %d", actual, expected)
	}
}
