package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// The catalog says which controllers exist and where, and Raft's configuration says which of them vote. Each server of
// Raft is in the catalog:
//
//   - An addition changes the catalog. runPromotions then makes the controller a non-voter, and later a voter.
//   - A removal changes Raft first. If it is interrupted, runPromotions adds the controller again.
//
// Every quorum is counted among Raft's voters. The controlapi.Directory only supplies addresses, and may be ahead of the log.

// listVoterIDs returns the voters of the latest configuration of owner. It does not block.
func listVoterIDs(owner *raft.Raft) (ids []uint32) {
	for _, server := range owner.GetConfiguration().Configuration().Servers {
		if server.Suffrage == raft.Voter {
			ids = append(ids, parseServerID(string(server.ID)))
		}
	}
	return ids
}

func isServer(owner *raft.Raft, id raft.ServerID) bool {
	return slices.ContainsFunc(owner.GetConfiguration().Configuration().Servers, func(server raft.Server) bool { return server.ID == id })
}

// listVoterIDs returns all controllers while the log is empty.
func (c *controller) listVoterIDs() []uint32 {
	if ids := listVoterIDs(c.raft); len(ids) > 0 {
		return ids
	}
	return c.listControllerIDs()
}

func (c *controller) listControllerIDs() []uint32 { return c.directory.Current().ListIDs() }

func (c *controller) countVoters() int { return len(c.listVoterIDs()) }

func isVoterMajority(ids, voterIDs []uint32) bool {
	voters := slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return !slices.Contains(voterIDs, id) })
	return len(voters) > len(voterIDs)/2
}

// getChangedSet returns nil until the first change of the controllers.
func (c *controller) getChangedSet() *catalog.ControllerSet {
	if set := c.directory.Current(); set.Version > 0 {
		return &set
	}
	return nil
}

// updateDirectory takes the newest set of the catalog and of peers. It fails once this controller is removed.
func (c *controller) updateDirectory(peers map[uint32]*probeReply) error {
	c.directory.Adopt(c.machine.getMap().Controllers)
	c.adoptSetOfUnknownCaller()
	groupID := c.store.GroupID()
	for _, peer := range peers {
		if peer.Controllers != nil && (groupID == 0 || peer.GroupID == groupID || peer.IsFollowed) {
			c.directory.AdoptFromController(*peer.Controllers)
		}
	}
	c.directory.Save()
	return checkNotRemoved(c.directory.Current(), c.id)
}

func checkNotRemoved(set catalog.ControllerSet, id uint32) error {
	if set.IsRemoved(id) {
		return fmt.Errorf("controller_id=%d was removed from the cluster: disable its service, and delete its files", id)
	}
	return nil
}

// isAtListedAddress dials controller id, because the connections to its previous address outlast a move.
func (c *controller) isAtListedAddress(id uint32, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return c.getChangedSet() == nil || c.endpoint.ProbeAddress(ctx, controlapi.ControllerPeer(id)) == nil
}

// isAtOwnAddress is false if this controller has been moved, and still runs at its previous address.
func (l *leader) isAtOwnAddress() bool {
	return l.directory.Current().FindAddress(l.id) == l.initialAddress || l.isAtListedAddress(l.id, time.Now().Add(probeTimeout))
}

