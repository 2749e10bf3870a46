package controller

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	// processVariable holds the ID, the directory and the addresses of the controller that a test binary runs in place of its tests.
	processVariable = "RINGSTORE_TEST_CONTROLLER"
	// profileVariable names a directory for the CPU profiles of those processes.
	profileVariable = "RINGSTORE_TEST_PROFILES"
	authorityName   = "authority.pem"

	devicesPerNode = 24
	// witnessedNodeCount nodes announce their positions to each node.
	witnessedNodeCount = 5
	// moveDuration is the time from the start of a move to its report.
	moveDuration = time.Second
)

// runControllerProcess listens on descriptor 3, and returns when standard input ends.
func runControllerProcess(arguments []string) error {
	id := uint32(testutil.MustSucceed(strconv.Atoi(arguments[0])))
	c := &testCluster{directory: arguments[1], addresses: arguments[2:]}
	if directory := os.Getenv(profileVariable); directory != "" {
		if err := pprof.StartCPUProfile(testutil.MustSucceed(os.Create(filepath.Join(directory, arguments[0]+".prof")))); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	peer, authority := controlapi.ControllerPeer(id), testutil.MustSucceed(pki.LoadAuthority(filepath.Join(c.directory, authorityName)))
	return Run(ctx, Options{
		Credentials: testutil.MustSucceed(authority.Issue(peer)), ControllerAddresses: c.addresses, DataDirectory: c.getDirectory(peer),
		AllowEmpty: true, Logger: slog.New(slog.DiscardHandler), Listener: testutil.MustSucceed(net.FileListener(os.NewFile(3, "listener"))),
	})
}

// startControllerProcesses gives each of 3 controllers a process, whose CPU time is therefore its own.
func startControllerProcesses(b *testing.B) (c *testCluster, processes []procfs.Proc) {
	c = &testCluster{
		t: b, authority: testutil.MustSucceed(pki.NewAuthority(pki.NewClusterID())), directory: b.TempDir(), logger: slog.New(slog.DiscardHandler),
	}
	testutil.RequireNoError(b, c.authority.Save(filepath.Join(c.directory, authorityName)))
	var sockets []*os.File
	for range 3 {
		listener := testutil.MustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		sockets, c.addresses = append(sockets, testutil.MustSucceed(listener.File())), append(c.addresses, listener.Addr().String())
		testutil.RequireNoError(b, listener.Close())
	}
	for index, socket := range sockets {
		command := exec.Command(testutil.MustSucceed(os.Executable()))
		command.Env = append(os.Environ(), fmt.Sprintf("%s=%d\n%s\n%s", processVariable, index+1, c.directory, strings.Join(c.addresses, "\n")))
		command.ExtraFiles, command.Stderr = []*os.File{socket}, os.Stderr
		input := testutil.MustSucceed(command.StdinPipe())
		testutil.RequireNoError(b, command.Start())
		b.Cleanup(func() {
			testutil.RequireNoError(b, input.Close())
			testutil.RequireNoError(b, command.Wait())
		})
		testutil.RequireNoError(b, socket.Close())
		processes = append(processes, testutil.MustSucceed(procfs.NewProc(command.Process.Pid)))
	}
	c.admin = c.newClient(rpc.Peer{Role: rpc.RoleAdmin})
	return c, processes
}

// syntheticFleet sends the requests of many nodes and daemons. They receive every delta, but share one Follower that
// applies it, because their catalogs would not fit into one machine's memory.
type syntheticFleet struct {
	ctx      context.Context
	cluster  *testCluster
	follower *controlapi.Follower
	leader   rpc.Peer
	// clients is indexed by node ID.
	clients []*controlapi.Client
	tasks   sync.WaitGroup
}

func (f *syntheticFleet) runPolls(endpoint *rpc.Endpoint) {
	for f.ctx.Err() == nil {
		m := f.follower.Current()
		request := &controlapi.PollRequest{Revision: m.Revision, Fingerprint: m.Fingerprint(), Hash: m.Hash()}
		reply, err := controlapi.PollMethod.Call(sched.System{}, endpoint, f.leader, request, time.Now().Add(2*controlapi.MaxPollWait))
		for sched.SleepContext(f.ctx, 20*time.Millisecond) && err == nil && f.follower.Current().Revision < reply.Revision {
		}
	}
}

func listFirstPositions(m *catalog.Map, node ring.NodeID, sequence uint64) (positions []controlapi.DevicePosition) {
	for index := range ring.DeviceID(devicesPerNode) {
		device := m.FindDevice(ring.DeviceID(node-1)*devicesPerNode + 1 + index)
		position := controlapi.Position{Incarnation: device.Incarnation, Sequence: sequence}
		positions = append(positions, controlapi.DevicePosition{Device: device.ID, Position: position})
	}
	return positions
}

// runHeartbeats reports a new log position of every device each time, as under load.
func (f *syntheticFleet) runHeartbeats(endpoint *rpc.Endpoint, node ring.NodeID) {
	for sequence := uint64(1); sched.SleepContext(f.ctx, controlapi.HeartbeatInterval); sequence++ {
		m := f.follower.Current()
		heartbeat := &controlapi.Heartbeat{Revision: m.Revision}
		for _, entry := range listFirstPositions(m, node, sequence) {
			heartbeat.Devices = append(heartbeat.Devices, controlapi.DeviceHeartbeat{Device: entry.Device, Position: entry.Position})
		}
		for offset := range ring.NodeID(witnessedNodeCount) {
			heartbeat.Witnessed = append(heartbeat.Witnessed, listFirstPositions(m, 1+(node+offset)%ring.NodeID(len(f.clients)-1), sequence-1)...)
		}
		// The benchmark requires at its end that no node is down.
		_, _ = controlapi.HeartbeatMethod.Call(sched.System{}, endpoint, f.leader, heartbeat, time.Now().Add(controlapi.HeartbeatInterval))
	}
}

func (f *syntheticFleet) startNode(node ring.NodeID) {
	c, endpoint := f.cluster, f.cluster.newEndpoint(rpc.NodePeer(node))
	client := controlapi.NewClient(sched.System{}, endpoint, len(c.addresses)).WithTimeout(testTimeout)
	f.clients[node] = client
	f.tasks.Go(func() { f.runPolls(endpoint) })
	positions := listFirstPositions(f.follower.Current(), node, 0)
	for index, started := range testutil.MustSucceed(client.StartDevices(nil, controlapi.StartRequest{Devices: positions})).Devices {
		positions[index].Position.Incarnation = started.Incarnation
	}
	testutil.RequireNoError(c.t, client.ConfirmDevices(positions))
	f.tasks.Go(func() { f.runHeartbeats(endpoint, node) })
	daemonEndpoint := c.newEndpoint(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(node)})
	f.tasks.Go(func() { f.runPolls(daemonEndpoint) })
}

