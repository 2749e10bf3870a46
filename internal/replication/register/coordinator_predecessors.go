package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
)

// A proposal can be disproved by other evidence than a trusted quorum of lower versions. No quorum then vouches for the record
// that replaces it. So that must be its predecessor, which was chosen: a record with exactly the proposal's earlier writes.

// findOwnWrites returns the version of the writes that record has added, or zero if there may be none. isDisproved is
// false if record may have been acknowledged, or may repeat a record that was.
func (c *coordinator) findOwnWrites(key catalog.Key, record *Record, below poll, policy rules.DropPolicy) (own version.Version, isDisproved bool) {
	if writes := record.History.Writes; len(writes) > 0 {
		own = writes[len(writes)-1].Version
	}
	if policy == rules.DropLostBlob {
		return own, c.placement.HasQuorum(below.votes.Contains)
	}
	// A retry or a fence adds no write. The version of a chosen record then ends the range between its last write and itself.
	isNeverChosen, through := c.isNeverChosen(key, record), record.Version
	if isNeverChosen {
		through = record.GetContentVersion()
	}
	if !rules.IsProvenObsolete(c.getObsoleteRanges(), key, own, through) {
		own = version.Version{}
	}
	return own, policy == rules.DropObsolete && (record.ContentVersion == nil || isNeverChosen)
}

// hasObsoleteContents reports whether one proven range contains every proposal of the contents of record up to the version through.
func (c *coordinator) hasObsoleteContents(key catalog.Key, record *Record, through version.Version) bool {
	return rules.IsProvenObsolete(c.getObsoleteRanges(), key, record.GetContentVersion(), through)
}

// mayRepeatObsolete reports whether the first proposal of the contents of record is obsolete, and lower is no valid re-proposal of them.
func (c *coordinator) mayRepeatObsolete(key catalog.Key, record, lower *Record) bool {
	first := record.GetContentVersion()
	return c.hasObsoleteContents(key, record, first) && (lower.GetContentVersion() != first || rules.IsObsolete(c.getObsoleteRanges(), lower.Version))
}

// restorePredecessor returns lower as the chosen view. It repeats the changes that may have followed lower without a write.
func (c *coordinator) restorePredecessor(key catalog.Key, lower view, dropped *Record) (_ view, err error) {
	record := lower.getContents()
	record.History = record.History.Clone()
	record.History.DiscardedThrough = version.Max(record.History.DiscardedThrough, dropped.History.DiscardedThrough)
	for class, fence := range dropped.History.BlobFences {
		record.History.RaiseBlobFence(blob.Class(class), fence)
	}
	if !lower.isChosen && record.Stage == StageExecution {
		err = c.postponeExecution(key, &record)
	}
	return view{record: &record, isChosen: true, markers: lower.markers}, err
}

// markRepeated precedes the proposal of record under a new version.
func (c *coordinator) markRepeated(record *Record) {
	record.ContentVersion = new(record.GetContentVersion())
}