// inspectControllers probes each controller, and sends it the master key. It repeats that for a voter that fails, until
// voterTimeout has passed.
func (l *leader) inspectControllers(voterTimeout time.Duration) state.ControllerHealth {
	health, ids := state.ControllerHealth{VoterIDs: l.listVoterIDs()}, l.listControllerIDs()
	requiredIndex, areWorking := l.raft.AppliedIndex(), make([]bool, len(ids))
	isWorking := func(id uint32) bool {
		if id == l.id {
			return l.isAtOwnAddress()
		}
		reply, err := probeMethod.Call(sched.System{}, l.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, time.Now().Add(probeTimeout))
		hasCaughtUp := err == nil && reply.IsAdmitted && reply.GroupID == l.store.GroupID() && reply.Log.Index+maxWorkingLag >= requiredIndex
		return hasCaughtUp && l.isAtListedAddress(id, time.Now().Add(probeTimeout)) &&
			l.exchangeMasterKey(id, l.encodeMasterKey(l.masterKey.Key())) == nil
	}
	deadline := time.Now().Add(voterTimeout)
	sched.ForEach(sched.System{}, len(ids), len(ids), func(index int) {
		for id := ids[index]; !isWorking(id); {
			if !slices.Contains(health.VoterIDs, id) || !time.Now().Before(deadline) || !sched.SleepContext(l.lifetime, replicationRetryDelay) {
				return
			}
		}
		areWorking[index] = true
	})
	for index, id := range ids {
		if areWorking[index] {
			health.WorkingIDs = append(health.WorkingIDs, id)
		}
	}
	return health
}

// voterFailureTimeout is the time for which a voter fails every probe before a removal or a move counts it as failed.
// A single probe also fails during a redial, or a brief pause of either process.
const voterFailureTimeout = 3 * probeTimeout

// maxWorkingLag is the number of entries that a working controller may lack. Raft sends as many in one message.
const maxWorkingLag = 64

// waitForRaft is future.Error, but ends with the term.
func (l *leader) waitForRaft(future raft.Future) error {
	// A future that is queued when Raft shuts down never completes, so it is awaited separately.
	done := make(chan error, 1)
	go func() { done <- future.Error() }()
	select {
	case err := <-done:
		if err == nil {
			return nil
		}
	case <-l.lifetime.Done():
	}
	return l.makeRedirect()
}

func (l *leader) changeControllers(caller rpc.Peer, change *controlapi.ControllerChange) (*controlapi.ControllerChangeReply, error) {
	if err := config.CheckAddress(change.NewAddress); change.NewAddress != "" && err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	result, err := l.commitControllerChange(caller, change)
	l.logger.Info("controller change", "caller", caller.String(), "old_address", fmt.Sprintf("%.300s", change.OldAddress),
		"new_address", change.NewAddress, "error", err)
	if err != nil {
		return nil, err
	}
	// If all data directories are lost next, the other controllers learn from this file which of them form the new group.
	l.directory.Adopt(l.machine.getMap().Controllers)
	l.directory.Save()
	reply, err := l.waitForNodes(result)
	if err != nil {
		return nil, err
	}
	return &controlapi.ControllerChangeReply{Controllers: l.directory.Current(), Change: *reply}, nil
}

func (l *leader) commitControllerChange(caller rpc.Peer, change *controlapi.ControllerChange) (state.Result, error) {
	if err := cmp.Or(state.CheckControllerGate(l.machine.getMap()), l.waitUntilConfirmed(changeConfirmationTimeout)); err != nil {
		return state.Result{}, err
	}
	l.reconfigurationMutex.Lock()
	defer l.reconfigurationMutex.Unlock()
	// An earlier attempt may have left an entry that is not applied yet.
	if err := l.confirmations.Run(); err != nil {
		return state.Result{}, err
	}
	m := l.machine.getMap()
	if l.hasResult(change.ID) {
		return state.Result{Revision: m.Revision}, nil
	}
	l.directory.Adopt(m.Controllers)
	// Rolled-back controllers must be detected while they could still be a majority, so no change overtakes the witnesses.
	if err := l.waitForWitnesses(m.Revision, changeConfirmationTimeout); err != nil {
		return state.Result{}, err
	}
	var health state.ControllerHealth
	if change.OldAddress != "" {
		health = l.inspectControllers(voterFailureTimeout)
	}
	// The end of the term cuts the inspection short.
	if l.lifetime.Err() != nil {
		return state.Result{}, l.makeRedirect()
	}
	next, id, err := state.PlanControllerChange(l.directory.Current(), change, health)
	if err != nil {
		return state.Result{}, err
	}
	if id == l.id && change.OldAddress != "" {
		// The client repeats the request at the next leader.
		l.transferLeadership(l.lifetime, func(id uint32) bool { return slices.Contains(health.WorkingIDs, id) })
		return state.Result{}, l.makeRedirect()
	}
	if change.NewAddress == "" {
		if err := l.changeRaft(func() raft.Future { return l.raft.RemoveServer(raftstore.FormatServerID(id), 0, enqueueTimeout) }); err != nil {
			return state.Result{}, err
		}
	}
	command := state.Command{ID: change.ID, Controllers: next}
	if caller.Role == rpc.RoleAdmin {
		command.Administrator = caller.String()
	}
	return l.propose(command)
}

