package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
)

// mayBeDiskImage reports whether device has not recovered since an unclean start, or since a start that m lacks. Such a
// voter may lack records that it has accepted.
func mayBeDiskImage(m *catalog.Map, device ring.DeviceID, status *statusReply) bool {
	entry := m.FindDevice(device)
	return status.IsRecovering && (entry.UncleanIncarnation > status.ActiveIncarnation || status.Incarnation > entry.Incarnation)
}

// lacksPredecessor reports whether the history of record has a write of an earlier proposal that is above every record in below.
func lacksPredecessor(below quorum.Votes[*readReply], record *Record) bool {
	var highest version.Version
	for _, vote := range below {
		highest = version.Max(highest, vote.Reply.Records[0].Version)
	}
	if record.History == nil {
		return false
	}
	// The writes of one proposal share a version, which is below that of their record.
	writes := record.History.Writes
	for _, write := range writes {
		if highest.Less(write.Version) && write.Version.Less(writes[len(writes)-1].Version) {
			return true
		}
	}
	return !highest.IsZero() && highest.Less(record.History.DiscardedThrough)
}
