package controller

import (
	"testing"

	"github.com/hashicorp/raft"
)

func TestOnlyAMajorityOfCompleteLogsConfirmsATerm(t *testing.T) {
	const confirmedTerm, electionTerm = 4, 7
	complete, other := raft.RequestVoteResponse{Granted: true, Peers: completeLogMark}, raft.RequestVoteResponse{Granted: true}
	for name, testCase := range map[string]struct {
		lastLogTerm, firstVoteTerm uint64
		secondVote                 raft.RequestVoteResponse
		expectedIsConfirmed        bool
	}{
		"three complete logs":          {confirmedTerm, electionTerm, complete, true},
		"restarted voter":              {confirmedTerm, electionTerm, other, false},
		"refused vote":                 {confirmedTerm, electionTerm, raft.RequestVoteResponse{Peers: completeLogMark}, false},
		"vote of an earlier election":  {confirmedTerm, electionTerm - 1, complete, false},
		"log of an unconfirmed leader": {confirmedTerm + 1, electionTerm, complete, false},
	} {
		terms := confirmedTerms{confirmedTerm: confirmedTerm}
		terms.countVote(&raft.RequestVoteRequest{Term: testCase.firstVoteTerm, LastLogTerm: testCase.lastLogTerm}, &complete, 5)
		terms.countVote(&raft.RequestVoteRequest{Term: electionTerm, LastLogTerm: testCase.lastLogTerm}, &testCase.secondVote, 5)
		if actual := terms.isConfirmed(electionTerm); actual != testCase.expectedIsConfirmed {
			t.Errorf("%s: is_confirmed=%t", name, actual)
		}
	}
}

// Raft abandons an election whose votes arrive after the election timeout, and then appends nothing in that term.
func TestLogStaysCompleteAfterAnAbandonedElection(t *testing.T) {
	terms, vote := confirmedTerms{confirmedTerm: 4}, &raft.RequestVoteResponse{Granted: true, Peers: completeLogMark}
	for term := uint64(5); term <= 7; term++ {
		terms.countVote(&raft.RequestVoteRequest{Term: term, LastLogTerm: 4}, vote, 3)
		if !terms.isConfirmed(term) {
			t.Fatalf("term=%d is unconfirmed after a majority of complete votes", term)
		}
	}
	terms.countVote(&raft.RequestVoteRequest{Term: 9, LastLogTerm: 8}, vote, 3)
	if terms.isConfirmed(9) {
		t.Error("term=9 is confirmed, although the log ends in the unconfirmed term=8")
	}
}
