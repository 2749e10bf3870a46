package controller

import (
	"net"
	"testing"

	"github.com/hashicorp/raft"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/testing/testutil"
)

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