// reportMoves has the first primary of each joint partition report its move.
func (f *syntheticFleet) reportMoves() {
	m, reports := f.follower.Current(), map[ring.NodeID][]controlapi.PartitionEpoch{}
	for _, policyRing := range m.Rings {
		for placement := range policyRing.JointPlacements() {
			node := m.FindDevice(placement.Current[0]).Node
			reports[node] = append(reports[node], controlapi.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch})
		}
	}
	time.Sleep(moveDuration)
	var tasks sync.WaitGroup
	for node, moves := range reports {
		tasks.Go(func() {
			testutil.RequireNoError(f.cluster.t, f.clients[node].Report(controlapi.Report{FinishedMoves: moves}))
		})
	}
	tasks.Wait()
}

// measureCores returns the mean number of cores that process uses during run.
func measureCores(process procfs.Proc, run func()) float64 {
	before := testutil.MustSucceed(process.Stat()).CPUTime()
	milliseconds := measureMilliseconds(run)
	return (testutil.MustSucceed(process.Stat()).CPUTime() - before) * 1000 / milliseconds
}

// BenchmarkRebalance removes 8% of the capacity of nodes with 24 devices. Run it with -benchtime=1x, on Linux.
func BenchmarkRebalance(b *testing.B) {
	for _, size := range []struct{ nodeCount, partitionCount int }{{240, 1 << 16}, {1000, 1 << 16}, {1000, 1 << 18}} {
		b.Run(fmt.Sprintf("nodes=%d/partitions=%d", size.nodeCount, size.partitionCount), func(b *testing.B) {
			benchmarkRebalance(b, size.nodeCount, size.partitionCount)
		})
	}
}

