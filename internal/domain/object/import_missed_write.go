package object

import (
	"slices"

	"ringstore/internal/domain/object/machine"
)

// hasMissedWrite reports whether expiredWrite, the History.ExpiredWrite of the other site, has never arrived here.
func (k *KeyImport) hasMissedWrite(expiredWrite uint64) bool {
	return expiredWrite != 0 && k.imported[expiredWrite] == nil && !k.value.HasRemovedDigest(expiredWrite)
}

// CheckMissedWrite returns a version of this primary that conflicts with a write which has expired at the other site before it arrived.
// No element of deletions may apply then, because the expiry of that write would hide the conflict. history is that of the other site.
func (k *KeyImport) CheckMissedWrite(expiredWrite uint64, history []SourceVersion, deletions []SiteDeletion) (VersionID, error) {
	if k.request.bucket.Import.IsReplica() || !k.hasMissedWrite(expiredWrite) || len(k.versions) == 0 {
		return "", nil
	}
	current := k.versions[len(k.versions)-1]
	isCurrent := func(version SourceVersion) bool { return k.findDescriptor(version) == current }
	if !current.IsDeleteMarker && slices.ContainsFunc(history, isCurrent) && history[len(history)-1].IsExpiry {
		return current.FormatID(), machine.NewError(CodeImportConflict,
			"the version is current here, although a write at the other site has replaced it and expired: delete or overwrite the key here")
	}
	for _, deletion := range deletions {
		if !deletion.IsExpiry || k.FindDeletionTarget(deletion.ID, deletion.Time) == nil {
			continue
		}
		if err := k.CheckDeletionLock(deletion.ID, deletion.Time); err != nil {
			return deletion.ID, err
		}
		target := k.findDeletedVersion(deletion.ID)
		if !target.IsDeleteMarker && k.value.MayHaveUnconfirmedTags(k.request.configuration.Link, target) {
			return deletion.ID, machine.NewError(CodeImportConflict,
				"the other site has replaced and expired the version, and its tags may have changed here: delete it here, or accept that it stays")
		}
	}
	return "", nil
}
