package controller

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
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
	c.sendPoll(endpoint, catalog.NewMap(), 0)
	return endpoint
}

// sendPoll returns once a leader without a catalog has received a poll for held. clusterTime is 0 for a process that waits to start.
func (c *testCluster) sendPoll(endpoint *rpc.Endpoint, held *catalog.Map, clusterTime int64) {
	request := &controlapi.PollRequest{
		Revision: held.Revision, Hash: held.Hash(), Fingerprint: held.Fingerprint(), IsLinearizable: true, ClusterTime: clusterTime,
	}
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
					c.sendPoll(c.newEndpoint(rpc.NodePeer(node.ID)), held, 1)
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

func TestRestoreWithCatalogsOfStartingNodesNeedsClusterVersion3(t *testing.T) {
	t.Parallel()
	c, backup, held := startUpgradedEmptyController(t)
	gateway := c.connectOutdatedGateway()
	for node := range held.AllNodes() {
		c.sendPoll(c.newEndpoint(rpc.NodePeer(node.ID)), held, 0)
	}
	_, err := c.admin.Restore(backup, false)
	if rpc.GetCode(err) != rpc.CodeConflict || !strings.Contains(err.Error(), gateway.Peer().String()) {
		t.Errorf("error=%v, expected a conflict that names %v", err, gateway.Peer())
	}
}

func TestSilentQuorumOfTheNextListMayHideAMove(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 1)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}, 0)
	move := ring.Change{Current: ring.List{1, 2, 3, 4, 5}, Next: ring.List{1, 2, 6, 4, 5}}
	d.Execute(state.Command{Epoch: &state.EpochChange{
		Epoch: d.Map().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{move}}},
	}}, 0)
	m := d.Map()
	offer := controlapi.PollRequest{Revision: m.Revision, Hash: m.Hash(), Fingerprint: m.Fingerprint(), ClusterTime: 1}
	r := &restoration{offers: map[ring.NodeID]controlapi.PollRequest{1: offer, 2: offer, 3: offer}}
	if !r.mayLackMovesLocked(m) {
		t.Error("may_lack_moves=false, although devices 4, 5 and 6 are silent")
	}
	r.offers[6] = offer
	if r.mayLackMovesLocked(m) {
		t.Error("may_lack_moves=true, although a quorum of each list has offered the catalog")
	}
}
