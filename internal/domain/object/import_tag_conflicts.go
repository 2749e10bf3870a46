package object

import (
	"cmp"
	"math"
	"slices"

	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

// A primary takes the tags of the other site only if the records prove that neither a client nor a rule has acted on its own since
// the sites diverged. It keeps its own if the other site has no unconfirmed change. Any other difference is one of these conflicts.
var (
	errConcurrentTagEdits = machine.NewError(CodeImportConflict, "both sites may have changed the tags of the version: make them equal")
	errExpiryByOtherTags  = machine.NewError(CodeImportConflict,
		"the primary has expired the version, and the sites may differ in its tags: delete the expiry's marker, or copy the version")
)

// errExpiryOfLockedVersion applies if no later version is left that would keep the locked one from becoming current.
var errExpiryOfLockedVersion = machine.NewError(CodeImportConflict,
	"the primary has expired the version and all later ones, and it is locked at the other site: restore the primary's trash, or copy the version")

// errExpiredSuccessor applies until the other site's DELETE of that write has arrived. The acknowledgment of an expired write does not
// prove that it has had an effect there.
var errExpiredSuccessor = machine.NewError(CodeImportConflict,
	"the version is current at the other site, although a write here has replaced it and expired: delete it here by its ID, or copy it")

// mayExpireByTags is also true without rules, because those of an earlier expiry are then unknown.
func (k *KeyImport) mayExpireByTags() bool {
	rules := k.request.configuration.StoredLifecycle
	return rules == nil || slices.ContainsFunc(rules.Rules, func(rule lifecycle.Rule) bool { return len(rule.Filter.Tags) > 0 })
}

// isHiddenByUnreplicatedExpiry reports whether a rule of this primary has added a marker above stored, which the other site may lack.
func (k *KeyImport) isHiddenByUnreplicatedExpiry(stored *machine.Descriptor) bool {
	index := k.searchVersions(stored.Timestamp + 1)
	if index == len(k.versions) {
		return false
	}
	marker := k.versions[index]
	return marker.IsExpiryMarker() && marker.Attributes.Source == nil && k.isUnreplicated(marker.Timestamp, marker.ComputeSourceDigest(), nil)
}

// selectPrimaryMerge applies to a version that this primary holds. With a conflict, the mode keeps its tags and still merges the locks.
func (k *KeyImport) selectPrimaryMerge(stored *machine.Descriptor, source *SourceContents) (_ machine.MergeMode, conflict error) {
	isEditedHere := k.value.MayHaveUnconfirmedTags(k.request.configuration.Link, stored)
	switch {
	case HasEqualTags(stored.Attributes.Tags, source.Attributes.Tags), isEditedHere && source.HasConfirmedTags:
		return machine.MergeAtPrimary, nil
	case isEditedHere:
		return machine.MergeAtPrimary, errConcurrentTagEdits
	case k.isHiddenByUnreplicatedExpiry(stored) && k.mayExpireByTags():
		return machine.MergeAtPrimary, errExpiryByOtherTags
	}
	return machine.MergeUneditedAtPrimary, nil
}

// CheckRetaggedExpiries returns a version that this site holds, and that the other has expired after a change of its tags. Nothing can
// fetch those tags, so the change stays unconfirmed until the version is gone. A primary ignores that expiry. digests is History.RetaggedExpiries.
func (k *KeyImport) CheckRetaggedExpiries(digests []uint64) (VersionID, error) {
	for _, digest := range digests {
		if stored := k.imported[digest]; stored != nil && !stored.IsDeleteMarker {
			if k.request.bucket.Import.IsReplica() {
				return stored.FormatID(), machine.NewError(CodeImportConflict, "the expiry of the retagged version has not been applied yet")
			}
			return stored.FormatID(), machine.NewError(CodeImportConflict,
				"the other site may have changed the tags of the version, and has expired it: delete it here, or accept that it returns with its earlier tags")
		}
	}
	return k.checkRetaggedTrash(digests)
}

// checkRetaggedTrash returns a version of digests that a rule of this site has expired too, while a restore can return its earlier tags.
func (k *KeyImport) checkRetaggedTrash(digests []uint64) (VersionID, error) {
	digests = slices.DeleteFunc(slices.Clone(digests), func(digest uint64) bool { return !k.value.HasOnlyLocalExpiry(digest) })
	if len(digests) == 0 {
		return "", nil
	}
	trash, err := k.request.readAllVersions(k.value.Trash, k.value.TrashPages)
	for index := range trash {
		if entry := &trash[index]; !entry.IsDeleteMarker && slices.Contains(digests, entry.ComputeSourceDigest()) {
			return entry.FormatID(), machine.NewError(CodeImportConflict, "both sites have expired the version, and the other may have "+
				"changed its tags: restore the trash there, or accept that a restore here returns its earlier tags")
		}
	}
	return "", err
}

// NeedsSourceTags reports whether this primary has expired version, so that its plan needs the tags at the other site.
func (k *KeyImport) NeedsSourceTags(version SourceVersion) bool {
	link := k.request.configuration.Link
	return link != nil && link.IsPrimary && !version.IsDeleteMarker && k.value.HasOnlyLocalExpiry(new(version.MakeDescriptor()).ComputeSourceDigest())
}

// planExpiredVersion decides whether history[index], which this primary has expired, returns as pending. It does if it is then the
// current version and is not due as that, or if it is locked at the other site. source is nil for a delete marker.
func (k *KeyImport) planExpiredVersion(pending *PendingVersion, history []SourceVersion, index int, gap positionGap, source *SourceContents) error {
	var tags []Tag
	var areTagsUnknown, isEditedThere bool
	if source != nil {
		tags = source.Attributes.Tags
		// A descriptor without a Source may have any edit.
		own := cmp.Or(gap.trashed, &machine.Descriptor{})
		isEditedHere := own.Attributes.Source.HasEdited(machine.EditedTags) &&
			k.value.MayHaveUnconfirmedTagEdit(k.request.configuration.Link, &pending.descriptor)
		isEditedThere = !source.HasConfirmedTags && (gap.trashed == nil || !HasEqualTags(own.Attributes.Tags, tags))
		areTagsUnknown = isEditedHere && (gap.trashed == nil || isEditedThere)
		if isEditedHere && !areTagsUnknown {
			tags, pending.editedCopy = own.Attributes.Tags, own
		}
	}
	isReturning := k.isCurrentAfterReturn(history, index, gap) && !k.isDueAsCurrent(history[index], tags, len(history) == 1)
	if expired, _ := k.value.ListRemovedSuccessors(pending.descriptor.ComputeSourceDigest()); isReturning && len(expired) > 0 {
		return errExpiredSuccessor
	}
	if !isReturning && source != nil && !source.Attributes.Lock.HasSameProtection(machine.Lock{}, source.LockTime) {
		if gap.presentUpper == math.MaxInt64 {
			return errExpiryOfLockedVersion
		}
		isReturning = true
	}
	if isReturning && areTagsUnknown || !isReturning && isEditedThere && k.mayExpireByTags() {
		return errExpiryByOtherTags
	}
	pending.condition.UndoesExpiry = isReturning
	return nil
}

// isCurrentAfterReturn applies to history[index] once the deletions of the other site have arrived. It must be current there: the marker
// of an expiry does not show which version it has hidden.
func (k *KeyImport) isCurrentAfterReturn(history []SourceVersion, index int, gap positionGap) bool {
	if index != len(history)-1 || gap.hasUnreplicatedWrite || k.hasExpiredUnreplicatedWrite(history[:index]) {
		return false
	}
	// A client that deletes the write above an expired version undeletes nothing.
	_, deleted := k.value.ListRemovedSuccessors(new(history[index].MakeDescriptor()).ComputeSourceDigest())
	return !slices.ContainsFunc(deleted, func(write machine.ExpiredWrite) bool { return k.isUnreplicated(write.Timestamp, write.Digest, nil) })
}

func (k *KeyImport) isDueAsCurrent(listed SourceVersion, tags []Tag, isOnlyVersion bool) bool {
	h, version := &k.request, listed.MakeDescriptor()
	version.Size, version.Attributes.Tags = listed.Size, tags
	return h.readClock().CheckVersionAge(h.configuration.StoredLifecycle, version.MakeLifecycleVersion(h.key.Name(), 0, isOnlyVersion)).IsDue
}
