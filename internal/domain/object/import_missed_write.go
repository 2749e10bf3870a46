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

// CheckMissedWrite returns a version of this primary that conflicts with a write which has expired at the other site before it arrived.
// No element of deletions may apply then. history is that of the other site.
func (k *KeyImport) CheckMissedWrite(expiredWrite machine.LatestWrite, history []SourceVersion, deletions []SiteDeletion) (VersionID, error) {
	if k.request.bucket.Import.IsReplica() {
		return "", nil
	}
	deletions = slices.DeleteFunc(slices.Clone(deletions), func(deletion SiteDeletion) bool { return k.IgnoresDeletion(deletion, expiredWrite) })
	if current := k.findCurrentAfter(deletions); current != nil && k.isListed(current, history) && history[len(history)-1].IsExpiry &&
		k.hasMissedWrite(expiredWrite) {
		return current.FormatID(), machine.NewError(CodeImportConflict,
			"the version would be current here, although a write at the other site has replaced it and expired: delete or overwrite the key here")
	}
	for _, deletion := range deletions {
		if !deletion.IsExpiry || k.FindDeletionTarget(deletion.ID, deletion.Time) == nil {
			continue
		}
		if err := k.CheckDeletionLock(deletion.ID, deletion.Time); err != nil {
			return deletion.ID, err
		}
		if k.value.MayBeUndeleted(expiredWrite, deletion.Time) {
			return deletion.ID, machine.NewError(CodeImportConflict,
				"the other site has replaced and expired the version, and a client may have undeleted it: delete it here, or accept that it stays")
		}
		target := k.findDeletedVersion(deletion.ID)
		if !target.IsDeleteMarker && k.value.MayHaveUnconfirmedTags(k.request.configuration.Link, target) {
			return deletion.ID, machine.NewError(CodeImportConflict,
				"the other site has replaced and expired the version, and its tags may have changed here: delete it here, or accept that it stays")
		}
	}
	return "", nil
}
