package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const nextVersion = rpc.SupportedClusterVersion + 1

// startUpgradedFollower is a process of the next release.
func (c *testCluster) startUpgradedFollower(peer rpc.Peer) *controlapi.Follower {
	follower := testutil.MustSucceed(controlapi.NewFollower(controlapi.FollowerConfig{ControllerAddresses: c.addresses, Logger: c.logger}))
	c.t.Cleanup(follower.Close)
	endpoint := c.newEndpoint(peer)
	endpoint.SetClusterVersions(nextVersion, nil)
	testutil.RequireNoError(c.t, follower.Start(c.t.Context(), endpoint))
	return follower
}

func TestClusterVersionIsActivatedAfterTheLastUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	oldAdmin := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin, ID: 1})
	upgradedAdmin := c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin})
	upgradedAdmin.SetClusterVersions(nextVersion, nil)
	c.admin = controlapi.NewClient(sched.System{}, upgradedAdmin, 3).WithTimeout(testTimeout)
	c.initialize(5, 16)
	oldNode := c.newEndpoint(rpc.NodePeer(1))
	start := controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: 1}}}
	testutil.MustSucceed(controlapi.NewClient(sched.System{}, oldNode, 3).StartDevices(nil, start))
	oldNode.Close()

	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = nextVersion
	}
	for _, id := range c.listByRole() {
		c.stopControllers(id)
		c.startControllers(id)
		c.waitForVoters(id)
	}
	// A node that is down may return with the earlier release.
	time.Sleep(activationInterval + time.Second)
	status := c.getStatus()
	if status.ClusterVersion != uint8(rpc.SupportedClusterVersion) || !slices.Equal(status.OutdatedProcesses, []string{"node node-1"}) {
		t.Fatalf("cluster_version=%d outdated=%q, expected the old version and node-1", status.ClusterVersion, status.OutdatedProcesses)
	}
	node := c.startUpgradedFollower(rpc.NodePeer(ring.NodeID(1)))
	testutil.WaitUntil(t, testTimeout, "the node learned the version", func() bool { return node.Current().ClusterVersion == nextVersion })

	_, err := controlapi.NewClient(sched.System{}, oldAdmin, 3).GetStatus()
	requireCode(t, err, rpc.CodeForbidden)
	c.stopControllers(3)
	options := c.makeOptions(3)
	options.supportedVersion = rpc.SupportedClusterVersion
	for _, err := range []error{err, Run(t.Context(), options)} {
		if err == nil || !strings.Contains(err.Error(), "is active: upgrade it") {
			t.Errorf("error=%v, expected a refusal of the earlier release", err)
		}
	}
}
