package machine

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// CodeNeedsTrashSpill means that the trash in the record is full. No client sees this code.
const CodeNeedsTrashSpill Code = "NeedsTrashSpill"

// MaxDeletedRangeCount bounds objectValue.DeletedRanges. Merged ranges may cover versions that no client deleted.
const MaxDeletedRangeCount = 64

// addToTrash also keeps delete markers, so that a restore of all versions of a deleted key leaves it deleted.
func (u *update) addToTrash(version Descriptor) {
	if version.IsNull {
		// The version has existed until now, so no client has replaced it.
		u.value.NullReplacedAt = min(u.value.NullReplacedAt, version.Timestamp)
	}
	// A range with only this timestamp is from a DELETE that a restore has undone.
	undone := TimestampRange{Oldest: version.Timestamp, Newest: version.Timestamp}
	u.value.DeletedRanges = slices.DeleteFunc(u.value.DeletedRanges, func(r TimestampRange) bool { return r == undone })
	if removal := u.command.Remove; removal != nil {
		version.TrashedAt, version.TrashedBy = max(u.input.ClusterTime.UnixMilli(), removal.Permit.ClusterTime), removal.Kind
	} else if version.WasAdded || u.command.Delete.Mirror.IsExpiry {
		version.TrashedAt, version.TrashedBy = u.projectedTime.UnixMilli(), ExpireVersion
	} else {
		version.TrashedAt, version.TrashedBy = u.projectedTime.UnixMilli(), MirrorDelete
	}
	u.value.Trash = append(u.value.Trash, version)
}

// noteClientDeletion keeps a restore from undoing request. hasTarget means that the version that it selects exists.
func (u *update) noteClientDeletion(request *DeleteCommand, hasTarget bool) {
	value, s := &u.value, request.Selector
	switch isCurrent := s == (Selector{}); {
	case !value.HasTrash():
	case s.IsNull, isCurrent && u.configuration.Versioning == Unversioned:
		value.NullReplacedAt = u.issueTimestamp()
	case !isCurrent && !hasTarget && (len(value.TrashPages) > 0 || FindVersionIndex(value.Trash, s) >= 0):
		value.AddDeletedTimestamp(s.Timestamp)
	}
}

// FindDeletedRange returns the index of the range that covers timestamp, or at which to insert one.
func (v *Value) FindDeletedRange(timestamp int64) (index int, found bool) {
	index, _ = slices.BinarySearchFunc(v.DeletedRanges, timestamp, func(r TimestampRange, t int64) int { return cmp.Compare(r.Newest, t) })
	return index, index < len(v.DeletedRanges) && v.DeletedRanges[index].Oldest <= timestamp
}

// AddDeletedTimestamp merges the two closest ranges if there are too many.
func (v *Value) AddDeletedTimestamp(timestamp int64) {
	index, found := v.FindDeletedRange(timestamp)
	if found {
		return
	}
	ranges := slices.Insert(v.DeletedRanges, index, TimestampRange{Oldest: timestamp, Newest: timestamp})
	if len(ranges) > MaxDeletedRangeCount {
		closest := 1
		for index := 2; index < len(ranges); index++ {
			if ranges[index].Oldest-ranges[index-1].Newest < ranges[closest].Oldest-ranges[closest-1].Newest {
				closest = index
			}
		}
		ranges[closest-1].Newest = ranges[closest].Newest
		ranges = slices.Delete(ranges, closest, closest+1)
	}
	v.DeletedRanges = ranges
}

// dropUnusedDeletedRanges drops the ranges that cover no trashed version. Any range may cover a version in a trash page.
func (v *Value) dropUnusedDeletedRanges() {
	v.DeletedRanges = slices.DeleteFunc(v.DeletedRanges, func(r TimestampRange) bool {
		isCovered := func(version Descriptor) bool { return r.Oldest <= version.Timestamp && version.Timestamp <= r.Newest }
		return len(v.TrashPages) == 0 && !slices.ContainsFunc(v.Trash, isCovered)
	})
}

// pendingRetention is the Value.TrashRetainedSince from the completion of an earlier coordinator's update until the next EmptyTrash.
const pendingRetention = -1

// IsTrashRetentionPending reports whether an EmptyTrash must start the retention, now that the trash is known to be chosen.
func (v *Value) IsTrashRetentionPending() bool {
	return v.TrashRetainedSince == pendingRetention && v.HasTrash()
}

