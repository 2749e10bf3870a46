package rules

import (
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
)

// View is a record, or nil for an absent key, with the highest markers of the votes from which it was selected.
type View struct {
	Record  *record.Record
	Markers record.Markers
}

// IsPredecessor reports whether lower is not void, and has all writes of proposed except those at version own, and no other.
func IsPredecessor(lower, proposed View, own version.Version) bool {
	history := proposed.Record.History
	required := version.Max(history.DiscardedThrough, history.AcknowledgedThrough)
	for _, write := range history.Writes {
		if write.Version != own {
			required = version.Max(required, write.Version)
		}
	}
	if version.Max(lower.Record.GetVersion(), lower.Markers.CompleteThrough).Less(proposed.Markers.CompleteThrough) {
		return false
	}
	if lower.Record.GetContentVersion().IsZero() {
		// The earlier writes are those of a reclaimed tombstone.
		return !lower.Markers.CompleteThrough.Less(required)
	}
	return !lower.Record.GetContentVersion().Less(required) && proposed.Record.DescendsFrom(lower.Record)
}
