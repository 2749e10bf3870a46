package object

import (
	"slices"

	"ringstore/internal/domain/object/machine"
)

// hasMissedWrite reports whether expiredWrite, the History.ExpiredWrite of the other site, has had no effect here.
func (k *KeyImport) hasMissedWrite(expiredWrite machine.LatestWrite) bool {
	return expiredWrite.Digest != 0 && k.imported[expiredWrite.Digest] == nil && k.value.IsWriteMissed(expiredWrite)
}

// findCurrentAfter returns the version that a GET would return after deletions, or nil.
func (k *KeyImport) findCurrentAfter(deletions []SiteDeletion) *machine.Descriptor {
	isDeleted := map[*machine.Descriptor]bool{}
	for _, deletion := range deletions {
		if k.FindDeletionTarget(deletion.ID, deletion.Time) != nil {
			isDeleted[k.findDeletedVersion(deletion.ID)] = true
		}
	}
	for _, version := range slices.Backward(k.versions) {
		if !isDeleted[version] && version.IsDeleteMarker {
			break
		} else if !isDeleted[version] {
			return version
		}
	}
	return nil
}

func (k *KeyImport) isListed(stored *machine.Descriptor, history []SourceVersion) bool {
	return slices.ContainsFunc(history, func(version SourceVersion) bool { return k.findDescriptor(version) == stored })
}

// isRemovedAtOtherSite reports whether the other site has had stored, and lacks it in history.
func (k *KeyImport) isRemovedAtOtherSite(stored *machine.Descriptor, history []SourceVersion) bool {
	isOnlyHere := stored.Attributes.Source == nil && k.isUnreplicated(stored.Timestamp, stored.ComputeSourceDigest(), nil)
	return !isOnlyHere && !k.isListed(stored, history)
}

// hasOnlyExpiredUnreplicatedWrites reports whether this primary has made writes that the other site lacks, and has expired all of them.
func (k *KeyImport) hasOnlyExpiredUnreplicatedWrites() bool {
	return k.hasExpiredUnreplicatedWrite(nil) && !slices.ContainsFunc(k.versions, func(stored *machine.Descriptor) bool {
		return stored.Attributes.Source == nil && !stored.IsExpiryMarker() && k.isUnreplicated(stored.Timestamp, stored.ComputeSourceDigest(), nil)
	})
}

// CheckMissedWrite returns a version of this primary that conflicts with expiredWrite, the History.ExpiredWrite of the other site.
// No element of deletions may apply then. history is that of the other site.
func (k *KeyImport) CheckMissedWrite(expiredWrite machine.LatestWrite, history []SourceVersion, deletions []SiteDeletion) (VersionID, error) {
	if k.request.bucket.Import.IsReplica() {
		return "", nil
	}
	deletions = slices.DeleteFunc(slices.Clone(deletions), func(deletion SiteDeletion) bool { return k.IgnoresDeletion(deletion, expiredWrite) })
	switch current, isMissed := k.findCurrentAfter(deletions), k.hasMissedWrite(expiredWrite); {
	case isMissed && k.hasOnlyExpiredUnreplicatedWrites():
		return "", machine.NewError(CodeImportConflict,
			"both sites have written the key, and have expired those writes: restore the trash here, or overwrite the key")
	case current == nil:
	case isMissed && k.isListed(current, history) && history[len(history)-1].IsExpiry:
		return current.FormatID(), machine.NewError(CodeImportConflict,
			"the version would be current here, although a write at the other site has replaced it and expired: delete or overwrite the key here")
	case !isMissed && expiredWrite.UndeletedAt != 0 && k.isRemovedAtOtherSite(current, history):
		// That client may have relied on the expiry, as one does that removes the last delete marker of a key.
		return current.FormatID(), machine.NewError(CodeImportConflict,
			"the version would be current here, although the other site has expired it and then deleted another one: delete it here, or overwrite the key")
	}
	for _, deletion := range deletions {
		if !deletion.IsExpiry || k.FindDeletionTarget(deletion.ID, deletion.Time) == nil {
			continue
		}
		if err := k.CheckDeletionLock(deletion.ID, deletion.Time); err != nil {
			return deletion.ID, err
		}
		if k.findDeletedVersion(deletion.ID).IsDeleteMarker {
			continue
		}
		if k.value.MayBeUndeleted(expiredWrite, deletion.Time) {
			return deletion.ID, machine.NewError(CodeImportConflict,
				"the other site has replaced and expired the version, and a client may have undeleted it: delete it here, or accept that it stays")
		}
		if k.value.MayHaveUnconfirmedTags(k.request.configuration.Link, k.findDeletedVersion(deletion.ID)) {
			return deletion.ID, machine.NewError(CodeImportConflict,
				"the other site has replaced and expired the version, and its tags may have changed here: delete it here, or accept that it stays")
		}
	}
	return "", nil
}
