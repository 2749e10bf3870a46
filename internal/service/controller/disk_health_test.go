package controller

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestLeaderWithSlowDisk(t *testing.T) { checkSlowLeaderIsReplaced(t, time.Second) }

func TestLeaderWithModeratelySlowDisk(t *testing.T) {
	checkSlowLeaderIsReplaced(t, 300*time.Millisecond)
}

func checkSlowLeaderIsReplaced(t *testing.T, syncDuration time.Duration) {
	t.Parallel()
	var slowID atomic.Uint32
	var isHung atomic.Bool
	// One write of veryFastWriteDuration to a busy disk would exclude a successor for fastPeriod.
	directory := testutil.MustSucceed(os.MkdirTemp("/dev/shm", "controller-test"))
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(directory)) })
	c := startCluster(t, 3, func(options *Options) {
		keepWholeLog(options)
		id := options.Credentials.Peer().ID
		options.DataDirectory, options.stallTimeout = filepath.Join(directory, options.Credentials.Peer().String()), time.Hour
		options.syncFile = func(*os.File) error {
			if slowID.Load() == id {
				time.Sleep(syncDuration)
				for isHung.Load() {
					time.Sleep(stallPollInterval)
				}
			}
			return nil
		}
	})
	defer slowID.Store(0)
	c.initialize(5, 16)
	c.waitForVoters(1, 2, 3)
	ids := c.listByRole()
	slowID.Store(ids[0])
	prober := c.newEndpoint(controlapi.ControllerPeer(ids[0]))
	isLeader := func(id uint32) bool {
		reply, err := probeMethod.Call(sched.System{}, prober, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(testTimeout))
		return err == nil && reply.IsLeader
	}
	testutil.WaitUntil(t, testTimeout, "another controller leads", func() bool { return slices.ContainsFunc(ids[1:], isLeader) })
	// The former leader must stop answering heartbeats without a write, or the new one marks all nodes down.
	isHung.Store(true)
	defer isHung.Store(false)
	c.waitForProbe(ids[1], ids[0], func(reply *probeReply) bool { return !reply.IsLeader })
	if status := c.getStatus(); status.LeaderID == ids[0] {
		t.Errorf("leader_id=%d, expected another one", status.LeaderID)
	}
	c.createBucket("footage")
}

func TestOnlyConsecutiveSlowWritesCauseATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes writeTimer
		for index, step := range []struct {
			idleDuration, writeDuration time.Duration
			isSlow, isFast              bool
		}{
			{idleDuration: 0, writeDuration: time.Millisecond, isSlow: false, isFast: true},
			{idleDuration: 0, writeDuration: time.Minute, isSlow: false, isFast: false},
			{idleDuration: 0, writeDuration: slowWriteDuration, isSlow: false, isFast: false},
			{idleDuration: 0, writeDuration: slowWriteDuration, isSlow: true, isFast: false},
			{idleDuration: 0, writeDuration: 1100 * time.Millisecond, isSlow: false, isFast: false},
			{idleDuration: 0, writeDuration: slowWriteDuration, isSlow: false, isFast: false},
			{idleDuration: fastPeriod / 2, writeDuration: time.Millisecond, isSlow: false, isFast: false},
			{idleDuration: fastPeriod / 2, writeDuration: time.Millisecond, isSlow: false, isFast: true},
		} {
			time.Sleep(step.idleDuration)
			finishWrite := writes.startWrite()
			time.Sleep(step.writeDuration)
			wasFast := writes.isFast()
			finishWrite()
			if writes.isSlow() != step.isSlow || wasFast != step.isFast || writes.isFast() != step.isFast {
				t.Errorf("step=%d: is_slow=%t was_fast=%t is_fast=%t, expected %+v", index, writes.isSlow(), wasFast, writes.isFast(), step)
			}
		}
	})
}

