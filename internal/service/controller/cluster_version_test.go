package controller

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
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

// encodeRestoreWithOpenOrder returns the Command.Restore of release b0d198e for backup with an added rebuild order.
func encodeRestoreWithOpenOrder(t *testing.T, backup []byte) []byte {
	s := testutil.MustSucceed(state.Decode(backup))
	placement := s.Map().Rings[ring.Hot].Placement(0)
	_, _, err := s.Apply(&state.Command{Administer: &controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
		Partitions: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}, Reason: "test",
	}}})
	testutil.RequireNoError(t, err)
	openOrders := s.Map().RebuildOrders
	encoded := testutil.MustSucceed(state.PrepareRestore(s, s.Map()))
	// An encoded state ends with its catalog and a checksum.
	snapshot := s.Map().Snapshot()
	encoded = encoded[:len(encoded)-len(snapshot.Append(nil))-crc32.Size]
	snapshot.RebuildOrders, snapshot.SkippedEpochs = openOrders, nil
	encoded = snapshot.Append(encoded)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// startWithRestoredOrder returns a controller whose log ends with the restore of encodeRestoreWithOpenOrder.
func startWithRestoredOrder(t *testing.T) *testCluster {
	c, backup, _ := startUpgradedEmptyController(t)
	// This waits for a leader, whose first entry has the term of the restore.
	c.connectOutdatedGateway().Close()
	c.stopControllers(1)
	store := openStore(c.makeOptions(1))
	var last raft.Log
	testutil.RequireNoError(t, store.GetLog(testutil.MustSucceed(store.LastIndex()), &last))
	command := state.Command{Term: last.Term, Restore: encodeRestoreWithOpenOrder(t, backup)}
	testutil.RequireNoError(t, store.StoreLog(&raft.Log{Index: last.Index + 1, Term: last.Term, Data: testutil.MustSucceed(command.Encode())}))
	testutil.RequireNoError(t, store.Close())
	c.configure = useShortTimeouts
	c.startControllers(1)
	return c
}

// activateMinClusterVersion connects an outdated console and the five nodes, and returns the first catalog after the activation.
func (c *testCluster) activateMinClusterVersion(follower *controlapi.Follower) *catalog.Map {
	console := c.newEndpoint(pki.NewIdentity(rpc.RoleAdmin))
	console.SetClusterVersions(rpc.BaseClusterVersion, nil)
	c.requireUpgradeStep(console)
	for id := range ring.NodeID(5) {
		c.startFollower(rpc.NodePeer(id + 1))
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	return testutil.MustSucceed(follower.WaitUntil(ctx, func(m *catalog.Map) bool { return m.ClusterVersion >= rpc.MinClusterVersion }))
}

func TestRestoredOrderEndsBeforeADeviceStarts(t *testing.T) {
	runInVirtualTime(t, testRestoredOrderEndsBeforeADeviceStarts)
}

func testRestoredOrderEndsBeforeADeviceStarts(t *testing.T) {
	c := startWithRestoredOrder(t)
	follower := c.startFollower(rpc.NodePeer(1))
	if order := follower.Current().RebuildOrders[0]; order.IsFinished {
		t.Fatalf("order=%+v after the restore, expected an open one", order)
	}
	_, err := follower.Client().StartDevices(nil, controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: 1}}})
	requireCode(t, err, rpc.CodeConflict)
	if order := c.activateMinClusterVersion(follower).RebuildOrders[0]; !order.IsFinished {
		t.Errorf("order=%+v at the activation, expected a finished one", order)
	}
	c.startNode(1, controlapi.Position{})
}

