package machine

import (
	"slices"

	"ringstore/internal/cluster/catalog"
)

// maxPendingEditCount bounds ImportMark.PendingEdits.
const maxPendingEditCount = 16

// notePendingEdit records that a client of a primary changes the tags or the lock of version.
func (u *update) notePendingEdit(version *Descriptor) {
	edit, link := u.command.Edit, u.configuration.Link
	if link == nil || !link.IsPrimary || edit.Import != nil || edit.ReplacesACL {
		return
	}
	mark := u.openImportMark()
	mark.EditCount++
	added := PendingEdit{Digest: version.ComputeSourceDigest(), Number: mark.EditCount, IsLockOnly: !edit.ReplacesTags}
	isReplaced := func(pending PendingEdit) bool {
		return pending.Digest == added.Digest && pending.IsLockOnly == added.IsLockOnly
	}
	added.ReleasesHold = edit.Attributes.Lock.LegalHold == LegalHoldOff ||
		slices.ContainsFunc(mark.PendingEdits, func(pending PendingEdit) bool { return pending.ReleasesHold && isReplaced(pending) })
	mark.PendingEdits = slices.DeleteFunc(mark.PendingEdits, isReplaced)
	if len(mark.PendingEdits) == maxPendingEditCount {
		added.IsLockOnly = added.IsLockOnly && len(selectTagEdits(mark.PendingEdits)) == 0
		added.ReleasesHold = added.ReleasesHold || slices.ContainsFunc(mark.PendingEdits, func(pending PendingEdit) bool { return pending.ReleasesHold })
		mark.PendingEdits, added.Digest = nil, 0
	}
	mark.PendingEdits = append(mark.PendingEdits, added)
}

func selectTagEdits(edits []PendingEdit) []PendingEdit {
	return slices.DeleteFunc(slices.Clone(edits), func(edit PendingEdit) bool { return edit.IsLockOnly })
}

// HasPendingEdit reports whether edits may include one of version.
func HasPendingEdit(edits []PendingEdit, version *Descriptor) bool {
	return slices.ContainsFunc(edits, func(edit PendingEdit) bool { return edit.Digest == 0 || edit.Digest == version.ComputeSourceDigest() })
}

// ListRetaggedExpiries returns the source digests of the versions that a rule here has removed after an unconfirmed change of their tags.
func (v *Value) ListRetaggedExpiries() (digests []uint64) {
	if v.ImportMark == nil {
		return nil
	}
	edits := selectTagEdits(v.ImportMark.PendingEdits)
	for _, write := range v.ListExpiredWrites() {
		if slices.ContainsFunc(edits, func(edit PendingEdit) bool { return edit.Digest == 0 || edit.Digest == write.Digest }) {
			digests = append(digests, write.Digest)
		}
	}
	return digests
}

// acknowledgeEdits drops the pending edits up to editCount. It accepts a nil mark.
func (mark *ImportMark) acknowledgeEdits(editCount uint64) {
	if mark != nil {
		mark.PendingEdits = slices.DeleteFunc(mark.PendingEdits, func(edit PendingEdit) bool { return edit.Number <= editCount })
	}
}

// MayHaveUnconfirmedTags reports whether a client here may have given version, which v holds, tags that the other site lacks.
func (v *Value) MayHaveUnconfirmedTags(link *catalog.Link, version *Descriptor) bool {
	return version.Attributes.Source.HasEdited(EditedTags) && v.MayHaveUnconfirmedTagEdit(link, version)
}

// MayHaveUnconfirmedTagEdit uses only the identity of version. It is true under a link from before cluster version 5, whose
// earlier edits no mark lists. link may be nil.
func (v *Value) MayHaveUnconfirmedTagEdit(link *catalog.Link, version *Descriptor) bool {
	return getMarkID(link) == 0 || v.ImportMark != nil && HasPendingEdit(selectTagEdits(v.ImportMark.PendingEdits), version)
}

// MayHaveUnconfirmedRelease reports whether a client here may have released a hold of version that the other site still has. Like
// MayHaveUnconfirmedTagEdit, it is true under a link from before cluster version 5.
func (v *Value) MayHaveUnconfirmedRelease(link *catalog.Link, version *Descriptor) bool {
	return getMarkID(link) == 0 || v.ImportMark != nil && slices.ContainsFunc(v.ImportMark.PendingEdits, func(edit PendingEdit) bool {
		return edit.ReleasesHold && (edit.Digest == 0 || edit.Digest == version.ComputeSourceDigest())
	})
}
