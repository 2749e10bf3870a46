package controller

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestChangesSurviveFailoverAndPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, useShortTimeouts)
	c.initialize(5, 16)
	ids := c.listByRole()
	c.createBucket("first")
	c.stopControllers(ids[:2]...)
	c.requireBucket("first")
	c.createBucket("second")
	c.stopControllers(ids...)
	c.startControllers(ids...)
	c.requireBucket("second")
	c.waitForVoters(ids...)
}

func TestMajorityRestartsWithoutThirdController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	c.createBucket("first")
	ids := c.listByRole()
	c.stopControllers(ids...)
	c.startControllers(ids[1:]...)
	c.requireBucket("first")
}

func TestEveryControllerIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	for _, id := range c.listByRole() {
		for index := range 20 {
			c.createBucket(fmt.Sprintf("bucket-%d-%d", id, index))
		}
		// The leader has compacted its log, so the empty controller needs a snapshot.
		testutil.WaitUntil(t, testTimeout, "the leader took a snapshot", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.getDirectory(controlapi.ControllerPeer(c.getStatus().LeaderID)), "snapshots", "*[0-9]"))
			return err == nil && len(paths) > 0
		})
		c.eraseControllers(id)
		c.startControllers(id)
		c.waitForVoters(id)
	}
	for id := 1; id <= 3; id++ {
		c.requireBucket(fmt.Sprintf("bucket-%d-19", id))
	}
}

func TestControllerMovesToNewAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	c.createBucket("first")
	c.stopControllers(c.listByRole()...)
	c.eraseControllers(3)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	c.addresses = append(slices.Clone(c.addresses[:2]), listener.Addr().String())
	c.runController(3, listener)
	c.startControllers(1, 2)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(3)
	c.requireBucket("first")
}

// A change is committed by two controllers while the third is down. One of the two then loses it. If
// that one voted, it and the third would elect a leader that lacks the change.
func TestControllerThatLostDataDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const intact, damaged, lagging = 1, 2, 3
			c := startCluster(t, 3, useShortTimeouts)
			c.initialize(5, 16)
			c.waitForVoters(1, 2, 3)
			directory, image := c.getDirectory(controlapi.ControllerPeer(damaged)), t.TempDir()
			if disk == "old" {
				c.stopControllers(damaged)
				testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(directory)))
				c.startControllers(damaged)
				admitted := c.waitForProbe(lagging, damaged, func(reply *probeReply) bool { return reply.IsAdmitted })
				c.waitForProbe(damaged, lagging, func(reply *probeReply) bool { return reply.CallerAppliedIndex > admitted.AppliedIndex })
			}
			c.stopControllers(lagging)
			c.createBucket("committed")
			c.stopControllers(intact)
			c.eraseControllers(damaged)
			testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(image)))

			c.startControllers(damaged, lagging)
			c.requireNoLeader()
			c.startControllers(intact)
			c.waitForVoters(1, 2, 3)
			c.stopControllers(intact)
			c.requireBucket("committed")
		})
	}
}

func TestRunRefusesWrongDataDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(2)
	for expected, directory := range map[string]string{
		"holds no controller state": t.TempDir(),
		"in use":                    c.getDirectory(controlapi.ControllerPeer(1)),
		"has identity":              c.getDirectory(controlapi.ControllerPeer(2)),
	} {
		options := c.makeOptions(1)
		options.ListenAddress, options.DataDirectory, options.AllowEmpty = "127.0.0.1:0", directory, false
		if err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run = %v, expected an error with %q", err, expected)
		}
	}
}

func TestDecideElection(t *testing.T) {
	short, long := &probeReply{Log: logPosition{2, 10}}, &probeReply{Log: logPosition{3, 8}}
	damaged := &probeReply{Log: logPosition{3, 20}, HasLostData: true}
	testCases := []struct {
		name            string
		own             *probeReply
		peers           map[uint32]*probeReply
		mayOmit         bool
		expectedMayVote bool
		expectedMinLog  logPosition
	}{
		{
			name: "all answer", own: short, peers: map[uint32]*probeReply{2: short, 3: long}, mayOmit: false, expectedMayVote: true,
			expectedMinLog: long.Log,
		},
		{
			name: "one is missing", own: short, peers: map[uint32]*probeReply{2: short}, mayOmit: false, expectedMayVote: false,
			expectedMinLog: short.Log,
		},
		{
			name: "one is omitted", own: short, peers: map[uint32]*probeReply{2: short}, mayOmit: true, expectedMayVote: true,
			expectedMinLog: short.Log,
		},
		{
			name: "own data is lost", own: damaged, peers: map[uint32]*probeReply{2: short, 3: short}, mayOmit: true,
			expectedMayVote: false, expectedMinLog: short.Log,
		},
		{
			name: "damaged log is ignored", own: short, peers: map[uint32]*probeReply{2: short, 3: damaged}, mayOmit: false,
			expectedMayVote: true, expectedMinLog: short.Log,
		},
		{
			name: "minority is intact", own: short, peers: map[uint32]*probeReply{2: damaged, 3: damaged}, mayOmit: true,
			expectedMayVote: false, expectedMinLog: logPosition{},
		},
	}
	for _, testCase := range testCases {
		minLog, mayVote := decideElection(testCase.own, testCase.peers, []uint32{1, 2, 3}, testCase.mayOmit)
		if mayVote != testCase.expectedMayVote || minLog != testCase.expectedMinLog {
			t.Errorf("%s: decideElection = %v, %t, expected %v, %t", testCase.name, minLog, mayVote, testCase.expectedMinLog,
				testCase.expectedMayVote)
		}
	}
}