func benchmarkRebalance(b *testing.B, nodeCount, partitionCount int) {
	c, processes := startControllerProcesses(b)
	spec, removal := statetest.MakeClusterSpec(nodeCount, partitionCount), new(controlapi.MembershipChange)
	for index := range spec.Nodes {
		node := &spec.Nodes[index]
		node.Zone, node.Devices = fmt.Sprintf("site%d/rack%d", index%3, index/3%10), nil
		for device := range devicesPerNode {
			node.Devices = append(node.Devices, controlapi.DeviceSpec{Name: fmt.Sprint("disk", device), Weight: 100})
		}
		if index < nodeCount*8/100 {
			removal.Remove = append(removal.Remove, controlapi.DeviceSelector{Node: node.Name})
		}
	}
	c.administer(controlapi.AdminChange{Initialize: &spec})
	ctx, cancel := context.WithCancel(b.Context())
	f := &syntheticFleet{
		ctx: ctx, cluster: c, follower: c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}), clients: make([]*controlapi.Client, nodeCount+1),
	}
	defer f.tasks.Wait()
	defer cancel()
	f.leader = controlapi.ControllerPeer(c.getStatus().LeaderID)
	leader := processes[f.leader.ID-1]
	b.ReportMetric(measureMilliseconds(func() {
		sched.ForEach(sched.System{}, nodeCount, nodeCount, func(index int) { f.startNode(ring.NodeID(index + 1)) })
	})/1000, "start-s")
	time.Sleep(2 * controlapi.MaxPollWait)
	b.ReportMetric(measureCores(leader, func() { time.Sleep(3 * controlapi.MaxPollWait) }), "steady-leader-cores")
	b.ReportMetric(measureMilliseconds(func() { c.getStatus() }), "status-ms")

	startedAt, firstEpoch := time.Now(), f.follower.Current().Epoch
	b.ReportMetric(measureCores(leader, func() {
		c.administer(controlapi.AdminChange{ChangeMembership: removal})
		b.ReportMetric(float64(c.getStatus().MovingPartitionCount), "moves")
		for epoch := firstEpoch; ; epoch = f.follower.Current().Epoch {
			testutil.WaitUntil(b, testTimeout, "the next epoch arrived", func() bool { return f.follower.Current().Epoch != epoch })
			if m := f.follower.Current(); m.Rings[ring.Hot].JointCount()+m.Rings[ring.Cold].JointCount() == 0 {
				break
			}
			f.reportMoves()
		}
	}), "leader-cores")
	b.ReportMetric(time.Since(startedAt).Seconds(), "rebalance-s")
	testutil.WaitUntil(b, testTimeout, "no move was left", func() bool { return c.getStatus().MovingPartitionCount == 0 })
	b.ReportMetric(float64(f.follower.Current().Epoch-firstEpoch), "epochs")
	b.ReportMetric(float64(testutil.MustSucceed(leader.Stat()).ResidentMemory()>>20), "leader-MiB")
	if status := c.getStatus(); status.DownNodeCount > 0 || status.LeaderID != f.leader.ID {
		b.Errorf("nodes_down=%d leader_id=%d, expected 0 and %d", status.DownNodeCount, status.LeaderID, f.leader.ID)
	}
}
