package machine

import (
	"errors"
	"slices"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
)

func (c *Command) isMirrored() bool { return c.Delete != nil && c.Delete.Mirror != nil }

// checkSiteRole refuses a client's command that would give a replica a version, a deletion, tags or a legal hold of its own, a primary
// a version that the other site cannot read, or a fenced site any change.
func (u *update) checkSiteRole() error {
	switch c, link := &u.command, u.configuration.Link; {
	case link == nil:
	case c.Put != nil && c.Put.Version.Attributes.Envelope.Mode() == encryption.ModeCustomer,
		c.CreateUpload != nil && c.CreateUpload.Attributes.Envelope.Mode() == encryption.ModeCustomer:
		return NewError(CodeInvalidRequest, "bucket=%q is replicated, and the other site cannot read an object under SSE-C", u.bucket.Name)
	case link.IsPrimary:
	case c.Put != nil && c.Put.Import == nil, c.CreateUpload != nil && c.CreateUpload.Attributes.Source == nil,
		c.Delete != nil && !c.isMirrored(), len(c.DeletePaged) > 0, c.Edit != nil && c.Edit.ReplacesTags && c.Edit.Import == nil:
		return NewError(CodeInvalidBucketState, "bucket=%q is a replica: write to its primary site", u.bucket.Name)
	case c.Edit != nil && c.Edit.Import == nil && c.Edit.Attributes.Lock.LegalHold == LegalHoldOn:
		// The next edit or backfill would replace the hold with the status at the primary.
		return NewError(CodeInvalidBucketState, "bucket=%q is a replica: set the legal hold at its primary site", u.bucket.Name)
	case u.bucket.Import.IsPaused && c.Edit != nil && c.Edit.Import == nil:
		// The clients of a former primary expect their changes at the next one.
		return NewError(CodeInvalidBucketState, "bucket=%q is read-only during a failback", u.bucket.Name)
	}
	return nil
}

// MakeMirroredDeletion describes the removal of the version id at deletedAt, in Unix milliseconds. stored is nil if the key lacks it.
func MakeMirroredDeletion(condition ImportCondition, id VersionID, deletedAt int64, stored *Descriptor) *MirroredDeletion {
	// Only an ID of this store reveals the date of an absent version. Any other has the latest possible one.
	if stored == nil {
		stored = new(SourceVersion{ID: id, ModifiedAt: deletedAt}.MakeDescriptor())
		stored.Attributes.Source.ModifiedAt = ConvertTimestamp(stored.Timestamp).UnixMilli()
	}
	return &MirroredDeletion{Condition: condition, Removed: describeRemoved(stored, deletedAt), IsNull: id == NullVersion}
}

// HasAppliedDeletion reports whether the mark of v lists mirror. Its date only identifies it, because a later deletion
// may have an earlier one.
func (v *Value) HasAppliedDeletion(mirror *MirroredDeletion) bool {
	return v.ImportMark != nil && slices.ContainsFunc(v.ImportMark.Removed, func(r removedSource) bool {
		return r.Digest == mirror.Removed.Digest && r.DeletedAt == mirror.Removed.DeletedAt && r.Expiry == 0
	})
}

// mirrorDeletion moves the version to the trash if it is present. In any case, no import adds it afterwards.
func (u *update) mirrorDeletion() error {
	request := u.command.Delete
	mirror, m := request.Mirror, u.input.Map
	if err := u.admitImport(&mirror.Condition); err != nil {
		return err
	}
	// A restore of the trash may have followed the first delivery.
	if u.value.HasAppliedDeletion(mirror) {
		return nil
	}
	mark := u.value.ImportMark
	entry := mirror.Removed
	entry.IsMirrored = true
	if mirror.IsExpiry {
		entry.Cause, entry.WasAbsent = removedByOtherSiteExpiry, request.Selector == AbsentSelector && !mirror.IsExpiryMarker
	} else {
		entry.Cause = removedByClient
	}
	mark.addRemoved(entry)
	// The entry covers the expiry of a null version, which a restore may undo.
	if mirror.IsNull && !mirror.IsExpiry {
		mark.NullDeletedAt = max(mark.NullDeletedAt, mirror.Removed.DeletedAt)
	}
	if mirror.DeclinedID != "" {
		u.absentVersions = append(u.absentVersions, event.Version{ID: string(mirror.DeclinedID)})
	}
	u.freesSpace = true
	target, err := u.locateVersion(request.Selector)
	switch {
	case err != nil:
		return err
	case target.version == nil:
		if !mirror.IsExpiry && request.Selector != AbsentSelector {
			u.noteClientDeletion(request, false)
		}
		return nil
	case m.AreRemovalsPaused || m.IsTrashFrozen(u.bucket):
		return NewError(CodeSlowDown, "a mirrored delete waits while removals are paused or a circuit breaker is tripped")
	case u.value.IsTrashFull():
		return &Error{Code: CodeNeedsTrashSpill}
	case mirror.Permit != nil:
		if err := u.checkPermit(*mirror.Permit); err != nil {
			return err
		}
	default:
		return NewError(CodePreconditionFailed, "the mirrored delete of key=%v has no permit", u.input.Key)
	}
	if mirror.IsExpiry && !mirror.WasLatestWrite && !target.version.IsDeleteMarker && target.version.NoncurrentSince == 0 {
		// A rule removes only noncurrent versions, so a later write is missing here. A restore must not make this one current.
		target.version.NoncurrentSince = mirror.Removed.DeletedAt * 1000
	}
	removed := *target.version
	if !mirror.IsExpiry && u.bucket.Import.IsAdopting() && removed.NoncurrentSince != 0 {
		// The other site may lack all newer versions, so that this DELETE has made an older one current there.
		u.restartNoncurrentAges(removed.Timestamp)
	}
	if err := u.removeVersion(target, false); err != nil {
		return err
	}
	if removed.IsExpiryMarker() && removed.Attributes.Source == nil {
		// The primary has declined this marker, so a restore must not hide the key with it again.
		u.value.AddDeletedTimestamp(removed.Timestamp)
	}
	return nil
}