// newRaftTransport returns an ungated transport with the credentials of the stopped controller id, and the header of its requests.
func (c *testCluster) newRaftTransport(id uint32, groupID uint64) (*raft.NetworkTransport, raft.RPCHeader) {
	endpoint, getGroupID := c.newEndpoint(controlapi.ControllerPeer(id)), func() uint64 { return groupID }
	transport := newGatedTransport(c.t.Context(), endpoint, &net.TCPAddr{}, getGroupID, raftstore.NewLogger(c.logger))
	c.t.Cleanup(func() { _ = transport.Close() })
	serverID := []byte(raftstore.FormatServerID(id))
	return transport.NetworkTransport, raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: serverID, Addr: serverID}
}

// The target of a leadership transfer receives a heartbeat during its election, and the sender then stops.
// The third controller has a longer log, so no leader can be elected without the target's vote.
func TestCandidateVotesAfterHeartbeatOfStoppedLeader(t *testing.T) {
	t.Parallel()
	const targetID, voterID, leaderID = 1, 2, 3
	c := startCluster(t, 3, useShortTimeouts)
	c.waitForVoters(targetID, voterID, leaderID)
	c.stopControllers(voterID, leaderID)
	probeTarget := func() *probeReply {
		return c.waitForProbe(voterID, targetID, func(reply *probeReply) bool { return !reply.IsLeader })
	}
	groupID, serverID := probeTarget().GroupID, raftstore.FormatServerID(targetID)
	address := raft.ServerAddress(serverID)

	transport, header := c.newRaftTransport(leaderID, groupID)
	sendHeartbeat := func(term uint64) (isAccepted bool) {
		request, response := &raft.AppendEntriesRequest{RPCHeader: header, Term: term}, &raft.AppendEntriesResponse{}
		return transport.AppendEntries(serverID, address, request, response) == nil && response.Success
	}
	term := probeTarget().Term
	testutil.WaitUntil(t, testTimeout, "the target started an election", func() bool {
		// TimeoutNow starts an election only on a follower, which the heartbeat makes the target.
		sendHeartbeat(term)
		err := transport.TimeoutNow(serverID, address, &raft.TimeoutNowRequest{RPCHeader: header}, &raft.TimeoutNowResponse{})
		return err == nil && probeTarget().Term > term
	})
	testutil.WaitUntil(t, testTimeout, "the target accepted a heartbeat", func() bool { return sendHeartbeat(probeTarget().Term) })

	transport, header = c.newRaftTransport(voterID, groupID)
	testutil.WaitUntil(t, testTimeout, "the target granted a pre-vote", func() bool {
		probe, response := probeTarget(), &raft.RequestPreVoteResponse{}
		request := &raft.RequestPreVoteRequest{
			RPCHeader: header, Term: probe.Term + 1, LastLogTerm: probe.Log.Term, LastLogIndex: probe.Log.Index + 1,
		}
		return transport.RequestPreVote(serverID, address, request, response) == nil && response.Granted
	})
}

// A snapshot would give the follower a second copy of every document, for as long as a request holds the earlier Map.
func TestBurstOfLargeDocumentsNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	c, peer := startCluster(t, 1, keepWholeLog), rpc.NodePeer(1)
	c.initialize(5, 16)
	first := c.createBucket("first").Bucket
	c.startFollower(peer).Close()
	for index := range 10 {
		change := makeBucketCreation(fmt.Sprintf("large-%d", index))
		change.Create.Configurations = map[string][]byte{"lifecycle": make([]byte, 1<<20)}
		testutil.MustSucceed(c.admin.ChangeBucket(change))
	}
	config := controlapi.FollowerConfig{ControllerAddresses: c.addresses, StateDirectory: c.getDirectory(peer), Logger: c.logger}
	follower := testutil.MustSucceed(controlapi.NewFollower(config))
	defer follower.Close()
	before := follower.Current()
	testutil.RequireNoError(t, follower.Start(t.Context(), c.newEndpoint(peer)))
	if after := follower.Current(); after.FindBucketByName("large-9") == nil || after.FindBucket(first) != before.FindBucket(first) {
		t.Error("the follower lacks the last bucket, or has copied an unchanged one")
	}
}

func TestSuspendedLeaderGrantsNoCatalogLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootTime := time.Now()
		c := &controller{machine: &stateMachine{state: statetest.NewDriver(t, 5, 16).State}}
		c.options.readBootClock = func() time.Time { return bootTime }
		l := &leader{controller: c, monitor: monitor.New(time.Now()), leaseLimit: bootTime.Add(controlapi.CatalogLeaseDuration)}
		l.monitor.ConfirmTick()
		for _, expected := range []time.Duration{controlapi.CatalogLeaseDuration, 0} {
			reply := testutil.MustSucceed(l.recordHeartbeat(rpc.NodePeer(1), new(controlapi.Heartbeat)))
			if reply.CatalogLeaseDuration != expected {
				t.Errorf("lease_duration=%v, expected %v", reply.CatalogLeaseDuration, expected)
			}
			bootTime = bootTime.Add(time.Minute)
		}
	})
}
