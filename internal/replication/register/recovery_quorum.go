package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/rules"
)

// VoterState is what a voter says about its replica of one partition.
type VoterState string

// The voter states.
const (
	VoterActive VoterState = "active"
	// VoterRecovering has restarted with its data.
	VoterRecovering VoterState = "recovering"
	// VoterLostData has restarted with an old or empty disk, and has not been refilled.
	VoterLostData VoterState = "lost data"
	VoterSilent   VoterState = "silent"
)

// LossExtent is an upper bound of the records that a rebuild from the intact voters loses.
type LossExtent string

// The loss extents.
const (
	// LossNone means that a quorum is intact, so no rebuild is needed.
	LossNone LossExtent = "none"
	// LossRecentChanges means that an intact primary holds the latest known checkpoint.
	LossRecentChanges LossExtent = "recent_changes"
	// LossAnyRecord means that none does.
	LossAnyRecord LossExtent = "any_record"
	// LossAfterMove means that a restore of the controllers has discarded placements, so other devices may hold the latest records.
	LossAfterMove LossExtent = "after_move"
)

// QuorumState is the condition of the voters of one placement.
type QuorumState struct {
	Voters                              map[ring.DeviceID]VoterState
	HasActiveQuorum, HasAnsweringQuorum bool
	PossibleLoss                        LossExtent
	// AwaitedDevices holds the voters that are marked down and must answer, or be declared lost, before the partition recovers.
	AwaitedDevices ring.List
	// AbsentHolders holds the other devices that are down, and without which no rebuild proceeds after a restore.
	AbsentHolders ring.List
}

// InspectQuorum asks every voter of placement. The caller is a node or an administrator.
func InspectQuorum(environment catalog.Environment, m *catalog.Map, placement ring.Placement) QuorumState {
	statuses := fetchStatuses(environment, m, placement)
	markReturnedDisks(m, placement, statuses)
	state := QuorumState{
		Voters: map[ring.DeviceID]VoterState{}, PossibleLoss: LossAnyRecord,
		HasActiveQuorum: placement.HasQuorum(makeActiveTest(statuses)), HasAnsweringQuorum: placement.HasQuorum(statuses.Contains),
	}
	for _, device := range placement.Voters() {
		switch status := statuses.Find(device); {
		case status == nil:
			state.Voters[device] = VoterSilent
		case !status.Reply.IsIntact:
			state.Voters[device] = VoterLostData
		case status.Reply.IsRecovering:
			state.Voters[device] = VoterRecovering
		default:
			state.Voters[device] = VoterActive
		}
	}
	if outcome, awaited := evaluateRecovery(m, placement, statuses); outcome == rules.RecoveryAwaitsDown {
		state.AwaitedDevices = awaited
	}
	_, state.AbsentHolders = listPossibleHolders(m, placement, statuses)
	if len(statuses) == 0 {
		return state
	}
	if isPlacementLost(m, placement, statuses) {
		state.PossibleLoss = LossAfterMove
		return state
	}
	// After a rebuild that omitted primaries, a quorum can be intact and still lack the checkpoint.
	if _, err := makeSurvey(statuses); err != nil {
		return state
	}
	intact := slices.DeleteFunc(statuses, func(status quorum.Vote[*statusReply]) bool { return !status.Reply.IsIntact })
	intact = excludeKeyLosses(environment, m, placement, intact)
	if placement.HasQuorum(intact.Contains) {
		state.PossibleLoss = LossNone
		return state
	}
	// A voter that has lost only a key is shown as such once that costs the quorum.
	for _, device := range placement.Voters() {
		if state.Voters[device] != VoterSilent && !intact.Contains(device) {
			state.Voters[device] = VoterLostData
		}
	}
	if slices.ContainsFunc(placement.Primaries(), intact.Contains) {
		if _, err := makeSurvey(intact); err == nil {
			state.PossibleLoss = LossRecentChanges
		}
	}
	return state
}

// mayBeDiskImage reports whether device has not recovered since an unclean start, or since a start that m lacks, and
// its node has no evidence that the disk is current. Such a voter may lack records that it has accepted.
func mayBeDiskImage(m *catalog.Map, device ring.DeviceID, status *statusReply) bool {
	entry := m.FindDevice(device)
	// A restore may have discarded an unclean start.
	mayLackStart := status.Incarnation > entry.Incarnation || m.GetRestoreEpoch() > 0
	return status.IsRecovering && !status.IsCurrent && (entry.UncleanIncarnation > status.ActiveIncarnation || mayLackStart)
}

// evaluateRecovery applies rules.EvaluateRecovery to the voters that have answered with statuses.
func evaluateRecovery(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (rules.RecoveryOutcome, ring.List) {
	// A rebuild order accepts the loss of all that its participants lack.
	isOrdered := m.FindRebuildOrder(placement) != nil
	return rules.EvaluateRecovery(placement, func(device ring.DeviceID) rules.VoterCondition {
		switch status := statuses.Find(device); {
		case status == nil:
			return getAbsentCondition(m, device)
		case isOrdered:
		case !status.Reply.IsIntact:
			return rules.VoterLostData
		case mayBeDiskImage(m, device, status.Reply):
			return rules.VoterUnverified
		}
		return rules.VoterTrusted
	})
}

func getAbsentCondition(m *catalog.Map, device ring.DeviceID) rules.VoterCondition {
	switch entry := m.FindDevice(device); {
	case !m.IsDeviceDown(device):
		return rules.VoterSilent
	case entry.IsDeclaredLost || entry.Incarnation == 0:
		// A device that has never started holds no record.
		return rules.VoterDeclaredLost
	}
	return rules.VoterDown
}

// markReturnedDisks sets IsIntact in the status of each returned disk whose replacements have not voted in the partition, and returns
// those devices. That holds only if the intact voters are then a quorum: a replacement votes only after a quorum has stored its
// incarnation, so the first one that did is known to one of statuses.
//
// A recovery that relies on these devices must not announce their new incarnations, or it could not be repeated.
func markReturnedDisks(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (returned ring.List) {
	for _, status := range statuses {
		device := m.FindDevice(status.Device)
		disk := device.ReturnedDisk
		switch {
		case status.Reply.IsIntact || disk == nil:
		case disk.StartIncarnation != device.LostIncarnation || status.Reply.Incarnation != device.Incarnation:
		case status.Reply.ActiveIncarnation < disk.LostIncarnation:
			// The disk was itself a replacement that had not been refilled.
		case placement.Epoch > disk.Epoch:
			// A device that joins a list votes without an announcement.
		case !slices.ContainsFunc(statuses, func(other quorum.Vote[*statusReply]) bool {
			return findIncarnation(other.Reply.Incarnations, device.ID) > disk.LastIncarnation
		}):
			status.Reply.IsIntact, returned = true, append(returned, device.ID)
		}
	}
	return returned
}
