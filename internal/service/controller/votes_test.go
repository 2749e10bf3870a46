package controller

import (
	"bytes"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/testing/testutil"
)

const (
	voterTerm = 2
	// sharedListenAddress is the local address of each controller with rpc_address=":7000".
	sharedListenAddress = "[::]:7000"
)

var voterLog = logPosition{voterTerm, 3}

// testVoter is controller 1 of the voters 1, 2 and 3, with a real Raft whose log ends at voterLog, and which starts no election.
type testVoter struct {
	*raft.InmemTransport
	gated *gatedTransport
	// hasEarlierPeers makes the other controllers send their local address, as earlier releases do.
	hasEarlierPeers bool
}

func (v *testVoter) Consumer() <-chan raft.RPC { return v.gated.admitted }

func startTestVoter(t *testing.T) *testVoter {
	config, store, snapshots := raft.DefaultConfig(), raft.NewInmemStore(), raft.NewInmemSnapshotStore()
	config.LocalID, config.Logger = raftstore.FormatServerID(1), hclog.NewNullLogger()
	config.HeartbeatTimeout, config.ElectionTimeout = time.Hour, time.Hour
	v := &testVoter{gated: &gatedTransport{NetworkTransport: new(raft.NetworkTransport), lifetime: t.Context(), admitted: make(chan raft.RPC)}}
	_, v.InmemTransport = raft.NewInmemTransport(sharedListenAddress)
	testutil.RequireNoError(t, raft.BootstrapCluster(config, store, store, snapshots, v, raftstore.MakeVoterConfiguration([]uint32{1, 2, 3})))
	testutil.RequireNoError(t, store.StoreLogs([]*raft.Log{
		{Index: 2, Term: voterTerm, Type: raft.LogNoop}, {Index: voterLog.Index, Term: voterTerm, Type: raft.LogNoop},
	}))
	testutil.RequireNoError(t, store.SetUint64([]byte("CurrentTerm"), voterTerm))
	owner := testutil.MustSucceed(raft.NewRaft(config, new(raft.MockFSM), store, store, snapshots, v))
	t.Cleanup(func() { testutil.RequireNoError(t, owner.Shutdown().Error()) })
	v.gated.owner.Store(owner)
	return v
}

// makeHeader does what Raft does in controller id.
func (v *testVoter) makeHeader(id uint32) raft.RPCHeader {
	serverID := raftstore.FormatServerID(id)
	address := v.gated.EncodePeer(serverID, sharedListenAddress)
	if v.hasEarlierPeers {
		address = []byte(sharedListenAddress)
	}
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(serverID), Addr: address}
}

func (v *testVoter) sendCommand(command any) any {
	responses := make(chan raft.RPCResponse, 1)
	call := raft.RPC{Command: command, RespChan: responses}
	v.gated.recognizeNewVoter(call)
	v.gated.deliverCall(call)
	return (<-responses).Response
}

func (v *testVoter) requestVote(id uint32, log logPosition) (isGranted bool) {
	request := &raft.RequestVoteRequest{RPCHeader: v.makeHeader(id), Term: voterTerm + 1, LastLogTerm: log.Term, LastLogIndex: log.Index}
	return v.sendCommand(request).(*raft.RequestVoteResponse).Granted
}

// requireRefusal also requires that the requests leave the term unchanged.
func (v *testVoter) requireRefusal(t *testing.T, id uint32, log logPosition) {
	t.Helper()
	request := &raft.RequestPreVoteRequest{RPCHeader: v.makeHeader(id), Term: voterTerm + 1, LastLogTerm: log.Term, LastLogIndex: log.Index}
	hasPreVote, hasVote := v.sendCommand(request).(*raft.RequestPreVoteResponse).Granted, v.requestVote(id, log)
	if term := v.gated.owner.Load().CurrentTerm(); hasPreVote || hasVote || term != voterTerm {
		t.Errorf("candidate_id=%d log=%v: has_pre_vote=%t has_vote=%t term=%d, expected no vote and term=%d",
			id, log, hasPreVote, hasVote, term, voterTerm)
	}
}

func TestVoterGrantsOneVoteInATerm(t *testing.T) {
	laterLog := logPosition{voterTerm, voterLog.Index + 1}
	for _, ids := range [][2]uint32{{2, 3}, {4, 5}, {2, 4}, {4, 2}} {
		for _, hasEarlierPeers := range []bool{false, true} {
			v := startTestVoter(t)
			v.hasEarlierPeers = hasEarlierPeers
			votes := [3]bool{v.requestVote(ids[0], laterLog), v.requestVote(ids[1], laterLog), v.requestVote(ids[0], laterLog)}
			if expected := [3]bool{true, false, true}; votes != expected {
				t.Errorf("candidate_ids=%v has_earlier_peers=%t: votes=%v, expected %v", ids, hasEarlierPeers, votes, expected)
			}
		}
	}
}

// A voter of an earlier release compares the addresses as they were sent.
func TestCandidatesSendDistinctAddresses(t *testing.T) {
	v := startTestVoter(t)
	if first, second := v.makeHeader(2).Addr, v.makeHeader(3).Addr; bytes.Equal(first, second) {
		t.Errorf("controllers 2 and 3 both send address=%q", first)
	}
}

// A removed controller that still starts elections lacks the entry of its removal.
func TestVoterIgnoresUnknownCandidateWithoutLaterLog(t *testing.T) {
	for _, log := range []logPosition{voterLog, {voterTerm, voterLog.Index - 1}, {voterTerm - 1, voterLog.Index + 9}} {
		startTestVoter(t).requireRefusal(t, 4, log)
	}
}

func TestVoterWithALeaderIgnoresCandidates(t *testing.T) {
	for _, id := range []uint32{3, 4} {
		v := startTestVoter(t)
		v.sendCommand(&raft.AppendEntriesRequest{RPCHeader: v.makeHeader(2), Term: voterTerm})
		v.requireRefusal(t, id, logPosition{voterTerm, voterLog.Index + 1})
	}
}
