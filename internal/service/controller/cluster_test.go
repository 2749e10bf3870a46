package controller

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	testElectionTimeout = 300 * time.Millisecond
	testTimeout         = 2 * time.Minute
)

// TestMain runs all tests at once even on few cores, because they mostly wait for timeouts.
func TestMain(m *testing.M) {
	if arguments := os.Getenv(processVariable); arguments != "" {
		if err := runControllerProcess(strings.Split(arguments, "\n")); err != nil {
			panic(err)
		}
		return
	}
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	m.Run()
}

// testCluster is a Raft group on loopback ports. Its nodes are followers without storage.
type testCluster struct {
	t         testing.TB
	host      testHost
	authority *pki.Authority
	directory string
	addresses []string
	logger    *slog.Logger
	// configure adjusts the options of each controller.
	configure func(*Options)
	stops     map[uint32]func()
	admin     *controlapi.Client
	nodes     fakeNodes
}

func requireCode(t testing.TB, err error, expected rpc.Code) {
	t.Helper()
	if rpc.GetCode(err) != expected {
		t.Fatalf("error = %v with code=%d, expected code=%d", err, rpc.GetCode(err), expected)
	}
}

func useShortTimeouts(options *Options) {
	options.ElectionTimeout, options.snapshotInterval, options.snapshotThreshold = testElectionTimeout, testElectionTimeout, 16
}

func startCluster(t testing.TB, controllerCount int, configure func(*Options)) *testCluster {
	authority, err := pki.NewAuthority(pki.NewClusterID())
	testutil.RequireNoError(t, err)
	c := &testCluster{
		t: t, authority: authority, directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), configure: configure,
		stops: map[uint32]func(){}, host: getHost(t),
	}
	if testing.Verbose() {
		c.logger = slog.Default().With("test", t.Name())
	}
	var listeners []net.Listener
	for range controllerCount {
		listener, err := c.host.listen("127.0.0.1:0")
		testutil.RequireNoError(t, err)
		listeners, c.addresses = append(listeners, listener), append(c.addresses, listener.Addr().String())
	}
	for index, listener := range listeners {
		c.runController(uint32(index+1), listener)
	}
	c.admin = c.newClient(rpc.Peer{Role: rpc.RoleAdmin})
	return c
}

// initialize adds nodes with IDs 1 to nodeCount, and tenant 1.
func (c *testCluster) initialize(nodeCount, partitionCount int, settings ...string) catalog.AccessKey {
	c.administer(controlapi.AdminChange{Initialize: new(statetest.MakeClusterSpec(nodeCount, partitionCount, settings...))})
	accessKey, err := c.admin.CreateTenant("tenant")
	testutil.RequireNoError(c.t, err)
	return accessKey
}

func (c *testCluster) issueCredentials(peer rpc.Peer) *pki.Credentials {
	credentials, err := c.authority.Issue(peer)
	testutil.RequireNoError(c.t, err)
	return credentials
}

func (c *testCluster) getDirectory(peer rpc.Peer) string {
	return filepath.Join(c.directory, peer.String())
}

func (c *testCluster) makeOptions(id uint32) Options {
	peer := controlapi.ControllerPeer(id)
	options := Options{
		Credentials: c.issueCredentials(peer), ControllerAddresses: c.addresses, DataDirectory: c.getDirectory(peer),
		AllowEmpty: true, Logger: c.logger.With("id", id), nodeTransport: &c.nodes,
		dialer: c.host.getDialer(), readBootClock: c.host.getRuntime().BootNow,
	}
	c.configure(&options)
	return options
}

func (c *testCluster) runController(id uint32, listener net.Listener) {
	options := c.makeOptions(id)
	options.Listener = listener
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- Run(ctx, options) }()
	c.stops[id] = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("controller_id=%d: %v", id, err)
		}
	})
	c.t.Cleanup(c.stops[id])
}

func (c *testCluster) startControllers(ids ...uint32) {
	for _, id := range ids {
		testutil.WaitUntil(c.t, testTimeout, "the port was free", func() bool {
			listener, err := c.host.listen(c.addresses[id-1])
			if err == nil {
				c.runController(id, listener)
			}
			return err == nil
		})
	}
}

func (c *testCluster) stopControllers(ids ...uint32) {
	for _, id := range ids {
		c.stops[id]()
	}
}

func (c *testCluster) eraseControllers(ids ...uint32) {
	c.stopControllers(ids...)
	for _, id := range ids {
		testutil.RequireNoError(c.t, os.RemoveAll(c.getDirectory(controlapi.ControllerPeer(id))))
	}
}

func (c *testCluster) newEndpoint(peer rpc.Peer) *rpc.Endpoint {
	addresses := c.addresses
	endpoint := rpc.NewEndpoint(c.issueCredentials(peer), func(peer rpc.Peer) (string, bool) {
		return controlapi.ResolveController(addresses, peer)
	})
	endpoint.SetDialer(c.host.getDialer())
	c.t.Cleanup(endpoint.Close)
	return endpoint
}

func (c *testCluster) newClient(peer rpc.Peer) *controlapi.Client {
	return controlapi.NewClient(c.host.getRuntime(), c.newEndpoint(peer), len(c.addresses)).WithTimeout(testTimeout)
}

func (c *testCluster) startFollower(peer rpc.Peer) *controlapi.Follower {
	return c.startFollowerOnEndpoint(c.newEndpoint(peer))
}

