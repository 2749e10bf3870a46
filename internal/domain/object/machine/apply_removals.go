package machine

import (
	"slices"
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func (u *update) checkPermit(permit Permit) error {
	m := u.input.Map
	switch now := u.getPermitTime(permit); {
	case m.AreRemovalsPaused:
		return NewError(CodePreconditionFailed, "removals are paused at revision=%d", m.Revision)
	case permit.Epoch != m.Epoch:
		return NewError(CodePreconditionFailed, "permit_epoch=%d differs from ring_epoch=%d", permit.Epoch, m.Epoch)
	case permit.Revision < u.bucket.Revision || permit.Revision > m.Revision:
		return NewError(CodePreconditionFailed, "permit_revision=%d is outside [bucket_revision=%d, map_revision=%d]",
			permit.Revision, u.bucket.Revision, m.Revision)
	case now >= permit.ExpiresAt:
		return NewError(CodePreconditionFailed, "the permit has lapsed: expires_at=%d reference_time=%d", permit.ExpiresAt, now)
	}
	return nil
}

func (u *update) executeRemoval() error {
	if err := u.checkPermit(u.command.Remove.Permit); err != nil {
		return err
	}
	kind := u.command.Remove.Kind
	u.freesSpace = true
	if (kind == ExpireVersion || kind == PurgeVersion) && u.value.IsTrashFull() {
		return &Error{Code: CodeNeedsTrashSpill}
	}
	switch kind {
	case ExpireVersion:
		return u.expireVersion()
	case ExpireUpload:
		return u.expireUpload()
	case PurgeVersion, PurgeUpload:
		return u.executePurge()
	case TransitionVersion:
		return u.transitionVersion()
	case EmptyTrash:
		return u.emptyTrash()
	default:
		return rpc.Errorf(rpc.CodeInvalid, "kind=%v does not apply to key=%v", kind, u.input.Key)
	}
}

// locateExactVersion refuses a selector that could match a later version.
func (u *update) locateExactVersion(s Selector) (location, error) {
	if s.IsNull || s.Timestamp == 0 {
		return location{}, rpc.Errorf(rpc.CodeInvalid, "removal for key=%v names no exact version", u.input.Key)
	}
	target, err := u.locateVersion(s)
	switch size := u.command.Remove.Size; {
	case err != nil:
	case target.version == nil:
		err = NewError(CodeNoSuchVersion, "version_id=%s of key=%v does not exist", FormatVersionID(s.Timestamp, s.Nonce), u.input.Key)
	case size < target.version.Size:
		err = NewError(CodePreconditionFailed, "the removal for key=%v states size=%d, expected %d", u.input.Key, size, target.version.Size)
	}
	return target, err
}

func (u *update) checkDue(check dueCheck) error {
	switch {
	case u.bucket.State != catalog.BucketActive:
		return NewError(CodePreconditionFailed, "bucket_id=%d is not active: state=%v", u.bucket.ID, u.bucket.State)
	case !check.applies:
		return NewError(CodePreconditionFailed, "no lifecycle rule applies to key=%v", u.input.Key)
	case !check.IsDue:
		return NewError(CodePreconditionFailed, "rule_id=%q is not due for key=%v: due_at=%s cluster_time=%s", check.RuleID,
			u.input.Key, check.DueAt.UTC().Format(time.RFC3339Nano), u.input.ClusterTime.UTC().Format(time.RFC3339Nano))
	case u.command.Remove.DueAt > check.DueAt.UnixMilli():
		return NewError(CodePreconditionFailed, "the removal for key=%v states due_at=%d, expected at most %d",
			u.input.Key, u.command.Remove.DueAt, check.DueAt.UnixMilli())
	}
	return nil
}

func (u *update) countNewerVersions(target location) int {
	newerCount := u.value.CountNewerVersions(target.version.Timestamp)
	if target.isPaged {
		newerCount += u.value.Pages[target.index].countRemainingBefore(u.command.Page.Index)
	}
	return newerCount
}

func (u *update) expireVersion() error {
	target, err := u.locateExactVersion(u.command.Remove.Selector)
	if err != nil {
		return err
	}
	newerCount := u.countNewerVersions(target)
	check := u.getClock().CheckExpiry(u.configuration.Lifecycle, u.input.Key.Name(), &u.value, target.version, newerCount)
	if err := u.checkDue(check); err != nil {
		return err
	}
	stage := u.getClock().FindExpiryStage(u.configuration, &u.value, target.version, newerCount)
	if stated := u.command.Remove.Stage; stated != 0 && stated != stage {
		return NewError(CodePreconditionFailed, "the removal for key=%v states stage=%d, expected %d", u.input.Key, stated, stage)
	}
	if newerCount == 0 && !target.version.IsDeleteMarker {
		return u.expireCurrent()
	}
	return u.removeVersion(target, false)
}

// expireCurrent notes the delete marker that it adds, if any, in the trash, so that a restore can remove it.
func (u *update) expireCurrent() error {
	if err := u.deleteCurrent(); err != nil || u.configuration.Versioning == Unversioned {
		return err
	}
	marker := *u.value.FindCurrent()
	marker.WasAdded = true
	u.addToTrash(marker)
	return nil
}

func (u *update) expireUpload() error {
	upload, err := u.closeUpload(u.command.Remove.Upload)
	if err != nil {
		return err
	}
	return u.checkDue(u.getClock().CheckUploadAge(u.configuration.Lifecycle, u.input.Key.Name(), &upload))
}

func IsPurgeDue(bucket *catalog.Bucket, clusterTime time.Time) bool {
	return bucket.State == catalog.BucketPurging && clusterTime.UnixMilli() >= bucket.PurgeAfter
}

func (u *update) executePurge() error {
	if guard.ChecksPurgeOrders && !IsPurgeDue(u.bucket, u.input.ClusterTime) {
		return NewError(CodePreconditionFailed, "no purge of bucket_id=%d is due: state=%v purge_after=%d cluster_time=%d",
			u.bucket.ID, u.bucket.State, u.bucket.PurgeAfter, u.input.ClusterTime.UnixMilli())
	}
	if u.command.Remove.Kind == PurgeUpload {
		_, err := u.closeUpload(u.command.Remove.Upload)
		return err
	}
	target, err := u.locateExactVersion(u.command.Remove.Selector)
	if err != nil {
		return err
	}
	// The current version goes last, so that a cancelled purge never leaves an older one current.
	if target.version == u.value.FindCurrent() && !u.value.hasOneVersion() {
		return NewError(CodePreconditionFailed, "version_id=%s is current, and key=%v still has older versions",
			target.version.FormatID(), u.input.Key)
	}
	return u.removeVersion(target, false)
}

// clearPart relies on its issuer having read that the upload is closed, which is final.
func (u *update) clearPart() (*register.State, error) {
	if err := u.checkPermit(u.command.Remove.Permit); err != nil {
		return nil, err
	}
	return &register.State{IsTombstone: true}, nil
}

func (u *update) dropLostPages() error {
	request, value := u.command.DropLost, &u.value
	if now := u.input.ReferenceTime.UnixMilli(); now >= request.Deadline {
		return NewError(CodePreconditionFailed, "the evidence has lapsed: deadline=%d reference_time=%d", request.Deadline, now)
	}
	if u.input.Map.AreRemovalsPaused {
		return NewError(CodePreconditionFailed, "removals are paused at revision=%d", u.input.Map.Revision)
	}
	countPages := func() int { return len(value.Pages) + len(value.TrashPages) + len(value.UploadPages) }
	expectedCount := countPages() - len(request.Pages)
	isDropped := func(ref PageRef) bool { return slices.Contains(request.Pages, ref.Blob.ID) }
	value.Pages, value.TrashPages = slices.DeleteFunc(value.Pages, isDropped), slices.DeleteFunc(value.TrashPages, isDropped)
	value.UploadPages = slices.DeleteFunc(value.UploadPages, func(ref UploadPageRef) bool { return isDropped(ref.Page) })
	if countPages() != expectedCount {
		return NewError(CodePreconditionFailed, "key=%v no longer has all of the pages", u.input.Key)
	}
	u.freesSpace = true
	return nil
}