// isLeaderSlower repeats the writes of each disk three times, and reports whether the peer counts as a successor.
func isLeaderSlower(leaderMilliseconds, peerMilliseconds []int) bool {
	runWrites := func(milliseconds []int) *writeTimer {
		writes := new(writeTimer)
		for _, duration := range slices.Repeat(milliseconds, 3) {
			finishWrite := writes.startWrite()
			time.Sleep(time.Duration(duration) * time.Millisecond)
			finishWrite()
		}
		return writes
	}
	leader, peer := runWrites(leaderMilliseconds), runWrites(peerMilliseconds)
	return leader.isSlowerThan(&probeReply{HasFastDisk: peer.isFast(), HasVeryFastDisk: peer.isVeryFast()})
}

func TestTransferRequiresADiskOfTwiceTheSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, testCase := range []struct {
			leaderMilliseconds, peerMilliseconds []int
			isSlower                             bool
		}{
			{leaderMilliseconds: []int{499}, peerMilliseconds: []int{1}, isSlower: false},
			{leaderMilliseconds: []int{500}, peerMilliseconds: []int{249}, isSlower: true},
			{leaderMilliseconds: []int{1, 1100, 1100}, peerMilliseconds: []int{1}, isSlower: false},
			{leaderMilliseconds: []int{550}, peerMilliseconds: []int{450}, isSlower: false},
			{leaderMilliseconds: []int{1100}, peerMilliseconds: []int{250, 1, 1, 1}, isSlower: false},
			{leaderMilliseconds: []int{1200}, peerMilliseconds: []int{499}, isSlower: true},
			{leaderMilliseconds: []int{1200}, peerMilliseconds: []int{1200}, isSlower: false},
		} {
			isSlower := isLeaderSlower(testCase.leaderMilliseconds, testCase.peerMilliseconds)
			if isSlower != testCase.isSlower {
				t.Errorf("is_slower=%t, expected %+v", isSlower, testCase)
			}
		}
	})
}

// No election on these disks can finish, and in real time a stall of the process would start one.
func TestSlowLeaderWithSlowFollower(t *testing.T) {
	runInVirtualTime(t, testSlowLeaderWithSlowFollower)
}

func testSlowLeaderWithSlowFollower(t *testing.T) {
	var syncDurations [4]atomic.Int64
	var hasTransferred atomic.Bool
	c := startCluster(t, 3, func(options *Options) {
		keepWholeLog(options)
		options.Logger = slog.New(slog.NewTextHandler(logWatcher(func(line []byte) {
			hasTransferred.CompareAndSwap(false, bytes.Contains(line, []byte("writes to the Raft log are slow")))
		}), nil))
		syncDuration := &syncDurations[options.Credentials.Peer().ID]
		options.syncFile = func(*os.File) error {
			time.Sleep(time.Duration(syncDuration.Load()))
			return nil
		}
	})
	c.initialize(5, 16)
	c.waitForVoters(1, 2, 3)
	ids := c.listByRole()
	syncDurations[ids[0]].Store(int64(time.Second))
	syncDurations[ids[1]].Store(int64(300 * time.Millisecond))
	defer syncDurations[ids[0]].Store(0)
	defer syncDurations[ids[1]].Store(0)
	// No majority can take over, so the slow leader must serve.
	for range 3 {
		testutil.MustSucceed(c.admin.WithTimeout(15 * time.Second).GetStatus())
	}
	c.startNode(1, controlapi.Position{})
	startedAt := time.Now()
	c.createBucket("footage")
	t.Logf("change_duration=%v", time.Since(startedAt))
	if hasTransferred.Load() {
		t.Error("the leader has started a transfer, although no majority has fast disks")
	}
}

// diskFault makes the syncs of one controller's log hang, or fail with err if that is set.
type diskFault struct {
	controllerID atomic.Uint32
	err          error
	hasHit       atomic.Bool
}