// noteRestore keeps the other site from returning the markers that request removes, and fences the imports that have read the key.
func (u *update) noteRestore(request *RestoreCommand) {
	if u.configuration.Link == nil {
		return
	}
	mark := u.openImportMark()
	mark.Sequence++
	for _, marker := range request.UndoneMarkers {
		marker.Cause, marker.DeletedAt = removedByRestore, u.input.ReferenceTime.UnixMilli()
		mark.addRemoved(marker)
	}
}

// acknowledgeVersions only serves Value.GetReplicationStatus.
func (u *update) acknowledgeVersions() error {
	request := u.command.Acknowledge
	if link := u.configuration.Link; link == nil || link.CreatedAt != request.LinkedAt {
		return NewError(CodeImportFenced, "bucket_id=%d has no link with created_at=%d", u.bucket.ID, request.LinkedAt)
	}
	if !u.value.IsAcknowledged(*request) {
		u.openImportMark().Acknowledged = *request
	}
	u.value.ImportMark.acknowledgeEdits(request.EditCount)
	return nil
}

// IsAcknowledged reports whether an earlier Acknowledgment covers the versions of a.
func (v *Value) IsAcknowledged(a Acknowledgment) bool {
	return v.ImportMark != nil && v.ImportMark.Acknowledged.LinkedAt == a.LinkedAt && v.ImportMark.Acknowledged.Timestamp >= a.Timestamp
}

// GetReplicationStatus returns S3's x-amz-replication-status of version, which v holds, or "" if only a backfill covers it.
func (v *Value) GetReplicationStatus(link *catalog.Link, version *Descriptor) string {
	switch source := version.Attributes.Source; {
	case source != nil && source.IsReplica:
		return "REPLICA"
	case version.RestoredFor == link.CreatedAt && link.CreatedAt != 0,
		v.ImportMark != nil && v.ImportMark.hasRemoved(version.ComputeSourceDigest()):
		// The version has returned from the trash, which no event tells the other site.
		return "FAILED"
	case v.ImportMark != nil && HasPendingEdit(v.ImportMark.PendingEdits, version):
		return "PENDING"
	case v.IsAcknowledged(Acknowledgment{LinkedAt: link.CreatedAt, Timestamp: version.Timestamp}):
		return "COMPLETED"
	case v.ImportMark != nil && v.ImportMark.QueuedFor == link.CreatedAt:
		return "PENDING"
	}
	return ""
}

// ExplainAbsence returns the error of a read of the version id, which s selects and v lacks. link may be nil.
func (v *Value) ExplainAbsence(link *catalog.Link, id VersionID, s Selector) error {
	err := CheckReadable(nil, s)
	v.DropVoidMark(link)
	failure, _ := errors.AsType[*Error](err)
	if link == nil || v.ImportMark == nil || id == "" {
		return err
	}
	digest := new(SourceVersion{ID: id}.MakeDescriptor()).ComputeSourceDigest()
	var expiredAt int64
	for _, removed := range v.ImportMark.Removed {
		switch {
		case removed.Digest != digest && (id != NullVersion || !removed.IsNull):
		case removed.Cause == removedByClient, removed.Cause == removedByRestore:
			failure.DeletedAt = max(failure.DeletedAt, removed.DeletedAt)
		// An expiry is valid only in the history in which it was due, which a replica follows.
		case removed.Expiry != 0 && link.IsPrimary:
			expiredAt = max(expiredAt, removed.DeletedAt)
		}
	}
	if failure.DeletedAt == 0 && expiredAt != 0 {
		failure.DeletedAt, failure.IsExpired = expiredAt, true
	}
	return failure
}
