package controller

import (
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/transport/rpc"
)

// A voter that has missed changes of the controllers may be needed for a majority before any leader can send it those changes.
// It must then find the new voters, count them in its admission, and vote for one of them.

// recordCaller notes a controller whose ID is above those of the directory.
func (c *controller) recordCaller(caller rpc.Peer) {
	if int(caller.ID) > len(c.directory.Current().Addresses) {
		c.unknownCallerID.Store(caller.ID)
	}
}

// adoptSetOfUnknownCaller needs no address, because it uses the connection that the caller has opened.
func (c *controller) adoptSetOfUnknownCaller() {
	id, groupID := c.unknownCallerID.Swap(0), c.store.GroupID()
	if id == 0 || groupID == 0 {
		return
	}
	reply, err := probeMethod.Call(sched.System{}, c.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(probeTimeout))
	if err == nil && reply.GroupID == groupID && reply.Controllers != nil {
		c.directory.Adopt(*reply.Controllers)
	}
}

// selectVoterIDs returns the voters of the most complete log that a candidate can have. ownVoterIDs are those of own.
func selectVoterIDs(own *probeReply, ownVoterIDs []uint32, peers map[uint32]*probeReply) []uint32 {
	latest, voterIDs := own.Log, ownVoterIDs
	for _, peer := range peers {
		if isIntact(peer) && !peer.IsNonvoter && len(peer.VoterIDs) > 0 && peer.Log.compare(latest) > 0 {
			latest, voterIDs = peer.Log, peer.VoterIDs
		}
	}
	return voterIDs
}

// recognizeNewVoter lets Raft vote for a candidate that has a more complete log, in which it may have become a voter. The library
// refuses each candidate whose RPCHeader.ID is no voter of the local configuration, although the algorithm requires that vote.
// It uses the ID for nothing else: the stored vote is RPCHeader.Addr.
func (t *gatedTransport) recognizeNewVoter(call raft.RPC) {
	var header *raft.RPCHeader
	var candidateLog logPosition
	switch request := call.Command.(type) {
	case *raft.RequestPreVoteRequest:
		header, candidateLog = &request.RPCHeader, logPosition{request.LastLogTerm, request.LastLogIndex}
	case *raft.RequestVoteRequest:
		header, candidateLog = &request.RPCHeader, logPosition{request.LastLogTerm, request.LastLogIndex}
	}
	if header == nil {
		return
	}
	// Earlier releases send their local address in place of the result of EncodePeer.
	header.Addr = header.ID
	owner := t.owner.Load()
	if owner == nil || candidateLog.compare(parseLogEnd(owner.Stats())) <= 0 {
		return
	}
	if ids := listVoterIDs(owner); len(ids) > 0 && !slices.Contains(ids, parseServerID(string(header.ID))) {
		header.ID = []byte(raftstore.FormatServerID(ids[0]))
	}
}
