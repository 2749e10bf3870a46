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
	// UndeletedAt, unless it is 0, is the first time since its expiry at which a client or a restore of that site has removed a version.
	// An older one may have become current then.
	UndeletedAt int64
}

func (r removedSource) isByClientOrRestore() bool {
	return r.Cause == removedByClient || r.Cause == removedByRestore
}

func (r removedSource) isAbsentExpiry() bool { return r.WasAbsent && r.IsMirrored }

// mayBeUndelete is false if a rule has caused r.
func (r removedSource) mayBeUndelete() bool { return r.isByClientOrRestore() || r.hasUnknownCause() }

// isDeletedOwnWrite is false for a version that has come from the other site, or that may exist only there.
func (r removedSource) isDeletedOwnWrite() bool {
	return r.isByClientOrRestore() && !r.IsMirrored && !r.WasImported && !r.WasAbsent
}

// findLatestExpiry returns the zero value unless a rule of this site has removed the version with digest.
func (v *Value) findLatestExpiry(digest uint64) (latest removedSource) {
	for _, removed := range cmp.Or(v.ImportMark, &ImportMark{}).Removed {
		if removed.Digest == digest && removed.Expiry != 0 && removed.DeletedAt >= latest.DeletedAt {
			latest = removed
		}
	}
	return latest
}

// ListRemovedSuccessors returns the writes of this site that are newer than the version with digest, which a rule here has removed.
// expired holds those that have expired too. deleted holds those that hid it until its expiry, with a Timestamp in whole milliseconds.
func (v *Value) ListRemovedSuccessors(digest uint64) (expired, deleted []ExpiredWrite) {
	expiry := v.findLatestExpiry(digest)
	if expiry.Expiry == 0 {
		return nil, nil
	}
	for _, removed := range v.ImportMark.Removed {
		wasAbove := expiry.Timestamp/1000 <= removed.ModifiedAt && removed.ModifiedAt <= expiry.DeletedAt && expiry.DeletedAt <= removed.DeletedAt
		if removed.isDeletedOwnWrite() && wasAbove {
			deleted = append(deleted, ExpiredWrite{removed.Digest, removed.ModifiedAt * 1000, true})
		}
	}
	isOther := func(write ExpiredWrite) bool { return !write.IsLocal || write.Timestamp <= expiry.Timestamp }
	return slices.DeleteFunc(v.ListExpiredWrites(), isOther), deleted
}

// DescribeLatestWrite takes an element of ListExpiredWrites. The removal of any version counts, because a failback can put one
// above another that has a later date.
func (v *Value) DescribeLatestWrite(write ExpiredWrite) LatestWrite {
	expiry := v.findLatestExpiry(write.Digest)
	latest := LatestWrite{Digest: write.Digest, ModifiedAt: expiry.ModifiedAt}
	for _, removed := range v.ImportMark.Removed {
		if !removed.IsMirrored && removed.mayBeUndelete() && removed.DeletedAt >= expiry.DeletedAt {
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
			return !removed.IsMirrored && !removed.isDeletedOwnWrite() && removed.mayBeUndelete() && removed.ModifiedAt >= write.ModifiedAt
		})
}
