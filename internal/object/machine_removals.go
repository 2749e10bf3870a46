package object

import (
	"slices"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/guard"
	"ringstore/internal/object/lifecycle"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
)

// codeNeedsTrashSpill means that the trash in the record is full. No client sees this code.
const codeNeedsTrashSpill Code = "NeedsTrashSpill"

func (u *update) checkPermit() error {
	permit, m := u.command.Remove.Permit, u.input.Map
	switch now := u.input.ReferenceTime.UnixMilli(); {
	case m.AreRemovalsPaused:
		return newError(CodePreconditionFailed, "removals are paused at revision=%d", m.Revision)
	case permit.Epoch != m.Epoch:
		return newError(CodePreconditionFailed, "permit_epoch=%d differs from ring_epoch=%d", permit.Epoch, m.Epoch)
	case permit.Revision < u.bucket.Revision || permit.Revision > m.Revision:
		return newError(CodePreconditionFailed, "permit_revision=%d is outside [bucket_revision=%d, map_revision=%d]",
			permit.Revision, u.bucket.Revision, m.Revision)
	case now >= permit.ExpiresAt:
		return newError(CodePreconditionFailed, "the permit has lapsed: expires_at=%d reference_time=%d", permit.ExpiresAt, now)
	}
	return nil
}

func (u *update) executeRemoval() error {
	if err := u.checkPermit(); err != nil {
		return err
	}
	switch kind := u.command.Remove.Kind; kind {
	case ExpireVersion:
		return u.expireVersion()
	case ExpireUpload:
		return u.expireUpload()
	case PurgeVersion, PurgeUpload:
		return u.executePurge()
	case EmptyTrash:
		return u.emptyTrash()
	default:
		return rpc.Errorf(rpc.CodeInvalid, "kind=%v does not apply to key=%v", kind, u.input.Key)
	}
}

// locateExactVersion refuses a selector that could match a later version.
func (u *update) locateExactVersion(s selector) (location, error) {
	if s.IsNull || s.Timestamp == 0 {
		return location{}, rpc.Errorf(rpc.CodeInvalid, "removal for key=%v names no exact version", u.input.Key)
	}
	target, err := u.locateVersion(s)
	if err == nil && target.version == nil {
		err = newError(CodeNoSuchVersion, "version_id=%s of key=%v does not exist", formatVersionID(s.Timestamp, s.Nonce), u.input.Key)
	}
	return target, err
}