func TestMovesAfterARestoreByAnEarlierReleaseWaitForTheActivationAndHeartbeats(t *testing.T) {
	t.Parallel()
	c := startWithRestoredOrder(t)
	follower := c.startFollower(rpc.NodePeer(1))
	restoredEpoch := follower.Current().Epoch
	// The reply to a membership change follows the scheduler's pass over it.
	requireNoMove := func(weight uint32) {
		c.administer(controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{
			Reweight: []controlapi.DeviceWeight{{Selector: controlapi.DeviceSelector{Node: "node-1"}, Weight: weight}},
		}})
		c.syncFollower(follower)
		if m := follower.Current(); m.Epoch != restoredEpoch {
			t.Fatalf("epoch=%d at cluster_version=%d, expected %d", m.Epoch, m.ClusterVersion, restoredEpoch)
		}
	}
	c.activateMinClusterVersion(follower)
	requireNoMove(20_000)
	c.startNodes(5)
	testutil.WaitUntil(t, testTimeout, "a move started", func() bool { return follower.Current().Epoch > restoredEpoch })
}

func TestNewClusterServesWithoutOneController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.makeLeader(1)
	c.stopControllers(3)
	c.initialize(5, 16)
	testutil.RequireNoError(t, c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current().ClusterVersion.CheckMinimum())
}

// startStoppedCluster returns the stopped controller of an earlier release. All nodes have started and stopped.
func startStoppedCluster(t *testing.T, supported rpc.ClusterVersion) *testCluster {
	c := startCluster(t, 1, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = supported
	})
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
		// An open endpoint redials, so the leader would count the node as upgraded and activate its version.
		node.endpoint.Close()
	}
	c.stopControllers(1)
	return c
}

// startUpgradedEmptyController returns a backup of cluster version 2, and its catalog.
func startUpgradedEmptyController(t *testing.T) (c *testCluster, backup []byte, held *catalog.Map) {
	c = startStoppedCluster(t, rpc.BaseClusterVersion)
	c.startControllers(1)
	backup = testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(1)
	c.configure = useShortTimeouts
	c.startControllers(1)
	return c, backup, testutil.MustSucceed(state.Decode(backup)).Map()
}

// connectOutdatedGateway returns a connected process of cluster version 2.
func (c *testCluster) connectOutdatedGateway() *rpc.Endpoint {
	c.getStatus()
	endpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleGateway, ID: 7})
	endpoint.SetClusterVersions(rpc.BaseClusterVersion, nil)
	c.requireUpgradeStep(endpoint)
	return endpoint
}

// requireUpgradeStep requires that the running controller refuses the process with endpoint, and names the step.
func (c *testCluster) requireUpgradeStep(endpoint *rpc.Endpoint) {
	c.t.Helper()
	_, err := controlapi.PollMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), &controlapi.PollRequest{}, time.Now().Add(testTimeout))
	if rpc.GetCode(err) != rpc.CodeConflict || !strings.Contains(err.Error(), "b96b50ed") {
		c.t.Fatalf("error=%v, expected a conflict that names the upgrade step", err)
	}
}

func TestControllerDoesNotJoinRunningClusterBelowVersion5(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = rpc.ClusterVersion4
	})
	c.initialize(5, 16)
	c.stopControllers(3)
	options := c.makeOptions(3)
	options.supportedVersion = rpc.SupportedClusterVersion
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := Run(ctx, options); err == nil || !strings.Contains(err.Error(), "b96b50ed") {
		t.Errorf("error=%v, expected one that names the upgrade step", err)
	}
	// The earlier release continues.
	c.createBucket("footage")
}

func TestProcessDoesNotJoinRunningClusterBeforeItsFirstBarrier(t *testing.T) {
	t.Parallel()
	c := startStoppedCluster(t, rpc.ClusterVersion3)
	c.nodes.undecidedBucket.Store(1)
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = rpc.ClusterVersion5
	}
	c.startControllers(1)
	connect := func() error {
		credentials := c.issueCredentials(rpc.Peer{Role: rpc.RoleGateway, ID: 7})
		connection, err := member.ConnectWithCredentials(t.Context(), controlapi.NewDirectory(c.addresses), credentials, "")
		if err == nil {
			connection.Close()
		}
		return err
	}
	requireRefusal := func() {
		if err := connect(); err == nil || !strings.Contains(err.Error(), "b96b50ed") {
			t.Fatalf("error=%v, expected one that names the upgrade step", err)
		}
	}
	requireRefusal()
	node := c.startFollower(rpc.NodePeer(1))
	for id := range ring.NodeID(4) {
		c.startFollower(rpc.NodePeer(id + 2))
	}
	testutil.WaitUntil(t, testTimeout, "the version was active", func() bool { return c.getStatus().AwaitsFirstBarrier })
	requireRefusal()
	c.nodes.undecidedBucket.Store(0)
	testutil.WaitUntil(t, testTimeout, "the barrier had passed", func() bool { return node.Current().IsMigrated() })
	testutil.RequireNoError(t, connect())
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