func (c *testCluster) startFollowerOnEndpoint(endpoint *rpc.Endpoint) *controlapi.Follower {
	peer := endpoint.Peer()
	config := controlapi.FollowerConfig{ControllerAddresses: c.addresses, Logger: c.logger, Runtime: c.host.getRuntime()}
	if peer.Role == rpc.RoleNode {
		config.StateDirectory = c.getDirectory(peer)
	}
	follower, err := controlapi.NewFollower(config)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(follower.Close)
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	testutil.RequireNoError(c.t, follower.Start(ctx, endpoint))
	return follower
}

// syncFollower returns after the first Sync that reaches a leader. During an election, Sync fails at once.
func (c *testCluster) syncFollower(follower *controlapi.Follower) {
	c.t.Helper()
	var err error
	testutil.WaitUntil(c.t, testTimeout, "a leader answered", func() bool {
		err = follower.Sync()
		return rpc.GetCode(err) != rpc.CodeUnavailable
	})
	testutil.RequireNoError(c.t, err)
}

// testNode has the single device with its own ID.
type testNode struct {
	*controlapi.Follower
	endpoint *rpc.Endpoint
	started  controlapi.StartedDevice
	sequence atomic.Uint64
}

func (c *testCluster) startNode(id int, found controlapi.Position) *testNode {
	endpoint := c.newEndpoint(rpc.NodePeer(ring.NodeID(id)))
	node, device := &testNode{Follower: c.startFollowerOnEndpoint(endpoint), endpoint: endpoint}, ring.DeviceID(id)
	client := node.Client().WithTimeout(testTimeout)
	reply, err := client.StartDevices(nil, controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: device, Position: found}}})
	testutil.RequireNoError(c.t, err)
	node.started = reply.Devices[0]
	testutil.RequireNoError(c.t, client.ConfirmDevices([]controlapi.DevicePosition{
		{Device: device, Position: controlapi.Position{Incarnation: node.started.Incarnation}},
	}))
	go node.RunHeartbeat(func() controlapi.Heartbeat {
		position := controlapi.Position{Incarnation: node.started.Incarnation, Sequence: node.sequence.Load()}
		return controlapi.Heartbeat{
			Devices:      []controlapi.DeviceHeartbeat{{Device: device, Position: position, UsedBytes: int64(position.Sequence)}},
			RestoreEpoch: node.Current().GetRestoreEpoch(),
		}
	})
	return node
}

// startNodes returns the nodes indexed by ID.
func (c *testCluster) startNodes(nodeCount int) []*testNode {
	nodes := make([]*testNode, nodeCount+1)
	var tasks sync.WaitGroup
	for id := 1; id <= nodeCount; id++ {
		tasks.Go(func() { nodes[id] = c.startNode(id, controlapi.Position{}) })
	}
	tasks.Wait()
	if c.t.Failed() {
		c.t.FailNow()
	}
	return nodes
}

func (c *testCluster) administer(change controlapi.AdminChange) {
	c.t.Helper()
	_, err := c.admin.Administer(change)
	testutil.RequireNoError(c.t, err)
}

func makeBucketCreation(name string) controlapi.BucketChange {
	return controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: name}}
}

func (c *testCluster) createBucket(name string) *controlapi.ChangeReply {
	c.t.Helper()
	reply, err := c.admin.ChangeBucket(makeBucketCreation(name))
	testutil.RequireNoError(c.t, err)
	return reply
}

func (c *testCluster) requireBucket(name string) {
	c.t.Helper()
	_, err := c.admin.ChangeBucket(makeBucketCreation(name))
	requireCode(c.t, err, rpc.CodeConflict)
}

func (c *testCluster) getStatus() *controlapi.Status {
	c.t.Helper()
	status, err := c.admin.GetStatus()
	testutil.RequireNoError(c.t, err)
	return status
}

// waitForProbe waits until the probe of controller id, as seen by callerID, satisfies isReady.
func (c *testCluster) waitForProbe(callerID, id uint32, isReady func(*probeReply) bool) (reply *probeReply) {
	c.t.Helper()
	endpoint := c.newEndpoint(controlapi.ControllerPeer(callerID))
	defer endpoint.Close()
	testutil.WaitUntil(c.t, testTimeout, fmt.Sprintf("controller_id=%d gave the expected probe reply", id), func() bool {
		var err error
		reply, err = probeMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(time.Second))
		return err == nil && isReady(reply)
	})
	return reply
}

func (c *testCluster) waitForVoters(ids ...uint32) {
	c.t.Helper()
	for _, id := range ids {
		c.waitForProbe(id%uint32(len(c.addresses))+1, id, func(reply *probeReply) bool { return reply.IsAdmitted && !reply.HasLostData })
	}
}

// listByRole returns the IDs of the controllers, the leader first.
func (c *testCluster) listByRole() []uint32 {
	ids := []uint32{c.getStatus().LeaderID}
	for index := range c.addresses {
		if id := uint32(index + 1); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	c.waitForVoters(ids...)
	return ids
}

// requireNoLeader waits for longer than the omission delay and several elections.
func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	_, err := c.admin.WithTimeout(3 * omissionDelayFactor * testElectionTimeout).GetStatus()
	requireCode(c.t, err, rpc.CodeUnavailable)
}

const (
	logFileName             = "raft.log"
	format1LogName          = "raft.db"
	quarantineDirectoryName = "quarantine"
)

func openStore(options Options) *raftstore.Store {
	return testutil.MustSucceed(options.openStore(new(writeTimer)))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func writeSnapshot(t *testing.T, store raft.SnapshotStore, term, index uint64, data []byte) {
	_, transport := raft.NewInmemTransport("")
	membership := raftstore.MakeConfiguration(3)
	sink := testutil.MustSucceed(store.Create(raft.SnapshotVersionMax, index, term, membership, raftstore.BootstrapIndex, transport))
	testutil.MustSucceed(sink.Write(data))
	testutil.RequireNoError(t, sink.Close())
}