// changeRaft commits a configuration, unless the term in which it was planned has ended.
func (l *leader) changeRaft(start func() raft.Future) error {
	if l.lifetime.Err() != nil || l.raft.CurrentTerm() != l.term {
		return l.makeRedirect()
	}
	return l.waitForRaft(start())
}

// watchOwnAddress transfers the leadership of a controller that has been moved and still runs at its previous address.
// No new process could reach it, including the command that corrects a wrong address.
func (l *leader) watchOwnAddress() {
	for sched.SleepContext(l.lifetime, l.options.ElectionTimeout) {
		if l.isAtOwnAddress() {
			continue
		}
		health := l.inspectControllers(0)
		otherIDs := slices.DeleteFunc(health.WorkingIDs, func(id uint32) bool { return id == l.id })
		if isVoterMajority(otherIDs, health.VoterIDs) {
			l.transferLeadership(l.lifetime, func(id uint32) bool { return slices.Contains(otherIDs, id) })
		}
	}
}

// runPromotions gives the controllers of the catalog a vote, one at a time, until the end of the term.
func (l *leader) runPromotions() {
	for sched.SleepContext(l.lifetime, l.options.ElectionTimeout/2) {
		if err := l.promoteController(); err != nil {
			l.logger.Warn("could not promote a controller", "error", err)
		}
	}
}

func (l *leader) promoteController() error {
	l.reconfigurationMutex.Lock()
	defer l.reconfigurationMutex.Unlock()
	m, voterIDs := l.machine.getMap(), l.listVoterIDs()
	pendingIDs := slices.DeleteFunc(m.Controllers.ListIDs(), func(id uint32) bool { return slices.Contains(voterIDs, id) })
	if len(pendingIDs) == 0 || l.isUnconfirmed() || l.checkTrusted() != nil {
		return nil
	}
	// A controller that no witness knows must not be needed for a majority.
	if l.waitForWitnesses(m.Revision, probeTimeout) != nil {
		return nil
	}
	for _, id := range pendingIDs {
		serverID := raftstore.FormatServerID(id)
		if !isServer(l.raft, serverID) {
			return l.changeRaft(func() raft.Future {
				return l.raft.AddNonvoter(serverID, raft.ServerAddress(serverID), 0, enqueueTimeout)
			})
		}
	}
	health := l.inspectControllers(0)
	index := slices.IndexFunc(pendingIDs, health.MayPromote)
	if index < 0 {
		return nil
	}
	serverID := raftstore.FormatServerID(pendingIDs[index])
	l.logger.Info("promoting a controller to a voter", "controller_id", serverID)
	return l.changeRaft(func() raft.Future { return l.raft.AddVoter(serverID, raft.ServerAddress(serverID), 0, enqueueTimeout) })
}

// admitController returns the set that holds address, which it adds if necessary.
func (c *controller) admitController(leaderClient *controlapi.Client, address string) (catalog.ControllerSet, error) {
	if set := c.directory.Current(); c.machine.getMap().Controllers.Version == 0 && set.FindID(address) != 0 {
		return set, nil
	}
	return leaderClient.ChangeControllers(controlapi.ControllerChange{NewAddress: address})
}
