package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// maxControllerCount permits the replacement of several of seven controllers at once.
	maxControllerCount = 9
	// minVoterCount is the least number of voters that survives the failure of one.
	minVoterCount = 3
)

// ControllerHealth is what the leader has just observed of the Raft group.
type ControllerHealth struct {
	VoterIDs []uint32
	// WorkingIDs holds the controllers that answer, have caught up, and have stored the master key.
	WorkingIDs []uint32
}

func (h ControllerHealth) countWorkingVoters(exceptID uint32) (count int) {
	for _, id := range h.VoterIDs {
		if id != exceptID && slices.Contains(h.WorkingIDs, id) {
			count++
		}
	}
	return count
}

// MayPromote reports whether the non-voter id works, and a majority of the voters would work with it among them.
func (h ControllerHealth) MayPromote(id uint32) bool {
	return slices.Contains(h.WorkingIDs, id) && h.countWorkingVoters(id)+1 > (len(h.VoterIDs)+1)/2
}

// checkRemoval permits the removal of a working voter only while all others work, so that a failed one is removed first.
func (h ControllerHealth) checkRemoval(id uint32, address string) error {
	remainingCount, workingCount := len(h.VoterIDs)-1, h.countWorkingVoters(id)
	switch isWorking := slices.Contains(h.WorkingIDs, id); {
	case !slices.Contains(h.VoterIDs, id):
		return nil
	case workingCount <= remainingCount/2:
		return rpc.Errorf(rpc.CodeConflict,
			"without address=%q, working_count=%d of voter_count=%d controllers are no majority: start the others", address, workingCount, remainingCount)
	case isWorking && workingCount < remainingCount:
		return rpc.Errorf(rpc.CodeConflict, "address=%q works, and another controller does not: start or remove that one first", address)
	case isWorking && remainingCount < minVoterCount:
		return rpc.Errorf(rpc.CodeConflict, "without address=%q, voter_count=%d controllers survive no failure: add its replacement first, "+
			"and wait until that votes", address, remainingCount)
	}
	return nil
}

// checkMove assumes that nothing answers at the new address.
func (h ControllerHealth) checkMove(id uint32, address string) error {
	if workingCount := h.countWorkingVoters(id); workingCount <= len(h.VoterIDs)/2 {
		return rpc.Errorf(rpc.CodeConflict, "while address=%q moves, working_count=%d of voter_count=%d controllers are no majority: "+
			"start the others, or add one", address, workingCount, len(h.VoterIDs))
	}
	return nil
}

// PlanControllerChange returns the Command.Controllers that applies change to set, and the ID of the controller that it affects.
func PlanControllerChange(set catalog.ControllerSet, change *controlapi.ControllerChange, health ControllerHealth) (
	*catalog.ControllerSet, uint32, error,
) {
	next, id := &catalog.ControllerSet{Version: set.Version, Addresses: slices.Clone(set.Addresses)}, set.FindID(change.OldAddress)
	switch holderID := set.FindID(change.NewAddress); {
	case change.OldAddress == "" && holderID != 0:
		// The repetition of an addition waits for the witnesses again.
		return next, holderID, nil
	case change.OldAddress == "" && change.NewAddress != "":
		if count := len(set.ListIDs()); count >= maxControllerCount {
			return nil, 0, rpc.Errorf(rpc.CodeConflict, "controller_count=%d is the limit: remove one first", count)
		}
		next.Addresses = append(next.Addresses, change.NewAddress)
		return next, uint32(len(next.Addresses)), nil
	case id == 0:
		return nil, 0, rpc.Errorf(rpc.CodeNotFound, "no controller has address=%.300q", change.OldAddress)
	case holderID != 0:
		return nil, 0, rpc.Errorf(rpc.CodeConflict, "controller_id=%d already has address=%q", holderID, change.NewAddress)
	}
	next.Addresses[id-1] = change.NewAddress
	if change.NewAddress == "" {
		return next, id, health.checkRemoval(id, change.OldAddress)
	}
	return next, id, health.checkMove(id, change.OldAddress)
}

// CheckControllerGate returns an error unless the controllers of m may change.
func CheckControllerGate(m *catalog.Map) error {
	if m.Revision == 0 {
		return rpc.Errorf(rpc.CodeConflict, "the cluster is not initialized: until then, only the configuration files list the controllers")
	}
	if !m.ClusterVersion.Permits(rpc.GateControllerMembership) {
		return rpc.Errorf(rpc.CodeConflict, "a change of the controllers needs cluster_version=%d, and %d is active: finish the upgrade",
			rpc.GateControllerMembership, m.ClusterVersion)
	}
	return nil
}

// HasResult reports whether a recent command had id.
func (s *State) HasResult(id controlapi.RequestID) bool {
	_, found := s.results[id]
	return found
}

func (t *transaction) changeControllers(set *catalog.ControllerSet) error {
	if err := CheckControllerGate(t.current); err != nil {
		return err
	}
	if err := t.checkAdministrator(); err != nil {
		return err
	}
	t.setControllers(set)
	return nil
}

// setControllers derives the version from the revision, so that a restore also passes the versions of the changes that it has lost.
func (t *transaction) setControllers(set *catalog.ControllerSet) {
	delta := t.editCatalog()
	version := max(uint64(delta.Revision), set.Version+1, t.current.Controllers.Version+1)
	delta.Controllers = &catalog.ControllerSet{Version: version, Addresses: set.Addresses}
}

// restoreControllers replaces the restored set by that of the Raft group which has received it.
func (t *transaction) restoreControllers(set *catalog.ControllerSet) {
	if set != nil && max(set.Version, t.current.Controllers.Version) > 0 {
		t.setControllers(set)
	}
}
