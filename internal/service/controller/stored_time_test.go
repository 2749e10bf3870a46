package controller

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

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
	t.Parallel()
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
