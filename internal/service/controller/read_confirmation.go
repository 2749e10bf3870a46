package controller

import (
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// confirmRead returns once the state holds every change that was acknowledged before the call. The leader has applied those of
// its own and of earlier terms, so it needs only to know that no later term has a leader. Unlike an entry, that takes no sync.
func (l *leader) confirmRead() error {
	if l.lifetime.Err() == nil && l.isTermCurrent() {
		return nil
	}
	return l.confirmations.Run()
}

// isTermCurrent reports whether a majority of the voters is in the term of l after the start of the call. A controller that
// has not caught up since its start may have forgotten a vote in a later term.
func (l *leader) isTermCurrent() bool {
	voterIDs, deadline := l.listVoterIDs(), time.Now().Add(probeTimeout/4)
	results := make(chan bool, len(voterIDs))
	for _, id := range voterIDs {
		if id == l.id {
			results <- l.raft.CurrentTerm() == l.term
			continue
		}
		probeMethod.Send(l.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, deadline, func(reply *probeReply, err error) {
			results <- err == nil && confirmsTerm(reply, l.term, l.store.GroupID())
		})
	}
	confirmedCount := 0
	for range voterIDs {
		if <-results {
			confirmedCount++
		}
		if confirmedCount > len(voterIDs)/2 {
			return true
		}
	}
	return false
}

func confirmsTerm(reply *probeReply, term, groupID uint64) bool {
	return reply.IsAdmitted && reply.Term == term && reply.GroupID == groupID
}
