package controller

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/transport/rpc"
)

const (
	// omissionDelayFactor, times the election timeout, is how long a controller without a leader waits
	// for all others before it takes part in an election without some of them.
	omissionDelayFactor = 3
)

// admission opens a controller's gate after a start. A controller cannot tell from its own disk that
// the disk is an old copy, so every start is that of a non-voter:
//
//   - If there is a leader, the controller accepts entries, and votes once it has applied one that the
//     leader committed after the start.
//   - If there is none, it votes only if a majority is intact, itself included, and only for a
//     candidate whose log is as complete as that of every intact controller that answers.
//
// A controller is intact unless its log is empty or ends below an index that it once reported as applied.
type admission struct {
	*controller
	startedAt time.Time
	// requiredIndex is 0 until a leader has confirmed an entry.
	requiredIndex uint64
	// leaderGroupID is the group of that leader.
	leaderGroupID uint64
}

// advance takes one step, given a probe of this controller that is newer than those of its peers.
func (a *admission) advance(own *probeReply, peers map[uint32]*probeReply) error {
	if !own.HasLostData && hasLostData(own, peers) {
		a.logger.Warn("the data directory is empty or an old copy; catching up as a non-voter", "last_index", own.Log.Index)
		a.transport.gate.Store(&gate{minTerm: a.transport.gate.Load().minTerm})
		return a.store.MarkDataLoss()
	}
	next := *a.transport.gate.Load()
	if next.minTerm == 0 {
		next.minTerm = max(own.Term, 1)
		for _, peer := range peers {
			next.minTerm = max(next.minTerm, peer.Term)
		}
	}
	switch {
	case own.IsLeader || a.requiredIndex > 0 && own.AppliedIndex >= a.requiredIndex:
		a.transport.gate.Store(&gate{minTerm: next.minTerm, mayVote: true})
		a.isAdmitted.Store(true)
		a.logger.Info("caught up; voting", "applied_index", own.AppliedIndex)
		return a.store.ClearDataLoss()
	case a.requiredIndex == 0 && a.confirmLeader(peers, &next):
		if err := a.store.JoinGroup(a.leaderGroupID); err != nil {
			return err
		}
	case own.Log.Index == 0 && !own.HasLostData && haveAllAnswered(a.listControllerIDs(), a.id, peers):
		return a.bootstrap(peers)
	default:
		mayOmit := time.Since(a.startedAt) >= omissionDelayFactor*a.options.ElectionTimeout
		voterIDs, elector := selectVoterIDs(own, a.listVoterIDs(), peers), *own
		elector.IsNonvoter = !slices.Contains(voterIDs, a.id)
		next.minLog, next.mayVote = decideElection(&elector, peers, voterIDs, mayOmit)
		if !next.mayVote {
			next.minTerm = a.transport.gate.Load().minTerm
		}
	}
	a.transport.gate.Store(&next)
	return nil
}

func hasLostData(own *probeReply, peers map[uint32]*probeReply) bool {
	for _, peer := range peers {
		if peer.CallerAppliedIndex > own.Log.Index || own.Log.Index == 0 && peer.Log.Index > raftstore.BootstrapIndex {
			return true
		}
	}
	return false
}

func isIntact(probe *probeReply) bool { return probe.Log.Index > 0 && !probe.HasLostData }

// decideElection returns whether a controller that has not caught up may vote, and for which logs.
func decideElection(own *probeReply, peers map[uint32]*probeReply, voterIDs []uint32, mayOmit bool) (minLog logPosition, mayVote bool) {
	intactCount, answerCount := 1, 1
	if own.IsNonvoter {
		intactCount, answerCount = 0, 0
	}
	for id, peer := range peers {
		if peer.IsLeader {
			return logPosition{}, false
		}
		if slices.Contains(voterIDs, id) {
			answerCount++
			if isIntact(peer) {
				intactCount++
			}
		}
		// A non-voter can hold an uncommitted entry that no candidate has.
		if isIntact(peer) && !peer.IsNonvoter && peer.Log.compare(minLog) > 0 {
			minLog = peer.Log
		}
	}
	return minLog, isIntact(own) && intactCount > len(voterIDs)/2 && (mayOmit || answerCount == len(voterIDs))
}

func haveAllAnswered(ids []uint32, ownID uint32, peers map[uint32]*probeReply) bool {
	return !slices.ContainsFunc(ids, func(id uint32) bool { return id != ownID && peers[id] == nil })
}

func (a *admission) confirmLeader(peers map[uint32]*probeReply, next *gate) bool {
	for id, peer := range peers {
		if !peer.IsLeader {
			continue
		}
		position, err := confirmLeaderMethod.Call(sched.System{}, a.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{},
			time.Now().Add(2*probeTimeout))
		if err == nil {
			a.requiredIndex, a.leaderGroupID, next.minTerm = position.Index, peer.GroupID, max(next.minTerm, position.Term)
			return true
		}
	}
	return false
}

// bootstrap requires that every controller has answered, and that none has more than the first entry.
// The first controller chooses the identity of the group, unless another one has it already.
func (a *admission) bootstrap(peers map[uint32]*probeReply) error {
	groupID, ids := a.store.GroupID(), a.listControllerIDs()
	for _, peer := range peers {
		groupID = cmp.Or(groupID, peer.GroupID)
	}
	if groupID == 0 && a.id != ids[0] {
		return nil
	}
	if err := a.store.JoinGroup(cmp.Or(groupID, generateGroupID())); err != nil {
		return err
	}
	if err := a.raft.BootstrapCluster(raftstore.MakeVoterConfiguration(ids)).Error(); !errors.Is(err, raft.ErrCantBootstrap) {
		return err
	}
	// An earlier attempt stored a term but no entry. The entry arrives from the first leader.
	return nil
}
