package rules

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// VoterCondition is what a recovery knows of one voter.
type VoterCondition uint8

const (
	// VoterSilent does not answer, and the controllers have not marked it down.
	VoterSilent VoterCondition = iota
	// VoterDown does not answer, and is marked down. It may return with its disk.
	VoterDown
	// VoterDeclaredLost does not answer, and has lost data if it returns.
	VoterDeclaredLost
	// VoterLostData answers from a disk that is known to be old or empty.
	VoterLostData
	// VoterUnverified answers from a disk that passes as intact, but may be an image that lacks acknowledged records.
	VoterUnverified
	// VoterTrusted answers from a disk that is known to hold all that it has acknowledged.
	VoterTrusted
)

// RecoveryOutcome is the result of EvaluateRecovery.
type RecoveryOutcome string

const (
	// RecoveryPermitted means that the voters that answer hold every chosen record, unless a whole quorum has had disk faults.
	RecoveryPermitted RecoveryOutcome = "permitted"
	// RecoveryAwaitsSilent lasts until the awaited voters answer or are marked down.
	RecoveryAwaitsSilent RecoveryOutcome = "awaits_silent"
	// RecoveryLacksQuorum means that no quorum of intact voters answers.
	RecoveryLacksQuorum RecoveryOutcome = "lacks_quorum"
	// RecoveryAwaitsDown lasts until the awaited voters answer or are declared lost. They may hold the only copy of a chosen record.
	RecoveryAwaitsDown RecoveryOutcome = "awaits_down"
)

// EvaluateRecovery decides whether a partition without a quorum of active voters may recover from the voters that answer.
//
// A chosen record was on a quorum of each list. A trusted quorum of a list intersects that one, so it needs no other voter.
// Otherwise the recovery must hear every voter of the list that can still return as intact.
func EvaluateRecovery(placement ring.Placement, getCondition func(ring.DeviceID) VoterCondition) (_ RecoveryOutcome, awaited ring.List) {
	policy := placement.Partition.Policy()
	isTrusted := func(device ring.DeviceID) bool { return getCondition(device) == VoterTrusted }
	isIntact := func(device ring.DeviceID) bool { return isTrusted(device) || getCondition(device) == VoterUnverified }
	addAwaited := func(voters ring.List, condition VoterCondition) {
		for _, device := range voters {
			if getCondition(device) == condition && !slices.Contains(awaited, device) {
				awaited = append(awaited, device)
			}
		}
	}
	addAwaited(placement.Voters(), VoterSilent)
	if awaited != nil {
		return RecoveryAwaitsSilent, awaited
	}
	if !placement.HasQuorum(isIntact) {
		return RecoveryLacksQuorum, nil
	}
	for _, list := range []ring.List{placement.Current, placement.Next} {
		if list != nil && !list.HasQuorum(policy, isTrusted) {
			addAwaited(list[:policy.VoterCount()], VoterDown)
		}
	}
	if awaited != nil {
		return RecoveryAwaitsDown, awaited
	}
	return RecoveryPermitted, nil
}
