package controller

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// keepWholeLog is useShortTimeouts without snapshots.
func keepWholeLog(options *Options) { options.ElectionTimeout = testElectionTimeout }

func (c *testCluster) createBucketWithRule() {
	change := makeBucketCreation("footage")
	change.Create.Configurations = map[string][]byte{"lifecycle": []byte("render-2019/")}
	testutil.MustSucceed(c.admin.ChangeBucket(change))
}

func (c *testCluster) requireRule() {
	c.t.Helper()
	m := c.startFollower(rpc.Peer{Role: rpc.RoleGateway}).Current()
	if rule := m.FindBucketByName("footage").Configurations["lifecycle"]; string(rule) != "render-2019/" {
		c.t.Fatalf("the leader serves rule=%q", rule)
	}
}

// waitForReplication returns once every controller has applied all changes.
func (c *testCluster) waitForReplication() {
	ids := c.listByRole()
	index := c.waitForProbe(ids[1], ids[0], func(*probeReply) bool { return true }).AppliedIndex
	for _, id := range ids[1:] {
		c.waitForProbe(ids[0], id, func(reply *probeReply) bool { return reply.AppliedIndex >= index })
	}
}

// makeLeader restarts the other controllers until id leads.
func (c *testCluster) makeLeader(id uint32) {
	testutil.WaitUntil(c.t, testTimeout, fmt.Sprintf("controller_id=%d led", id), func() bool {
		leaderID := c.listByRole()[0]
		if leaderID != id {
			c.stopControllers(leaderID)
			c.getStatus()
			c.startControllers(leaderID)
		}
		return leaderID == id
	})
}

// copyDisks returns a function that puts the present data directories of the stopped controllers back.
func (c *testCluster) copyDisks(ids ...uint32) (revert func()) {
	images := c.t.TempDir()
	for _, id := range ids {
		testutil.RequireNoError(c.t, os.CopyFS(filepath.Join(images, fmt.Sprint(id)), os.DirFS(c.getDirectory(controlapi.ControllerPeer(id)))))
	}
	return func() {
		c.eraseControllers(ids...)
		for _, id := range ids {
			image := os.DirFS(filepath.Join(images, fmt.Sprint(id)))
			testutil.RequireNoError(c.t, os.CopyFS(c.getDirectory(controlapi.ControllerPeer(id)), image))
		}
	}
}

func TestFlippedBitInLogIsNeverServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16)
	c.createBucketWithRule()
	c.waitForReplication()
	c.stopControllers(1)
	flipCount, directory := 0, c.getDirectory(controlapi.ControllerPeer(1))
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data := testutil.MustSucceed(os.ReadFile(path))
		flipCount += bytes.Count(data, []byte("render-2019/"))
		return os.WriteFile(path, bytes.ReplaceAll(data, []byte("render-2019/"), []byte("render-2018/")), 0o600)
	}))
	if flipCount == 0 {
		t.Fatal("the rule is not on the disk")
	}
	c.startControllers(1)
	c.makeLeader(1)
	c.requireRule()
}

// startWaitingFollower returns at once a follower that polls for as long as the controllers refuse it.
func (c *testCluster) startWaitingFollower(peer rpc.Peer) *controlapi.Follower {
	config := controlapi.FollowerConfig{
		ControllerAddresses: c.addresses, StateDirectory: c.getDirectory(peer), Logger: c.logger, Runtime: c.host.getRuntime(),
	}
	follower, endpoint := testutil.MustSucceed(controlapi.NewFollower(config)), c.newEndpoint(peer)
	c.t.Cleanup(follower.Close)
	// The caller checks the catalog of the follower.
	go func() { _ = follower.Start(c.t.Context(), endpoint) }()
	return follower
}

func TestDirectoryFromBeforeRestoreCannotLead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16)
	c.startNodes(5)
	// The old group gets the higher term and the longer log, which would win any election.
	for range 4 {
		c.stopControllers(c.listByRole()...)
		c.startControllers(1, 2, 3)
	}
	for range 200 {
		c.getStatus()
	}
	backup := testutil.MustSucceed(c.admin.Backup())
	c.waitForReplication()
	c.stopControllers(1, 2, 3)
	revert := c.copyDisks(3)
	c.eraseControllers(1, 2, 3)
	c.startControllers(1, 2, 3)
	testutil.MustSucceed(c.admin.Restore(backup, false))
	c.createBucketWithRule()
	c.waitForReplication()
	c.stopControllers(1, 2)
	revert()

	c.startControllers(2, 3)
	c.requireNoLeader()
	c.startControllers(1)
	c.makeLeader(3)
	c.requireRule()
}

func TestRestoreNeedsNodesThatTheBackupListsAsDown(t *testing.T) {
	runInVirtualTime(t, testRestoreNeedsNodesThatTheBackupListsAsDown)
}

func testRestoreNeedsNodesThatTheBackupListsAsDown(t *testing.T) {
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	backup := testutil.MustSucceed(c.admin.Backup())
	nodes := c.startNodes(5)
	c.createBucket("after-backup")
	for _, node := range nodes[1:] {
		node.Close()
	}
	c.eraseControllers(1)
	c.startControllers(1)
	_, err := c.admin.Restore(backup, false)
	requireCode(t, err, rpc.CodeConflict)
}

// Cluster time that went back would stamp the trash with the time of the backup.
func TestRestoreKeepsTheClusterTimeOfTheNodes(t *testing.T) {
	runInVirtualTime(t, testRestoreKeepsTheClusterTimeOfTheNodes)
}

func testRestoreKeepsTheClusterTimeOfTheNodes(t *testing.T) {
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	nodes := c.startNodes(5)
	backup, backupTime := testutil.MustSucceed(c.admin.Backup()), time.UnixMilli(c.getStatus().ClusterTime)
	testutil.WaitUntil(t, testTimeout, "cluster time advanced", func() bool {
		return nodes[1].ClusterTime().Sub(backupTime) > 3*time.Second
	})
	c.eraseControllers(1)
	expected := nodes[1].ClusterTime().UnixMilli()
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup, false))
	if actual := c.getStatus().ClusterTime; actual < expected {
		t.Errorf("cluster_time_ms=%d, expected at least %d", actual, expected)
	}
}
