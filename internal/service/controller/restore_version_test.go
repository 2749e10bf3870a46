package controller

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// startUpgradedEmptyController returns a backup of cluster version 2, and its catalog. All nodes have started and stopped.
func startUpgradedEmptyController(t *testing.T) (c *testCluster, backup []byte, held *catalog.Map) {
	c = startCluster(t, 1, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = rpc.BaseClusterVersion
	})
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
	}
	backup = testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(1)
	c.configure = useShortTimeouts
	c.startControllers(1)
	return c, backup, testutil.MustSucceed(state.Decode(backup)).Map()
}

// connectOutdatedGateway returns a connected process of cluster version 2.
func (c *testCluster) connectOutdatedGateway() *rpc.Endpoint {
	endpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleGateway, ID: 7})
	endpoint.SetClusterVersions(rpc.BaseClusterVersion, nil)
	c.sendPoll(endpoint, catalog.NewMap())
	return endpoint
}

// sendPoll returns once a leader without a catalog has received a poll for held.
func (c *testCluster) sendPoll(endpoint *rpc.Endpoint, held *catalog.Map) {
	request := &controlapi.PollRequest{Revision: held.Revision, Hash: held.Hash(), Fingerprint: held.Fingerprint(), IsLinearizable: true}
	testutil.WaitUntil(c.t, testTimeout, "the leader received the poll", func() bool {
		deadline := time.Now().Add(testTimeout)
		_, err := controlapi.PollMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), request, deadline)
		return err == nil || strings.Contains(err.Error(), "not initialized")
	})
}

func TestRestoreWithoutNodeCatalogsActivatesClusterVersion3(t *testing.T) {
	t.Parallel()
	c, backup, _ := startUpgradedEmptyController(t)
	testutil.MustSucceed(c.admin.Restore(backup, true))
	m := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current()
	if m.ClusterVersion != rpc.ClusterVersion3 || len(m.SkippedEpochs) != 1 || m.NodeIDFloor == 0 || m.LastDroppedBucket == 0 {
		t.Errorf("cluster_version=%d skipped_epochs=%v node_id_floor=%d last_dropped_bucket=%d, expected version 3 and all gaps",
			m.ClusterVersion, m.SkippedEpochs, m.NodeIDFloor, m.LastDroppedBucket)
	}
}

func TestRestoreWithoutNodeCatalogsNamesOutdatedProcesses(t *testing.T) {
	t.Parallel()
	c, backup, _ := startUpgradedEmptyController(t)
	gateway := c.connectOutdatedGateway()
	_, err := c.admin.Restore(backup, true)
	if rpc.GetCode(err) != rpc.CodeConflict || !strings.Contains(err.Error(), gateway.Peer().String()) {
		t.Errorf("error=%v, expected a conflict that names %v", err, gateway.Peer())
	}
}

func TestRestoreWithNodeCatalogsActivatesTheCommonVersion(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]rpc.ClusterVersion{"mixed": rpc.BaseClusterVersion, "upgraded": rpc.ClusterVersion3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup, held := startUpgradedEmptyController(t)
			isMixed := expected == rpc.BaseClusterVersion
			if isMixed {
				c.connectOutdatedGateway()
			}
			for node := range held.AllNodes() {
				// The two silent nodes hold no quorum.
				if !isMixed || node.ID > 2 {
					c.sendPoll(c.newEndpoint(rpc.NodePeer(node.ID)), held)
				}
			}
			testutil.MustSucceed(c.admin.Restore(backup, isMixed))
			m := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current()
			if m.ClusterVersion != expected || (len(m.SkippedEpochs) == 0) != isMixed || isMixed && m.NodeIDFloor != 0 {
				t.Errorf("cluster_version=%d skipped_epochs=%v node_id_floor=%d, expected the fields of cluster_version=%d",
					m.ClusterVersion, m.SkippedEpochs, m.NodeIDFloor, expected)
			}
		})
	}
}