func (u *update) checkDue(expiration lifecycle.Expiration, applies bool) error {
	switch {
	case u.bucket.State != catalog.BucketActive:
		return newError(CodePreconditionFailed, "bucket_id=%d is not active: state=%v", u.bucket.ID, u.bucket.State)
	case !applies:
		return newError(CodePreconditionFailed, "no lifecycle rule applies to key=%v", u.input.Key)
	case u.input.ClusterTime.Before(expiration.DueAt):
		return newError(CodePreconditionFailed, "rule_id=%q is not due for key=%v: due_at=%s cluster_time=%s", expiration.RuleID,
			u.input.Key, expiration.DueAt.UTC().Format(time.RFC3339Nano), u.input.ClusterTime.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

func (u *update) expireVersion() error {
	target, err := u.locateExactVersion(u.command.Remove.Selector)
	if err != nil {
		return err
	}
	newerCount := u.value.countNewerVersions(target.version.Timestamp)
	if target.isPaged {
		newerCount += u.command.Page.NewerCount
	}
	subject := target.version.makeLifecycleVersion(u.input.Key.Name(), newerCount, u.value.hasOneVersion())
	if err := u.checkDue(u.configuration.Lifecycle.FindExpiration(subject, u.input.Map.Settings.LifecycleDay)); err != nil {
		return err
	}
	if newerCount == 0 && !target.version.IsDeleteMarker {
		return u.deleteCurrent()
	}
	return u.removeVersion(target, false)
}

func (u *update) expireUpload() error {
	upload, err := u.closeUpload(u.command.Remove.Upload)
	if err != nil {
		return err
	}
	initiatedAt := convertTimestamp(upload.Timestamp)
	return u.checkDue(u.configuration.Lifecycle.FindAbort(u.input.Key.Name(), initiatedAt, u.input.Map.Settings.LifecycleDay))
}

func isPurgeDue(bucket *catalog.Bucket, clusterTime time.Time) bool {
	return bucket.State == catalog.BucketPurging && clusterTime.UnixMilli() >= bucket.PurgeAfter
}

func (u *update) executePurge() error {
	if guard.ChecksPurgeOrders && !isPurgeDue(u.bucket, u.input.ClusterTime) {
		return newError(CodePreconditionFailed, "no purge of bucket_id=%d is due: state=%v purge_after=%d cluster_time=%d",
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
	if target.version == u.value.findCurrent() && !u.value.hasOneVersion() {
		return newError(CodePreconditionFailed, "version_id=%s is current, and key=%v still has older versions", target.version.formatID(), u.input.Key)
	}
	return u.removeVersion(target, false)
}

// clearPart relies on its issuer having read that the upload is closed, which is final.
func (u *update) clearPart() (*register.State, error) {
	if err := u.checkPermit(); err != nil {
		return nil, err
	}
	return &register.State{IsTombstone: true}, nil
}

// addToTrash also keeps delete markers, so that a restore of all versions of a deleted key leaves it deleted.
func (u *update) addToTrash(version descriptor) error {
	if u.value.isTrashFull() {
		return &Error{Code: codeNeedsTrashSpill}
	}
	version.TrashedAt, version.TrashedBy = u.input.ClusterTime.UnixMilli(), u.command.Remove.Kind
	u.value.Trash = append(u.value.Trash, version)
	return nil
}

// dropExpiredTrash drops the versions, and the whole pages, that have been in the trash for
// retention. It reports whether there were any.
func (v *objectValue) dropExpiredTrash(clusterTime time.Time, retention time.Duration) bool {
	cutoff, previousCount := clusterTime.Add(-retention).UnixMilli(), len(v.Trash)+len(v.TrashPages)
	v.Trash = slices.DeleteFunc(v.Trash, func(version descriptor) bool { return version.TrashedAt <= cutoff })
	v.TrashPages = slices.DeleteFunc(v.TrashPages, func(ref pageRef) bool { return ref.Newest <= cutoff })
	return len(v.Trash)+len(v.TrashPages) < previousCount
}

func (u *update) emptyTrash() error {
	if retention := u.input.Map.Settings.TrashRetention; !u.value.dropExpiredTrash(u.input.ClusterTime, retention) {
		return newError(CodePreconditionFailed, "key=%v has no trash older than trash_retention=%v", u.input.Key, retention)
	}
	u.retiresUnlisted = true
	return nil
}

// movePagedTrash compares no contents, because a trashed version never changes.
func (u *update) movePagedTrash() error {
	request, value := u.command.RepageTrash, &u.value
	if err := u.exchangePages(&value.TrashPages, request); err != nil {
		return err
	}
	for _, spilled := range request.Spilled {
		index := findVersionIndex(value.Trash, spilled.makeSelector())
		if index < 0 {
			return &Error{Code: codeNeedsPage}
		}
		value.Trash = slices.Delete(value.Trash, index, index+1)
	}
	value.Trash = append(value.Trash, request.Promoted...)
	return nil
}

// restoreVersion takes the version out of the trash in the update that adds its copy, so it applies once.
func (u *update) restoreVersion() error {
	if err := checkBucketActive(u.bucket); err != nil {
		return err
	}
	index, err := u.value.checkRestore(u.command.Put.Restore)
	if err != nil {
		return err
	}
	u.command.Put.Version.OriginalTimestamp = u.value.Trash[index].getClientTimestamp()
	u.value.Trash = slices.Delete(u.value.Trash, index, index+1)
	return u.putVersion()
}

// checkRestore returns the index in v.Trash of the version to restore.
func (v *objectValue) checkRestore(request *restoreCommand) (int, error) {
	index := findVersionIndex(v.Trash, request.Selector)
	if index < 0 {
		return 0, newError(CodeNoSuchVersion, "version_id=%s is not in the trash", formatVersionID(request.Selector.Timestamp, request.Selector.Nonce))
	}
	if current := v.findCurrent(); current != nil && !request.SupersedesNewer && current.getClientTimestamp() > v.Trash[index].getClientTimestamp() {
		return 0, newError(CodePreconditionFailed, "the current version_id=%s is newer than the trashed version", current.formatID())
	}
	return index, nil
}
