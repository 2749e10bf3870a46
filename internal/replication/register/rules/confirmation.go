package rules

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
)

// BallotEvidence is what a coordinator knows of its ballot and its catalog when it is about to propose client writes.
type BallotEvidence struct {
	// Revision is that of the coordinator. PromisedRevision is the highest that a voter had after its promise of the ballot.
	Revision, PromisedRevision catalog.Revision
	// IsRecent means that the coordinator holds its catalog lease, and that a quorum has recently accepted the ballot.
	IsRecent bool
}

// NeedsConfirmation reports whether a quorum must confirm the ballot and the accesses before any voter stores the proposal.
//
// Suppose that a restricting change has returned, and that the coordinator lacks it. The barrier has then settled the partition
// under another ballot, on a quorum that has the change. If that ballot is higher, the proposal is obsolete before it is made.
// If it is lower, a member of that quorum has promised the coordinator's ballot afterwards, and has raised PromisedRevision.
//
// That argument uses no clock. IsRecent only gives the client a definite refusal in place of an unknown outcome.
func NeedsConfirmation(evidence BallotEvidence) bool {
	return evidence.Revision < evidence.PromisedRevision || !evidence.IsRecent
}

// HeldVersion describes the record of a key at one replica. An absent key has the zero Version.
type HeldVersion struct {
	Version     version.Version
	IsTombstone bool
	// CompleteThrough is the checkpoint of the replica.
	CompleteThrough version.Version
}

// MayBeOutdated reports whether the checkpoint of local covers a version above its record.
func MayBeOutdated(local HeldVersion) bool { return local.Version.Less(local.CompleteThrough) }

// IsOutdated reports whether other shows that the replica of local has silently lost a record that its checkpoint covers.
// The record of a replica with a lower checkpoint may be void, and each primary reclaims a tombstone at its own time.
func IsOutdated(local, other HeldVersion) bool {
	isCovered := !local.CompleteThrough.Less(other.Version) && !other.CompleteThrough.Less(local.CompleteThrough)
	isReclaimed := local.Version.IsZero() && other.IsTombstone
	return local.Version.Less(other.Version) && isCovered && !isReclaimed
}

// IsRefuted reports whether voter shows that the coordinator of proposed had silently lost the record which it should have replaced.
// checkpoint is the highest among the votes. The evidence is stored on the holder of proposed and on voter, so it needs no message
// from the round of the proposal, and outlasts every restart.
func IsRefuted(proposed *record.Record, checkpoint version.Version, voter HeldVersion) bool {
	replaced, isKnown := proposed.GetReplacedVersion()
	return isKnown && checkpoint.Less(proposed.Version) && IsOutdated(HeldVersion{Version: replaced, CompleteThrough: checkpoint}, voter)
}
