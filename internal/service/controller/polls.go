package controller

import (
	"fmt"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

const (
	maxHeldPollCount   = 1 << 16
	pollExpiryInterval = 250 * time.Millisecond
	// replySpacing, times the number of replies, is the pause after a round of replies. Revisions that
	// are committed meanwhile share the next round, and one fsync on each node.
	replySpacing = 50 * time.Microsecond
)

// pollQueue holds, in order of arrival, the polls of the followers that are current.
type pollQueue struct {
	mutex sync.Mutex
	held  []heldPoll
}

type heldPoll struct {
	role       rpc.Role
	revision   catalog.Revision
	receivedAt time.Time
	respond    func(*controlapi.PollReply, error)
}

func (l *leader) startPoll(caller rpc.Peer, request *controlapi.PollRequest, respond func(*controlapi.PollReply, error)) {
	current := l.machine.getMap()
	if request.Revision > 0 && current.Revision == 0 {
		respond(l.restoration.recordOffer(caller, request))
		return
	}
	if request.Revision > 0 && request.Fingerprint != current.Fingerprint() {
		respond(nil, rpc.Errorf(rpc.CodeConflict, "the catalog of %v belongs to another initialization of cluster_id=%q",
			caller, current.ClusterID))
		return
	}
	poll := heldPoll{role: caller.Role, revision: request.Revision, receivedAt: time.Now(), respond: respond}
	if !current.Contains(request.Revision, request.Hash) {
		go l.answerUnknownRevision(caller, state.HeldCatalog{Revision: request.Revision, Hash: request.Hash}, poll)
		return
	}
	if node := ring.NodeID(caller.ID); caller.Role == rpc.RoleNode {
		if request.GetLatestClusterTime() > accessState(l, (*state.State).ClusterTime) && current.Revision > 0 {
			go l.answerLaterClusterTime(node, request.GetLatestClusterTime(), poll)
			return
		}
		l.updateMonitor(func(*state.State) {
			l.monitor.RecordRevision(node, request.Revision)
			l.heldRevisions[node] = max(l.heldRevisions[node], request.Revision)
		})
		if request.Revision == current.Revision {
			l.followers.add(node)
		}
	}
	if request.IsLinearizable || l.isUnconfirmed() {
		go l.answerAfterConfirmation(poll)
	} else if !l.holdPoll(poll) {
		l.answerPolls(poll)
	}
}

func (l *leader) answerAfterConfirmation(poll heldPoll) {
	// answerPolls decides what an unconfirmed leader may tell the caller.
	_ = l.waitUntilConfirmed(queryConfirmationTimeout)
	if err := l.reads.Run(); err != nil {
		poll.respond(nil, err)
		return
	}
	l.answerPolls(poll)
}

// answerUnknownRevision first commits an entry, because a later leader may have issued held. Only the catalog of a
// node, which has acted on it, stops the controllers.
func (l *leader) answerUnknownRevision(caller rpc.Peer, held state.HeldCatalog, poll heldPoll) {
	err := l.confirmations.Run()
	if current := l.machine.getMap(); err == nil && !current.Contains(held.Revision, held.Hash) {
		refusal := &rpc.Error{Code: rpc.CodeConflict, Message: fmt.Sprintf(
			"%v holds a catalog revision=%d that is not in the history of controller_revision=%d", caller, held.Revision, current.Revision)}
		// Otherwise the caller's catalog may be the later one.
		if l.checkTrusted() == nil && !l.isUnconfirmed() {
			refusal.Revision = uint64(current.Revision)
		}
		err = refusal
		if caller.Role == rpc.RoleNode {
			_, err = l.commitCommand(state.Command{Node: ring.NodeID(caller.ID), Fork: &held})
			if err == nil {
				l.logger.Error("refusing all changes and permits", "reason", l.checkTrusted())
			}
		}
	}
	if err != nil {
		poll.respond(nil, err)
		return
	}
	l.answerPolls(poll)
}

// answerLaterClusterTime leaves the comparison to the state machine, because a later leader may have issued seenTime.
func (l *leader) answerLaterClusterTime(node ring.NodeID, seenTime int64, poll heldPoll) {
	if _, err := l.commitCommand(state.Command{Node: node, SeenClusterTime: seenTime}); err != nil {
		poll.respond(nil, err)
		return
	}
	l.logger.Warn("the controllers have lost state: a node has seen a later cluster time", "node_id", node, "seen_time_ms", seenTime)
	l.answerPolls(poll)
}

// holdPoll returns false if poll must be answered at once.
func (l *leader) holdPoll(poll heldPoll) bool {
	l.polls.mutex.Lock()
	defer l.polls.mutex.Unlock()
	if l.machine.getMap().Revision != poll.revision || l.lifetime.Err() != nil || len(l.polls.held) >= maxHeldPollCount {
		return false
	}
	l.polls.held = append(l.polls.held, poll)
	return true
}

// removeReceivedUntil returns the polls that arrived no later than limit.
func (q *pollQueue) removeReceivedUntil(limit time.Time) []heldPoll {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for count < len(q.held) && !q.held[count].receivedAt.After(limit) {
		count++
	}
	removed := q.held[:count]
	q.held = q.held[count:]
	return removed
}

func (q *pollQueue) removeAll() []heldPoll {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	removed := q.held
	q.held = nil
	return removed
}

// servePolls answers held polls until the end of the term.
func (l *leader) servePolls() {
	expiry := time.NewTicker(pollExpiryInterval)
	defer expiry.Stop()
	for {
		select {
		case <-l.machine.changed:
			polls := l.polls.removeAll()
			l.answerPolls(polls...)
			sched.SleepContext(l.lifetime, time.Duration(len(polls))*replySpacing)
		case <-expiry.C:
			l.answerPolls(l.polls.removeReceivedUntil(time.Now().Add(pollExpiryInterval - controlapi.MaxPollWait))...)
		case <-l.lifetime.Done():
			l.answerPolls(l.polls.removeAll()...)
			return
		}
	}
}

func (l *leader) answerPolls(polls ...heldPoll) {
	// This precedes the read of cluster time, which the confirmation advances.
	awaitsWitnesses := l.isUnconfirmed()
	common := accessState(l, func(s *state.State) controlapi.PollReply {
		return controlapi.PollReply{Revision: s.Map().Revision, ClusterTime: s.ClusterTime()}
	})
	common.ReferenceTime = l.getReferenceTime()
	refusal := l.checkTrusted()
	if l.lifetime.Err() != nil {
		refusal = l.makeRedirect()
	}
	for _, poll := range polls {
		if refusal != nil {
			poll.respond(nil, refusal)
			continue
		}
		// An administrator needs a catalog for `status` and for a backup.
		if awaitsWitnesses && !poll.role.IsOperator() {
			poll.respond(nil, controlapi.ErrUnconfirmed)
			continue
		}
		reply := common
		reply.IsUnconfirmed = poll.role.IsOperator() && awaitsWitnesses
		l.machine.history.FillReply(&reply, poll.revision, poll.role)
		reply.WaitDuration = time.Since(poll.receivedAt)
		poll.respond(&reply, nil)
	}
}
