package object

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
)

// History is the state of a key as the other site of a catalog.Link receives it.
type History struct {
	// Versions is ordered oldest first.
	Versions []SourceVersion
	// ExpiredWrite is the key's latest PUT or DELETE if a lifecycle rule has removed that.
	ExpiredWrite machine.LatestWrite
	// UnreplacedWrite is the Digest of ExpiredWrite, or 0 if a later write may have existed and been deleted.
	UnreplacedWrite uint64
	// PendingEdits holds the changes of tags and locks that the other site has not confirmed, oldest first.
	PendingEdits []machine.PendingEdit
	// RetaggedExpiries is machine.Value.ListRetaggedExpiries without the versions that have returned.
	RetaggedExpiries []uint64
	// newest is the Timestamp of the last version or of ExpiredWrite, and mark that of the record.
	newest int64
	mark   *machine.ImportMark
}

// HasRemovedExpiryMarker reports whether a lifecycle rule has removed the version id, and that was the marker of an expiry.
func (h *History) HasRemovedExpiryMarker(id VersionID) bool {
	return h.mark.HasRemovedExpiryMarker(new(SourceVersion{ID: id}.MakeDescriptor()).ComputeSourceDigest())
}

// ReadHistory reads the object key from a quorum. Only a node may call it.
func (s *Service) ReadHistory(key catalog.Key) (history History, _ error) {
	h, err := s.openKey(key)
	if err != nil {
		return history, err
	}
	value, err := h.readValue()
	if err == nil {
		err = h.interpretMark(&value)
	}
	if err != nil {
		return history, err
	}
	versions, err := h.readAllVersions(value.Versions, value.Pages)
	machine.SortVersions(versions)
	var writtenAt int64
	if index := slices.IndexFunc(versions, func(version machine.Descriptor) bool { return !version.IsExpiryMarker() }); index >= 0 {
		writtenAt = versions[index].Timestamp
	}
	for _, write := range value.ListExpiredWrites() {
		if write.Timestamp > writtenAt {
			history.ExpiredWrite, writtenAt = value.DescribeLatestWrite(write), write.Timestamp
		}
	}
	if value.HasOnlyLocalExpiries() {
		history.UnreplacedWrite = history.ExpiredWrite.Digest
	}
	for index := range slices.Backward(versions) {
		version := &versions[index]
		history.Versions = append(history.Versions, SourceVersion{
			ID: version.FormatID(), IsDeleteMarker: version.IsDeleteMarker, ModifiedAt: version.ModifiedAt().UnixMilli(), Size: version.Size,
			ETag: version.FormatETag(), IsExpiry: version.IsExpiryMarker(),
		})
	}
	history.RetaggedExpiries = slices.DeleteFunc(value.ListRetaggedExpiries(), func(digest uint64) bool {
		return slices.ContainsFunc(versions, func(version machine.Descriptor) bool { return version.ComputeSourceDigest() == digest })
	})
	history.newest, history.mark = writtenAt, value.ImportMark
	if value.ImportMark != nil {
		history.PendingEdits = value.ImportMark.PendingEdits
	}
	if current := value.FindCurrent(); current != nil {
		history.newest = max(current.Timestamp, writtenAt)
	}
	return history, err
}

// AcknowledgeHistory records that the other site of link has history, a result of ReadHistory for key.
func (s *Service) AcknowledgeHistory(key catalog.Key, link *catalog.Link, history History) error {
	h, err := s.openKey(key)
	request := machine.Acknowledgment{LinkedAt: link.CreatedAt, Timestamp: history.newest}
	if count := len(history.PendingEdits); count > 0 {
		request.EditCount = history.PendingEdits[count-1].Number
	}
	if err == nil && history.newest != 0 && (request.EditCount != 0 || !(&machine.Value{ImportMark: history.mark}).IsAcknowledged(request)) {
		_, err = h.commitWithPaging(&mutation{key: key, command: machine.Command{Acknowledge: &request}})
	}
	return err
}

// HasSourceAttributes reports whether the version id of key has the tags and the protection of source. Only a node may call it.
func (s *Service) HasSourceAttributes(key catalog.Key, id VersionID, source *SourceContents) (bool, error) {
	h, err := s.openKey(key)
	if err != nil {
		return false, err
	}
	version, _, err := h.findVersion(id, false)
	if err != nil {
		return false, err
	}
	own, other := &version.Attributes, &source.Attributes
	return HasEqualTags(own.Tags, other.Tags) && own.Lock.HasSameProtection(other.Lock, h.readClock().GetLockTime(version)), nil
}

// findDeletedVersion returns nil unless the key has the version id. A replicated bucket gets no new null version.
func (k *KeyImport) findDeletedVersion(id VersionID) *machine.Descriptor {
	if id == NullVersion {
		return k.findNullDescriptor()
	}
	return k.findDescriptor(SourceVersion{ID: id})
}

// FindDeletionTarget returns the version that MirrorDeletion with the same arguments can remove, or nil.
func (k *KeyImport) FindDeletionTarget(id VersionID, deletedAt int64) *Info {
	stored := k.findDeletedVersion(id)
	if stored == nil || k.value.HasAppliedDeletion(machine.MakeMirroredDeletion(k.condition, id, deletedAt, stored)) {
		return nil
	}
	return new(stored.MakeInfo())
}

// SiteDeletion is the removal of one version at the other site.
type SiteDeletion struct {
	ID VersionID
	// Time is in Unix milliseconds.
	Time                     int64
	IsExpiry, IsExpiryMarker bool
}

