package machine

import (
	"slices"
	"time"

	"ringstore/internal/replication/register"
)

// Format version 1 recorded neither a client's DELETE of a trashed version, nor which delete markers an expiry had added.
// A trashed version is unverified if such a DELETE cannot be ruled out.

// A history that is no longer than completeHistoryLength, and has lost no acknowledged write, has all writes of its last completeHistoryAge.
const (
	completeHistoryAge    = 25 * time.Second
	completeHistoryLength = 64
)

func HasFormatVersion1(record *register.Record) bool {
	return record.IsLive() && record.State.Value[0] == 1
}

// markTrashUnverified converts a value of format version 1. The range that starts at 0 covers its trash.
func (v *Value) markTrashUnverified() {
	// LastTimestamp shows only that some write was the last. See restorePlanner.getNullReplacedAt.
	v.NullReplacedAt = v.LastTimestamp
	var unverified TimestampRange
	for _, version := range v.Trash {
		unverified.Newest = max(unverified.Newest, version.Timestamp)
	}
	if len(v.TrashPages) > 0 {
		unverified.Newest = v.LastTimestamp
	}
	v.DeletedRanges = []TimestampRange{unverified}
}

// GetUnverifiedThrough returns a bound of the Timestamp of the unverified versions of v, the value of record, or 0.
func (v *Value) GetUnverifiedThrough(record *register.Record) int64 {
	if len(v.DeletedRanges) == 0 || v.DeletedRanges[0].Oldest != 0 || HasFormatVersion1(record) && v.rulesOutDeletion(record) {
		return 0
	}
	return v.DeletedRanges[0].Newest
}

// rulesOutDeletion reports whether the history of record has every write since the first removal in the trash, and those
// removals account for all of them that issued no timestamp. The DELETE of an absent version issued none either.
func (v *Value) rulesOutDeletion(record *register.Record) bool {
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
		switch DecodeTimestamp(write) {
		case oldestTimestamp:
			// A streamed write stays in the history for longer than those that follow it.
			isComplete, unstampedCount = isComplete || history.DiscardedThrough.Less(write.Version), 0
		case 0:
			unstampedCount++
		}
	}
	// The expiry that added a null delete marker may have trashed a version and issued a timestamp.
	isNullMarker := func(version Descriptor) bool { return version.IsNull && version.IsDeleteMarker }
	return isComplete && unstampedCount == len(v.Trash) && !slices.ContainsFunc(slices.Concat(v.Versions, v.Trash), isNullMarker)
}

// DecodeTimestamp returns the timestamp that write issued, or 0.
func DecodeTimestamp(write register.AppliedWrite) int64 {
	var decoded Result
	if Decode(write.Result, &decoded) != nil {
		return 0
	}
	return decoded.Timestamp
}
