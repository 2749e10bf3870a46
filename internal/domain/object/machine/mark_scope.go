package machine

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
)

func getMarkID(link *catalog.Link) catalog.Revision { return cmp.Or(link, &catalog.Link{}).MarkID }

// DropVoidMark drops what the mark of v has recorded under a link other than link, which may be nil.
func (v *Value) DropVoidMark(link *catalog.Link) {
	if mark := v.ImportMark; mark != nil && link != nil && mark.MarkID != link.MarkID {
		v.ImportMark = &ImportMark{MarkID: link.MarkID, RelocationCount: mark.RelocationCount}
	}
}

// closeImportMark keeps only what the lookup of a relocated version needs after its import has ended.
func (v *Value) closeImportMark() {
	count := v.CountRelocations()
	v.ImportMark = nil
	if count > 0 && !v.isEmpty() {
		v.ImportMark = &ImportMark{RelocationCount: count}
	}
}

// findRemoved returns the first entry for digest, or nil.
func (mark *ImportMark) findRemoved(digest uint64) *removedSource {
	if index := slices.IndexFunc(mark.Removed, func(removed removedSource) bool { return removed.Digest == digest }); index >= 0 {
		return &mark.Removed[index]
	}
	return nil
}

// FindMarkDigest returns the digest under which the mark of v would list version. The ID of an absent null version reveals
// no digest, so the entry of its mirrored expiry has another. A linked bucket gets no new null version.
func (v *Value) FindMarkDigest(version *Descriptor) uint64 {
	digest := version.ComputeSourceDigest()
	if !version.IsNull || v.ImportMark == nil || v.ImportMark.hasRemoved(digest) {
		return digest
	}
	for _, removed := range v.ImportMark.Removed {
		if removed.IsNull && removed.Cause == removedByOtherSiteExpiry {
			return removed.Digest
		}
	}
	return digest
}

// hasDeleted is hasRemoved without the expiries of either site, which are valid only in the history in which they were due.
func (mark *ImportMark) hasDeleted(digest uint64) bool {
	return slices.ContainsFunc(mark.Removed, func(removed removedSource) bool {
		return removed.Digest == digest && removed.Expiry == 0 && removed.Cause != removedByOtherSiteExpiry
	})
}

// HasOnlyLocalExpiry reports whether a rule of this site has removed the version with digest, and no client has deleted it.
func (v *Value) HasOnlyLocalExpiry(digest uint64) bool {
	return v.HasRemovedDigest(digest) && !v.ImportMark.hasDeleted(digest) && !v.HasOnlyMirroredExpiry(digest)
}

// HasMirroredExpiry reports whether the other site has expired the version with digest, and no client has deleted it.
func (v *Value) HasMirroredExpiry(digest uint64) bool {
	return v.HasRemovedDigest(digest) && !v.ImportMark.hasDeleted(digest) && slices.ContainsFunc(v.ImportMark.Removed, func(removed removedSource) bool {
		return removed.Digest == digest && removed.Cause == removedByOtherSiteExpiry
	})
}

// HasNeverHeld reports whether the mark of v knows the absent version with digest from nothing but its expiry at the other site, and
// no client or restore has since removed a version that hid it then. A removal there counts only before until, a time of that site in
// Unix milliseconds. So the answer depends neither on the order in which changes arrive, nor on the clock of this site.
// The mark must list digest.
func (v *Value) HasNeverHeld(digest uint64, until int64) bool {
	expiry := v.ImportMark.findRemoved(digest)
	return !slices.ContainsFunc(v.ImportMark.Removed, func(removed removedSource) bool {
		wasAbove := expiry.ModifiedAt < removed.ModifiedAt && removed.ModifiedAt <= expiry.DeletedAt
		isUndelete := removed.WasImported
		if removed.IsMirrored {
			isUndelete = expiry.DeletedAt < removed.DeletedAt && removed.DeletedAt < until
		}
		return removed.Digest == digest && !removed.isAbsentExpiry() || removed.isByClientOrRestore() && wasAbove && isUndelete
	})
}

// hasMissedSuccessor reports whether the other site had a version between hidden and the delete marker with markerTimestamp when it
// added that marker, or has expired one after hidden that was absent here. The entry of an absent null version has no true date.
func (v *Value) hasMissedSuccessor(hidden *Descriptor, markerTimestamp int64) bool {
	addedAt := markerTimestamp / 1000
	isMissed := func(removed removedSource) bool {
		return removed.WasAbsent && !removed.IsNull && v.HasNeverHeld(removed.Digest, addedAt)
	}
	return v.ImportMark != nil && slices.ContainsFunc(v.ImportMark.Removed, func(removed removedSource) bool {
		return removed.IsMirrored && removed.Digest != hidden.ComputeSourceDigest() && hidden.ModifiedAt().UnixMilli() <= removed.ModifiedAt &&
			(removed.ModifiedAt < addedAt && addedAt <= removed.DeletedAt || isMissed(removed))
	})
}

// HasOnlyMirroredExpiry reports whether the version with digest is gone only because the other site has expired it.
func (v *Value) HasOnlyMirroredExpiry(digest uint64) bool {
	return v.HasRemovedDigest(digest) && !slices.ContainsFunc(v.ImportMark.Removed, func(removed removedSource) bool {
		return removed.Digest == digest && removed.Cause != removedByOtherSiteExpiry
	})
}

func classifyExpired(version *Descriptor) expiryKind {
	switch {
	case version.IsExpiryMarker():
		return expiredExpiryMarker
	case version.Attributes.Source != nil:
		return expiredImportedWrite
	}
	return expiredLocalWrite
}

// HasRemovedExpiryMarker reports whether a rule of this site has removed an expiry's marker with digest. It accepts a nil mark.
func (mark *ImportMark) HasRemovedExpiryMarker(digest uint64) bool {
	return mark != nil && slices.ContainsFunc(mark.Removed, func(removed removedSource) bool {
		return removed.Digest == digest && removed.Expiry == expiredExpiryMarker
	})
}

// HasRemovedDigest reports whether the mark of v lists the version with the source digest digest.
func (v *Value) HasRemovedDigest(digest uint64) bool {
	return v.ImportMark != nil && v.ImportMark.hasRemoved(digest)
}

// ExpiredWrite is a client's PUT or DELETE that a lifecycle rule of this site has removed, and that no client has deleted.
type ExpiredWrite struct {
	Digest    uint64
	Timestamp int64
	// IsLocal means that the client has written it at this site.
	IsLocal bool
}

// HasOnlyLocalExpiries reports whether the mark of v proves that only the rules of this site have removed versions of the key.
func (v *Value) HasOnlyLocalExpiries() bool {
	mark := cmp.Or(v.ImportMark, &ImportMark{})
	return mark.RemovedThrough == 0 && !slices.ContainsFunc(mark.Removed, func(removed removedSource) bool { return removed.Expiry == 0 })
}

// ListExpiredWrites includes those that a restore has returned since.
func (v *Value) ListExpiredWrites() (writes []ExpiredWrite) {
	mark := cmp.Or(v.ImportMark, &ImportMark{})
	for _, removed := range mark.Removed {
		if isLocal := removed.Expiry == expiredLocalWrite; (isLocal || removed.Expiry == expiredImportedWrite) && !mark.hasDeleted(removed.Digest) {
			writes = append(writes, ExpiredWrite{removed.Digest, removed.Timestamp, isLocal})
		}
	}
	return writes
}