// IgnoresDeletion reports whether deletion is an expiry that does not apply here, because the rules of this primary decide what
// is due in its history. expiredWrite is the History.ExpiredWrite of the other site. If that write has never arrived, the expiries
// apply, because they are all that remains of its effect, or CheckMissedWrite reports a conflict.
func (k *KeyImport) IgnoresDeletion(deletion SiteDeletion, expiredWrite machine.LatestWrite) bool {
	return deletion.IsExpiry && !k.request.bucket.Import.IsReplica() && !k.hasMissedWrite(expiredWrite)
}

// CheckDeletionOrder refuses a deletion that must wait for another change of its key. history and expiredWrite are from the History
// of the other site.
func (k *KeyImport) CheckDeletionOrder(deletion SiteDeletion, history []SourceVersion, expiredWrite machine.LatestWrite) error {
	target, count := k.findDeletedVersion(deletion.ID), len(k.versions)
	if k.FindDeletionTarget(deletion.ID, deletion.Time) == nil || target != k.versions[count-1] {
		return nil
	}
	if !k.request.bucket.Import.IsReplica() {
		if count == 1 {
			return nil
		}
		// CheckMissedWrite has decided whether expiredWrite may become current.
		exposed := k.versions[count-2]
		if !exposed.IsDeleteMarker && exposed.ComputeSourceDigest() != expiredWrite.Digest && k.isRemovedAtOtherSite(exposed, history) {
			return machine.NewError(CodeImportConflict, "it hides version_id=%s, which the other site has removed", exposed.FormatID())
		}
		return nil
	}
	if count > 1 {
		exposedID := k.versions[count-2].FormatID()
		switch index := slices.IndexFunc(history, func(version SourceVersion) bool { return version.ID == exposedID }); {
		case index < 0:
			return machine.NewError(CodeImportConflict, "it hides version_id=%s, which the primary has removed", exposedID)
		case index < len(history)-1 && k.findDescriptor(history[len(history)-1]) == nil:
			return machine.NewError(CodeImportConflict, "it hides version_id=%s until a newer one has arrived", exposedID)
		}
	}
	if deletion.IsExpiry && !target.IsDeleteMarker && len(history) > 0 {
		if current := history[len(history)-1]; k.findDescriptor(current) == nil {
			return machine.NewError(CodeImportConflict, "the version is current here until version_id=%s has arrived", current.ID)
		}
	}
	return nil
}

// MirrorDeletion repeats deletion. permit must cover the result of FindDeletionTarget, and is nil if that is. The error has
// CodeAccessDenied if the version is locked, and CodePreconditionFailed if permit has lapsed.
// unreplacedWrite is the History.UnreplacedWrite of the other site.
func (k *KeyImport) MirrorDeletion(deletion SiteDeletion, unreplacedWrite uint64, permit *Permit) error {
	h, stored := k.request, k.findDeletedVersion(deletion.ID)
	mirror := machine.MakeMirroredDeletion(k.condition, deletion.ID, deletion.Time, stored)
	mirror.IsExpiry, mirror.IsExpiryMarker, mirror.Permit = deletion.IsExpiry, deletion.IsExpiryMarker, permit
	mirror.WasLatestWrite = mirror.Removed.Digest == unreplacedWrite
	request := &machine.DeleteCommand{Selector: absentSelector, Mirror: mirror}
	if stored != nil {
		request.Selector = stored.MakeSelector()
	} else if !deletion.IsExpiry {
		// A restore must leave it deleted.
		trash, err := h.readAllVersions(k.value.Trash, k.value.TrashPages)
		if err != nil {
			return err
		}
		for index := range trash {
			if entry := &trash[index]; entry.TrashedBy == machine.ExpireVersion && !entry.WasAdded && entry.FormatID() == deletion.ID {
				request.Selector = entry.MakeSelector()
			}
		}
	}
	if permit != nil {
		// As an internal update it follows an intent, so a proposal that outlasts the permit on a minority has no effect.
		h.authorizer = nil
	}
	if _, err := h.commitWithPaging(&mutation{key: h.key, command: machine.Command{Delete: request}}); err != nil {
		return err
	}
	k.condition.Sequence++
	if permit != nil {
		k.removeDescriptor(stored)
	}
	return nil
}

var errDeclinedMarker = machine.NewError(CodeImportDeleted, "the other site has expired the key, and only the rules of the primary apply")

// checkDeclinedMarker returns nil if a primary still has to decline marker, which an expiry has added at the other site.
func (k *KeyImport) checkDeclinedMarker(marker *machine.Descriptor) error {
	if !k.request.bucket.Import.IsAdopting() || k.value.HasRemovedDigest(marker.ComputeSourceDigest()) {
		return errDeclinedMarker
	}
	return nil
}

// declineMarker queues the removal of marker for the other site, which applies it as the replica. It always returns an error.
func (k *KeyImport) declineMarker(marker SourceVersion) error {
	request := &machine.DeleteCommand{Selector: absentSelector, Mirror: machine.MakeMirroredDeletion(k.condition, marker.ID, 0, nil)}
	request.Mirror.DeclinedID = marker.ID
	if _, err := k.request.commitWithPaging(&mutation{key: k.request.key, command: machine.Command{Delete: request}}); err != nil {
		return err
	}
	k.condition.Sequence++
	return errDeclinedMarker
}
