package machine

import (
	"cmp"
	"slices"
)

// LatestWrite describes to the other site the latest PUT or DELETE of a key, which a lifecycle rule has removed. The zero value means
// that there is none. The times are in Unix milliseconds, by the clock of the site that describes it.
type LatestWrite struct {
	// Digest is the source digest.
	Digest     uint64
	ModifiedAt int64
	// UndeletedAt, unless it is 0, is the earliest time at which an older version may have become current again.
	UndeletedAt int64
}

func (r removedSource) isByClientOrRestore() bool {
	return r.Cause == removedByClient || r.Cause == removedByRestore
}

func (r removedSource) isAbsentExpiry() bool { return r.WasAbsent && r.IsMirrored }

// mayBeUndeleteAbove reports whether no rule has caused r, and its version may be newer than one with modifiedAt.
func (r removedSource) mayBeUndeleteAbove(modifiedAt int64) bool {
	return (r.isByClientOrRestore() || r.hasUnknownCause()) && r.ModifiedAt >= modifiedAt
}

// DescribeLatestWrite takes an element of ListExpiredWrites. A mark drops its entries by their dates, so that of v lists
// the removal of each newer version.
func (v *Value) DescribeLatestWrite(write ExpiredWrite) LatestWrite {
	latest := LatestWrite{Digest: write.Digest, ModifiedAt: write.modifiedAt}
	for _, removed := range v.ImportMark.Removed {
		if removed.mayBeUndeleteAbove(write.modifiedAt) && removed.DeletedAt >= write.expiredAt {
			latest.UndeletedAt = min(cmp.Or(latest.UndeletedAt, removed.DeletedAt), removed.DeletedAt)
		}
	}
	return latest
}

// IsWriteMissed reports whether this site has neither held nor deleted write, which v lacks, nor deleted a newer version that has arrived.
func (v *Value) IsWriteMissed(write LatestWrite) bool {
	return !slices.ContainsFunc(cmp.Or(v.ImportMark, &ImportMark{}).Removed, func(removed removedSource) bool {
		isUndelete := !removed.IsMirrored && removed.isByClientOrRestore() && removed.WasImported && removed.ModifiedAt > write.ModifiedAt
		return isUndelete || removed.Digest == write.Digest && !removed.isAbsentExpiry()
	})
}

// MayBeUndeleted reports whether the records of the two sites fail to prove that write still replaced an older version which the other
// site has expired at expiredAt, in Unix milliseconds. Each site answers for its own clients, so the order of arrival has no effect.
func (v *Value) MayBeUndeleted(write LatestWrite, expiredAt int64) bool {
	mark := cmp.Or(v.ImportMark, &ImportMark{})
	return write.UndeletedAt != 0 && write.UndeletedAt <= expiredAt || mark.OwnRemovedThrough > write.ModifiedAt ||
		slices.ContainsFunc(mark.Removed, func(removed removedSource) bool {
			isOwnWrite := removed.isByClientOrRestore() && !removed.WasImported && !removed.WasAbsent
			return !removed.IsMirrored && !isOwnWrite && removed.mayBeUndeleteAbove(write.ModifiedAt)
		})
}