func (f *diskFault) configure(options *Options) {
	keepWholeLog(options)
	id := options.Credentials.Peer().ID
	options.stallTimeout = 3 * time.Second
	// Without real syncs, a busy machine stalls no other controller.
	options.syncFile = func(*os.File) error {
		for ; f.controllerID.Load() == id; time.Sleep(time.Millisecond) {
			f.hasHit.Store(true)
			if f.err != nil {
				return f.err
			}
		}
		return nil
	}
}

func TestLeaderWithStalledDiskIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]*diskFault{"hung": {}, "full": {err: syscall.ENOSPC}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, fault.configure)
			defer fault.controllerID.Store(0)
			c.initialize(5, 16)
			ids := c.listByRole()
			fault.controllerID.Store(ids[0])
			c.waitForProbe(ids[1], ids[0], func(reply *probeReply) bool { return !reply.IsAdmitted && !reply.IsLeader })
			c.createBucket("footage")
			fault.controllerID.Store(0)
			c.waitForVoters(ids...)
			c.stopControllers(ids[1])
			c.requireBucket("footage")
		})
	}
}

// isolateFollower stops controllers 2 and 3, and returns the probe of controller 1 once it does not lead.
func (c *testCluster) isolateFollower() *probeReply {
	c.waitForVoters(1, 2, 3)
	c.stopControllers(2, 3)
	return c.waitForProbe(2, 1, func(reply *probeReply) bool { return !reply.IsLeader })
}

func TestRepeatedEntriesAfterInstalledSnapshotAreAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	probe := c.isolateFollower()
	transport, header := c.newRaftTransport(3, probe.GroupID)
	term, index, snapshot := probe.Term+10, probe.Log.Index+1000, state.New().Snapshot().Encode()
	testutil.RequireNoError(t, transport.InstallSnapshot("1", "1", &raft.InstallSnapshotRequest{
		RPCHeader: header, SnapshotVersion: raft.SnapshotVersionMax, Term: term, LastLogIndex: index, LastLogTerm: term,
		Configuration: raft.EncodeConfiguration(raftstore.MakeConfiguration(3)), ConfigurationIndex: raftstore.BootstrapIndex, Size: int64(len(snapshot)),
	}, new(raft.InstallSnapshotResponse), bytes.NewReader(snapshot)))
	request := &raft.AppendEntriesRequest{
		RPCHeader: header, Term: term, PrevLogEntry: index, PrevLogTerm: term, Entries: []*raft.Log{{Index: index + 1, Term: term}},
	}
	// The leader repeats a request whose reply is late.
	for attempt := range 2 {
		var response raft.AppendEntriesResponse
		testutil.RequireNoError(t, transport.AppendEntries("1", "1", request, &response))
		if !response.Success {
			t.Errorf("attempt=%d was rejected", attempt)
		}
	}
}

func TestConcurrentHeartbeatsNeverLowerTheTerm(t *testing.T) {
	t.Parallel()
	fault := new(diskFault)
	c := startCluster(t, 3, fault.configure)
	defer fault.controllerID.Store(0)
	probe := c.isolateFollower()
	transport, header := c.newRaftTransport(3, probe.GroupID)
	var heartbeats sync.WaitGroup
	sendHeartbeat := func(term uint64) {
		heartbeats.Go(func() {
			// Only the final term matters.
			_ = transport.AppendEntries("1", "1", &raft.AppendEntriesRequest{RPCHeader: header, Term: term}, new(raft.AppendEntriesResponse))
		})
	}
	fault.controllerID.Store(1)
	sendHeartbeat(probe.Term + 20)
	testutil.WaitUntil(t, testTimeout, "a write began", fault.hasHit.Load)
	// This heartbeat arrives while the higher term is being stored.
	sendHeartbeat(probe.Term + 10)
	time.Sleep(testElectionTimeout)
	fault.controllerID.Store(0)
	heartbeats.Wait()
	if term := c.waitForProbe(2, 1, func(*probeReply) bool { return true }).Term; term < probe.Term+20 {
		t.Errorf("term=%d, expected at least %d", term, probe.Term+20)
	}
}
