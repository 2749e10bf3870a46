package object

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
)

// Format version 1 recorded neither a client's DELETE of a trashed version, nor which delete markers an expiry had added.
// A trashed version is unverified if such a DELETE cannot be ruled out.

// A history that is no longer than completeHistoryLength, and has lost no acknowledged write, has all writes of its last completeHistoryAge.
const (
	completeHistoryAge    = 25 * time.Second
	completeHistoryLength = 64
)

func hasFormatVersion1(record *register.Record) bool {
	return record.IsLive() && record.State.Value[0] == 1
}

// markTrashUnverified converts a value of format version 1. The range that starts at 0 covers its trash.
func (v *objectValue) markTrashUnverified() {
	// LastTimestamp shows only that some write was the last. See restorePlanner.getNullReplacedAt.
	v.NullReplacedAt = v.LastTimestamp
	var unverified timestampRange
	for _, version := range v.Trash {
		unverified.Newest = max(unverified.Newest, version.Timestamp)
	}
	if len(v.TrashPages) > 0 {
		unverified.Newest = v.LastTimestamp
	}
	v.DeletedRanges = []timestampRange{unverified}
}

// getUnverifiedThrough returns a bound of the Timestamp of the unverified versions of v, the value of record, or 0.
func (v *objectValue) getUnverifiedThrough(record *register.Record) int64 {
	if len(v.DeletedRanges) == 0 || v.DeletedRanges[0].Oldest != 0 || hasFormatVersion1(record) && v.rulesOutDeletion(record) {
		return 0
	}
	return v.DeletedRanges[0].Newest
}

// rulesOutDeletion reports whether the history of record has every write since the first removal in the trash, and those
// removals account for all of them that issued no timestamp. The DELETE of an absent version issued none either.
func (v *objectValue) rulesOutDeletion(record *register.Record) bool {
	history := record.History
	if len(v.TrashPages) > 0 || len(history.Writes) > completeHistoryLength || !history.AcknowledgedThrough.IsZero() {
		return false
	}
	isComplete, oldestTimestamp := true, v.LastTimestamp
	for _, version := range v.Trash {
		// Cluster time may lag by any amount, so a larger difference shows nothing.
		isComplete = isComplete && record.WrittenAt-version.TrashedAt < completeHistoryAge.Milliseconds()
		oldestTimestamp = min(oldestTimestamp, version.Timestamp)
	}
	unstampedCount := 0
	for _, write := range history.Writes {
		switch decodeTimestamp(write) {
		case oldestTimestamp:
			// A streamed write stays in the history for longer than those that follow it.
			isComplete, unstampedCount = isComplete || history.DiscardedThrough.Less(write.Version), 0
		case 0:
			unstampedCount++
		}
	}
	// The expiry that added a null delete marker may have trashed a version and issued a timestamp.
	isNullMarker := func(version descriptor) bool { return version.IsNull && version.IsDeleteMarker }
	return isComplete && unstampedCount == len(v.Trash) && !slices.ContainsFunc(slices.Concat(v.Versions, v.Trash), isNullMarker)
}

// decodeTimestamp returns the timestamp that write issued, or 0.
func decodeTimestamp(write register.AppliedWrite) int64 {
	var decoded result
	if decode(write.Result, &decoded) != nil {
		return 0
	}
	return decoded.Timestamp
}

// HasUnverifiedMarker reports whether a delete marker hides the versions of key, and may come from an expiry within the trash
// retention that a restore cannot undo. record is the chosen one of key with its History, or nil.
func (s *Service) HasUnverifiedMarker(key catalog.Key, record *register.Record) (bool, error) {
	if !hasFormatVersion1(record) {
		return false, nil
	}
	var value objectValue
	if err := value.decodeRecord(record); err != nil {
		return false, err
	}
	versions := slices.Concat(value.Versions, value.Trash)
	sortVersions(versions)
	if len(versions) == 0 || !versions[0].IsDeleteMarker || len(versions)+len(value.Pages)+len(value.TrashPages) == 1 {
		return false, nil
	}
	// Only the proposal of a client has a Revision.
	timestamp, writes := versions[0].Timestamp, record.History.Writes
	isFromClient := record.Revision != 0 && len(writes) > 0 && decodeTimestamp(writes[len(writes)-1]) == timestamp
	isRecent := convertTimestamp(timestamp).UnixMilli() > s.readClock().getTrashCutoff(key.Bucket())
	return !isFromClient && (isRecent || value.hasTrash()), nil
}
