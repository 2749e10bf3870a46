package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A proposal can be disproved by other evidence than a trusted quorum of lower versions. No quorum then vouches for the record
// that replaces it. So that must be its predecessor, which was chosen: a record with exactly the proposal's earlier writes.

// findOwnWrites returns the version of the writes that record has added, or zero if there may be none. isDisproved is
// false if record may have been acknowledged, or may repeat a record that was.
func (c *coordinator) findOwnWrites(key catalog.Key, record *Record, below poll, policy dropPolicy) (own version.Version, isDisproved bool) {
	if writes := record.History.Writes; len(writes) > 0 {
		own = writes[len(writes)-1].Version
	}
	if policy == dropLostBlob {
		return own, c.placement.HasQuorum(below.votes.Contains)
	}
	// A retry or a fence adds no write. The version of a chosen record then ends the range between its last write and itself.
	if !isProvenObsolete(c.getObsoleteRanges(), key, own, record.Version) {
		own = version.Version{}
	}
	return own, policy == dropObsolete && (record.ContentVersion == nil || c.hasObsoleteContents(key, record, record.Version))
}

// hasObsoleteContents reports whether one proven range contains every proposal of the contents of record up to the version through.
func (c *coordinator) hasObsoleteContents(key catalog.Key, record *Record, through version.Version) bool {
	return c.server.environment.Maps.Current().ClusterVersion.Permits(rpc.GateSettlementBarrier) &&
		isProvenObsolete(c.getObsoleteRanges(), key, record.getContentVersion(), through)
}

// mayRepeatObsolete reports whether the first proposal of the contents of record is obsolete, and lower is no valid re-proposal of them.
func (c *coordinator) mayRepeatObsolete(key catalog.Key, record, lower *Record) bool {
	first := record.getContentVersion()
	return c.hasObsoleteContents(key, record, first) && (lower.getContentVersion() != first || isObsolete(c.getObsoleteRanges(), lower.Version))
}

// isPredecessor reports whether lower is not void, and has all writes of proposed except those at version own, and no other.
func isPredecessor(lower, proposed view, own version.Version) bool {
	history := proposed.record.History
	required := version.Max(history.DiscardedThrough, history.AcknowledgedThrough)
	for _, write := range history.Writes {
		if write.Version != own {
			required = version.Max(required, write.Version)
		}
	}
	if version.Max(lower.record.GetVersion(), lower.markers.CompleteThrough).Less(proposed.markers.CompleteThrough) {
		return false
	}
	if lower.record.getContentVersion().IsZero() {
		// The earlier writes are those of a reclaimed tombstone.
		return !lower.markers.CompleteThrough.Less(required)
	}
	return !lower.record.getContentVersion().Less(required) && proposed.record.descendsFrom(lower.record)
}

// restorePredecessor returns lower as the chosen view. It repeats the changes that may have followed lower without a write.
func (c *coordinator) restorePredecessor(key catalog.Key, lower view, dropped *Record) (_ view, err error) {
	record := lower.getContents()
	record.History = record.History.clone()
	record.History.DiscardedThrough = version.Max(record.History.DiscardedThrough, dropped.History.DiscardedThrough)
	for class, fence := range dropped.History.BlobFences {
		record.History.raiseFence(blob.Class(class), fence)
	}
	if !lower.isChosen && record.Stage == StageExecution {
		err = c.postponeExecution(key, &record)
	}
	return view{record: &record, isChosen: true, markers: lower.markers}, err
}

// getContentVersion returns the version at which the contents of r were first proposed.
func (r *Record) getContentVersion() version.Version {
	if r != nil && r.ContentVersion != nil {
		return *r.ContentVersion
	}
	return r.GetVersion()
}

// descendsFrom reports whether the contents of r are later than those of other, and include all its writes and fences.
func (r *Record) descendsFrom(other *Record) bool {
	for class, fence := range other.History.BlobFences {
		// The fences of an absent key rise with every reclaimed tombstone of its partition.
		if r.History.BlobFences[class].Less(fence) && !other.getContentVersion().IsZero() {
			return false
		}
	}
	omittedThrough := version.Max(r.History.DiscardedThrough, r.History.AcknowledgedThrough)
	return other.getContentVersion().Less(r.getContentVersion()) && !slices.ContainsFunc(other.History.Writes, func(write AppliedWrite) bool {
		if own := r.History.findWrite(write.ID); own != nil {
			// Another attempt of the same write is no descendant.
			return own.Version != write.Version
		}
		return omittedThrough.Less(write.Version)
	})
}

// markRepeated precedes the proposal of record under a new version.
func (c *coordinator) markRepeated(record *Record) {
	record.ContentVersion = new(record.getContentVersion())
}
