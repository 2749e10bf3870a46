package rules

import (
	"slices"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// Vote is what one voter reports of one key.
type Vote struct {
	Device ring.DeviceID
	// Version is zero if the voter has no record of the key.
	Version version.Version
	// IsChosen means that the voter knows that Version was chosen.
	IsChosen bool
	// IsOmitted means that the vote lacks its record, and that Version may be that of another key.
	IsOmitted bool
	// CompleteThrough is the checkpoint of the voter.
	CompleteThrough version.Version
	// SkippedKeys holds the voter's entries for the key. Only SelectLowerVoters reads it.
	SkippedKeys []record.SkippedKey
}

// CheckFloor is read rule 1: a floor above every checkpoint means that a handoff has dropped
// records that the other replies predate.
func CheckFloor(highest record.Markers) error {
	if highest.CompleteThrough.Less(highest.Floor) {
		return rpc.Errorf(rpc.CodeConflict, "floor=%v is above checkpoint=%v", highest.Floor, highest.CompleteThrough)
	}
	return nil
}

// SelectVote applies read rules 2 and 3. checkpoint is the highest CompleteThrough among the votes.
//
// Rule 2: a version at or below checkpoint is void if its voter lacks that checkpoint, because its tombstone may have been reclaimed.
// Rule 3: the highest remaining version wins. It is chosen if a voter says so, checkpoint covers it, or a quorum holds it.
//
// winnerIndex is -1 if the key is absent, and names an omitted vote only if all that count for its version are omitted.
// Unless isChosen is set, a coordinator must resolve the key before a read returns it.
func SelectVote(placement ring.Placement, votes []Vote, checkpoint version.Version) (winnerIndex int, isChosen bool) {
	var highest version.Version
	winnerIndex = -1
	for index, vote := range votes {
		if isVoid := !checkpoint.Less(vote.Version) && vote.CompleteThrough != checkpoint; guard.VoidsOldRecords && isVoid {
			continue
		}
		switch highest.Compare(vote.Version) {
		case -1:
			winnerIndex, highest, isChosen = index, vote.Version, vote.IsChosen
		case 0:
			isChosen = isChosen || vote.IsChosen
			if winnerIndex >= 0 && votes[winnerIndex].IsOmitted && !vote.IsOmitted {
				winnerIndex = index
			}
		}
	}
	return winnerIndex, isChosen || !checkpoint.Less(highest) || placement.HasQuorum(func(device ring.DeviceID) bool {
		index := slices.IndexFunc(votes, func(vote Vote) bool { return vote.Device == device })
		return index >= 0 && votes[index].Version == highest
	})
}