func TestRestoreWithoutNodeCatalogsActivatesTheHighestVersion(t *testing.T) {
	t.Parallel()
	c, backup, _ := startUpgradedEmptyController(t)
	testutil.MustSucceed(c.admin.Restore(backup, true))
	m := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current()
	if m.ClusterVersion != rpc.SupportedClusterVersion || len(m.SkippedEpochs) != 1 || m.NodeIDFloor == 0 || m.LastDroppedBucket == 0 {
		t.Errorf("cluster_version=%d skipped_epochs=%v node_id_floor=%d last_dropped_bucket=%d, expected the highest version and all gaps",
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

func TestRestoreWithNodeCatalogsNeedsTheMinClusterVersion(t *testing.T) {
	t.Parallel()
	c, backup, held := startUpgradedEmptyController(t)
	gateway := c.connectOutdatedGateway()
	for node := range held.AllNodes() {
		c.sendPoll(c.newEndpoint(rpc.NodePeer(node.ID)), held, 1)
	}
	_, err := c.admin.Restore(backup, false)
	if rpc.GetCode(err) != rpc.CodeConflict || !strings.Contains(err.Error(), gateway.Peer().String()) {
		t.Errorf("error=%v, expected a conflict that names %v", err, gateway.Peer())
	}
	gateway.Close()
	testutil.MustSucceed(c.admin.Restore(backup, false))
	if m := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}).Current(); m.ClusterVersion < rpc.MinClusterVersion || len(m.SkippedEpochs) != 1 {
		t.Errorf("cluster_version=%d skipped_epochs=%v, expected version 5 and one range", m.ClusterVersion, m.SkippedEpochs)
	}
}

// A release that stored such a reply would drop the fields that it does not know, and keep that catalog after its upgrade.
func TestCatalogRequestThatAnActivationOvertakesIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, nil)
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	c.addresses = []string{listener.Addr().String()}
	server, node := c.newEndpoint(controlapi.ControllerPeer(1)), c.newEndpoint(rpc.NodePeer(1))
	var active atomic.Uint32
	server.SetClusterVersions(nextVersion, func() rpc.ClusterVersion { return rpc.ClusterVersion(active.Load()) })
	mux := rpc.NewMux()
	controlapi.PollMethod.Handle(mux, func(rpc.Peer, *controlapi.PollRequest) (*controlapi.PollReply, error) {
		active.Store(uint32(nextVersion))
		return new(controlapi.PollReply), nil
	})
	controlapi.FetchSnapshotMethod.Handle(mux, func(rpc.Peer, *controlapi.SnapshotRequest) (*controlapi.SnapshotReply, error) {
		active.Store(uint32(nextVersion))
		return new(controlapi.SnapshotReply), nil
	})
	server.Serve(listener, mux)
	for _, method := range []*rpc.Descriptor{&controlapi.PollMethod.Descriptor, &controlapi.FetchSnapshotMethod.Descriptor} {
		active.Store(uint32(rpc.SupportedClusterVersion))
		result := make(chan error, 1)
		node.Send(server.Peer(), method, method.NewRequest(), time.Now().Add(testTimeout), func(_ rpc.Message, err error) { result <- err })
		requireCode(t, <-result, rpc.CodeForbidden)
		if active.Load() != uint32(nextVersion) {
			t.Errorf("method=%s was refused before the activation", method.Name)
		}
	}
}
