package controller

import (
	"bytes"
	"sync"

	"github.com/hashicorp/raft"
)

// completeLogMark is the RequestVoteResponse.Peers of a vote by a controller with a complete log. Raft has not used that
// field since its protocol version 2.
var completeLogMark = []byte("complete")

// confirmedTerms tracks, in memory only, the latest term whose leader is known to have every acknowledged change.
//
// The log of a controller is complete if the process has caught up with such a leader, and has followed no other since.
// Raft's guarantee holds for a leader that a majority of complete logs has elected, so its term is confirmed at once.
// Any other leader needs the witnesses.
type confirmedTerms struct {
	mutex         sync.Mutex
	confirmedTerm uint64
	// candidateLogTerm is the last term of the complete log with which this controller has won its latest election.
	// The log still ends in that term if Raft has abandoned the election before the votes arrived.
	candidateLogTerm uint64
	// completeVoteCount counts the other controllers with complete logs that have voted for this one in electionTerm.
	electionTerm      uint64
	completeVoteCount int
}

func (c *confirmedTerms) confirm(term uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if term > c.confirmedTerm {
		c.confirmedTerm, c.candidateLogTerm = term, 0
	}
}

func (c *confirmedTerms) isConfirmed(term uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return term != 0 && term == c.confirmedTerm
}

// isLogComplete reports whether the log of this controller, which ends in lastLogTerm, is complete.
func (c *confirmedTerms) isLogComplete(lastLogTerm uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isLogCompleteLocked(lastLogTerm)
}

func (c *confirmedTerms) isLogCompleteLocked(lastLogTerm uint64) bool {
	return lastLogTerm != 0 && (lastLogTerm == c.confirmedTerm || lastLogTerm == c.candidateLogTerm)
}

// followLeader confirms the term of a confirmed leader among peers, if own shows that this controller has caught up with it.
func (c *confirmedTerms) followLeader(own *probeReply, peers map[uint32]*probeReply) {
	for _, peer := range peers {
		if peer.ConfirmedLeaderTerm == own.Log.Term {
			c.confirm(own.Log.Term)
		}
	}
}

// countVote takes the response of another controller to the request of this one. Raft asks each once in a term.
func (c *confirmedTerms) countVote(request *raft.RequestVoteRequest, response *raft.RequestVoteResponse, voterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	areBothComplete := c.isLogCompleteLocked(request.LastLogTerm) && bytes.Equal(response.Peers, completeLogMark)
	if !response.Granted || !areBothComplete || request.Term < c.electionTerm {
		return
	}
	if request.Term > c.electionTerm {
		c.electionTerm, c.completeVoteCount = request.Term, 0
	}
	c.completeVoteCount++
	if c.completeVoteCount >= voterCount/2 && request.Term > c.confirmedTerm {
		c.confirmedTerm, c.candidateLogTerm = request.Term, request.LastLogTerm
	}
}

// markCompleteVote returns call. If it requests a vote, its response says whether the log of this controller is complete.
func (t *gatedTransport) markCompleteVote(call raft.RPC) raft.RPC {
	_, isVoteRequest := call.Command.(*raft.RequestVoteRequest)
	owner := t.owner.Load()
	if !isVoteRequest || owner == nil {
		return call
	}
	responses := make(chan raft.RPCResponse, 1)
	go func() {
		select {
		case response := <-responses:
			if vote, isVote := response.Response.(*raft.RequestVoteResponse); isVote && t.terms.isLogComplete(parseLogEnd(owner.Stats()).Term) {
				vote.Peers = completeLogMark
			}
			call.Respond(response.Response, response.Error)
		case <-t.lifetime.Done():
		}
	}()
	return raft.RPC{Command: call.Command, RespChan: responses}
}
