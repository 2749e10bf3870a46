package machine

import "slices"

// hasUnknownCause holds for the entries of the fourth release, and for those of a purge.
func (r removedSource) hasUnknownCause() bool { return r.Expiry == 0 && r.Cause == 0 }

// findUnknownRemoval returns the entry for digest if that is the only one and has no known cause, and otherwise nil.
func (mark *ImportMark) findUnknownRemoval(digest uint64) (found *removedSource) {
	for index := range mark.Removed {
		if entry := &mark.Removed[index]; entry.Digest == digest {
			if found != nil || !entry.hasUnknownCause() {
				return nil
			}
			found = entry
		}
	}
	return found
}

// HasUnknownRemovals reports whether ClassifyExpiries may change v.
func (v *Value) HasUnknownRemovals() bool {
	return v.ImportMark != nil && v.HasTrash() && slices.ContainsFunc(v.ImportMark.Removed, removedSource.hasUnknownCause)
}

// ClassifyExpiries completes the entries without a cause for which trash, the whole trash of v, proves an expiry at this site.
func (v *Value) ClassifyExpiries(trash []Descriptor) {
	for index := range trash {
		version := &trash[index]
		_, mayBeDeleted := v.FindDeletedRange(version.Timestamp)
		mayBeDeleted = mayBeDeleted || version.IsNull && version.Timestamp < v.NullReplacedAt
		entry := v.ImportMark.findUnknownRemoval(version.ComputeSourceDigest())
		if entry != nil && version.TrashedBy == ExpireVersion && !version.WasAdded && !mayBeDeleted {
			entry.Expiry, entry.Timestamp = classifyExpired(version), version.Timestamp
		}
	}
}

// MayHaveExpiredBefore reports whether the version with digest is gone for an unknown cause since trashCutoff or earlier, in Unix
// milliseconds. The trash then proves neither an expiry nor a DELETE.
func (v *Value) MayHaveExpiredBefore(digest uint64, trashCutoff int64) bool {
	if v.ImportMark == nil {
		return false
	}
	entry := v.ImportMark.findUnknownRemoval(digest)
	return entry != nil && entry.DeletedAt <= trashCutoff
}