// DropExpiredTrash drops the versions, and the whole pages, that were trashed by cutoff. It reports whether there were any.
func (v *Value) DropExpiredTrash(cutoff int64) bool {
	if v.TrashRetainedSince == pendingRetention || v.TrashRetainedSince > cutoff {
		return false
	}
	v.TrashRetainedSince = 0
	previousCount := len(v.Trash) + len(v.TrashPages)
	// The entry of an added marker stays with the version that the marker hid, so that a restore makes that version current.
	// Only with markerOriginExpiry does NoncurrentSince prove which version that is.
	hidesRetainedVersion := map[int64]bool{}
	for index := range v.Trash {
		if version := &v.Trash[index]; version.TrashedAt > cutoff {
			hidesRetainedVersion[version.NoncurrentSince] = true
		}
	}
	v.Trash = slices.DeleteFunc(v.Trash, func(version Descriptor) bool {
		isRetained := version.WasAdded && version.MarkerOrigin == markerOriginExpiry && hidesRetainedVersion[version.Timestamp]
		return version.TrashedAt <= cutoff && !isRetained
	})
	v.TrashPages = slices.DeleteFunc(v.TrashPages, func(ref PageRef) bool { return ref.Newest <= cutoff })
	return len(v.Trash)+len(v.TrashPages) < previousCount
}

func (u *update) emptyTrash() error {
	if u.value.IsTrashRetentionPending() {
		u.value.TrashRetainedSince = max(u.input.ClusterTime.UnixMilli(), u.command.Remove.Permit.ClusterTime)
		return nil
	}
	cutoff := u.getClock().GetTrashCutoff(u.bucket.ID)
	for index := range u.value.Trash {
		if version := &u.value.Trash[index]; version.TrashedAt <= cutoff {
			u.retireVersion(version)
		}
	}
	hasAnchors := func(ref PageRef) bool { return ref.Newest <= cutoff && ref.ColdClassByteCount > 0 }
	if u.bucket.Policy == ring.Hot && slices.ContainsFunc(u.value.TrashPages, hasAnchors) {
		u.retired = append(u.retired, RetiredAnchorsID)
	}
	u.retiresUnlisted = u.retiresUnlisted || slices.ContainsFunc(u.value.TrashPages, func(ref PageRef) bool { return ref.Newest <= cutoff })
	if !u.value.DropExpiredTrash(cutoff) && !u.value.HasOnlyObsoleteMark(u.bucket) {
		return NewError(CodePreconditionFailed, "key=%v has no trash older than trash_retention=%v, or a circuit breaker is tripped",
			u.input.Key, u.input.Map.Settings.TrashRetention)
	}
	return nil
}

// movePagedTrash succeeds only if every page and version that the issuer read is unchanged.
func (u *update) movePagedTrash() error {
	if err := u.exchangePages(&u.value.TrashPages, u.command.RepageTrash); err != nil {
		return err
	}
	if !dropSpilled(&u.value.Trash, u.command.RepageTrash.Spilled) {
		return &Error{Code: CodeNeedsPage}
	}
	return nil
}

// ComputeRestoreDigest covers all that a restore is planned from.
func (v *Value) ComputeRestoreDigest() [16]byte {
	return xxh3.Hash128(Encode(&Value{
		Versions: v.Versions, Pages: v.Pages, Trash: v.Trash, TrashPages: v.TrashPages,
		NullReplacedAt: v.NullReplacedAt, DeletedRanges: v.DeletedRanges,
	})).Bytes()
}

// sumByteCounts returns the size of all versions, in the trash or not.
func (v *Value) sumByteCounts() (byteCount int64) {
	for _, version := range slices.Concat(v.Versions, v.Trash) {
		byteCount += version.Size
	}
	for _, ref := range slices.Concat(v.Pages, v.TrashPages) {
		byteCount += ref.ByteCount
	}
	return byteCount
}

// restoreVersions refuses a plan from before any change to the versions or the trash. So it never hides a client's
// write, and never references a blob that the emptying of the trash has made garbage.
func (u *update) restoreVersions() error {
	request, value := u.command.Restore, &u.value
	if err := CheckBucketActive(u.bucket); err != nil {
		return err
	}
	if now := u.input.ReferenceTime.UnixMilli(); request.Deadline != 0 && now >= request.Deadline {
		return NewError(CodePreconditionFailed, "the restore has timed out: deadline=%d reference_time=%d", request.Deadline, now)
	}
	if request.Digest != value.ComputeRestoreDigest() {
		return &Error{Code: CodeNeedsPage}
	}
	for _, ref := range slices.Concat(value.Pages, value.TrashPages) {
		u.retireBlob(ref.Blob)
	}
	byteCount := value.sumByteCounts()
	value.Versions, value.Pages, value.Trash, value.TrashPages = request.Versions, request.Pages, request.Trash, request.TrashPages
	if value.sumByteCounts() != byteCount || !value.isPagingValid() {
		return rpc.Errorf(rpc.CodeInvalid, "restore of key=%v has invalid pages, or changes byte_count=%d to %d",
			u.input.Key, byteCount, value.sumByteCounts())
	}
	value.dropUnusedDeletedRanges()
	u.noteRestore(request)
	return nil
}
