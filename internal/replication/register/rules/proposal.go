package rules

import (
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
)

// DropPolicy states how much effort goes into the proof that a proposal was not chosen.
type DropPolicy uint8

const (
	// DropNever completes the proposal without a poll.
	DropNever DropPolicy = iota
	// DropIfProven completes the proposal unless the voters that answer now give the proof.
	DropIfProven
	// DropAwaitsSilent fails while voters that do not answer could still give the proof.
	DropAwaitsSilent
	// DropAwaitsIntact also counts recovering voters with intact disks, whose recovery may depend on the key.
	DropAwaitsIntact
	// DropObsolete and DropLostBlob have other evidence that the proposal is no acknowledged write: a settlement that
	// has resolved its key, or the absence of its blob from devices that all answer.
	DropObsolete
	DropLostBlob
)

// SelectLowerVoters returns the voters with a version below bound. A voter that has skipped a version above all of
// those may lack that record: it is omitted if it has lost data, and otherwise also returned in unclean.
func SelectLowerVoters(votes []Vote, bound version.Version) (lower, unclean ring.List) {
	votes = slices.DeleteFunc(slices.Clone(votes), func(vote Vote) bool { return !vote.Version.Less(bound) })
	var highest version.Version
	for _, vote := range votes {
		highest = version.Max(highest, version.Max(vote.Version, vote.CompleteThrough))
	}
	for index, vote := range votes {
		for _, skipped := range vote.SkippedKeys {
			switch {
			case !highest.Less(skipped.Version):
			case skipped.IsIntact:
			case skipped.HasLostData:
				return SelectLowerVoters(slices.Delete(votes, index, index+1), bound)
			default:
				unclean = append(unclean, vote.Device)
			}
		}
		lower = append(lower, vote.Device)
	}
	return lower, unclean
}

// ProposalEvidence is what a coordinator knows of a proposal of an earlier ballot that is not known to be chosen.
type ProposalEvidence struct {
	Policy DropPolicy
	// Lower holds the voters that have promised the coordinator's ballot and hold a version below the proposal.
	Lower ring.List
	// Unclean holds the voters that may be disk images, and Silent those that may still reply.
	Unclean, Silent ring.List
	// IsDisproved means that an obsolete range or a lost blob shows that the proposal is no acknowledged write.
	IsDisproved bool
	// IsRefuted means that IsRefuted holds for a voter. The predecessor that the holders have retained is then outdated.
	IsRefuted bool
	// IsPredecessorMissing means that the search that ProposalNeedsPredecessor requests has found no record.
	IsPredecessorMissing bool
	// MayRepeatObsolete means that the first proposal of the same contents is obsolete. Only a silent voter can show
	// whether another re-proposal was chosen, so the proposal waits like a disproved one.
	MayRepeatObsolete bool
	// MayLosePredecessor means that no voter needs to have retained the predecessor, as after a rebuild order.
	MayLosePredecessor bool
	// HasNoAbsentVoter means that every voter has replied or is declared lost, and HasDeclaredLoss that one is the latter.
	HasNoAbsentVoter, HasDeclaredLoss bool
}

// ProposalOutcome is the result of DecideProposal.
type ProposalOutcome string

const (
	// ProposalDropped means that the read rule selects the record from the lower votes.
	ProposalDropped ProposalOutcome = "dropped"
	// ProposalNeedsPredecessor means that the predecessor replaces the proposal. If the coordinator finds none,
	// it decides again with IsPredecessorMissing.
	ProposalNeedsPredecessor ProposalOutcome = "needs_predecessor"
	// ProposalCompleted means that the coordinator proposes the record again under its own ballot.
	ProposalCompleted ProposalOutcome = "completed"
	// ProposalAwaitsSilent leaves the key undecided until a silent voter answers.
	ProposalAwaitsSilent ProposalOutcome = "awaits_silent"
	// ProposalAwaitsPredecessor leaves the key undecided until a voter with the predecessor returns, the absent voters are
	// declared lost, or a rebuild is ordered.
	ProposalAwaitsPredecessor ProposalOutcome = "awaits_predecessor"
)

// DecideProposal is the rule for unchosen proposals. A proposal that was chosen is on a quorum, which every trusted
// quorum intersects. So a trusted quorum of lower versions proves that it was never acknowledged.
func DecideProposal(placement ring.Placement, evidence ProposalEvidence) ProposalOutcome {
	isTrusted := func(device ring.DeviceID) bool {
		return slices.Contains(evidence.Lower, device) && !slices.Contains(evidence.Unclean, device)
	}
	mayVoteLower := func(device ring.DeviceID) bool {
		return slices.Contains(evidence.Lower, device) || slices.Contains(evidence.Silent, device)
	}
	isDisproved := evidence.IsDisproved || evidence.MayRepeatObsolete
	// A disproved proposal needs no quorum: any one silent voter may have its predecessor.
	mayBeDropped := isDisproved || placement.HasQuorum(mayVoteLower)
	switch {
	case placement.HasQuorum(isTrusted):
		return ProposalDropped
	case evidence.IsRefuted && len(evidence.Silent) == 0 && placement.HasQuorum(mayVoteLower):
		return ProposalDropped
	case evidence.IsDisproved && !evidence.IsRefuted && !evidence.IsPredecessorMissing:
		return ProposalNeedsPredecessor
	case evidence.Policy < DropAwaitsSilent || !mayBeDropped:
		return ProposalCompleted
	case len(evidence.Silent) > 0:
		return ProposalAwaitsSilent
	case evidence.HasNoAbsentVoter && (evidence.HasDeclaredLoss || !evidence.IsDisproved):
		// No further evidence can arrive. A write that is known to have failed needs the consent of an administrator.
		return ProposalCompleted
	case isDisproved && evidence.Policy == DropObsolete && !evidence.MayLosePredecessor:
		return ProposalAwaitsPredecessor
	}
	return ProposalCompleted
}
