package machine

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file import.go -io=false -tests=false -unexported
//msgp:vartuple Source ImportMark removedSource ImportCondition MirroredDeletion Acknowledgment PendingEdit
//msgp:replace VersionID with:string
//msgp:replace EditedFields with:uint8
//msgp:limit arrays:4096 maps:16

// The refusals of an import. No client sees these codes.
const (
	// CodeImportFenced means that the run may no longer write.
	CodeImportFenced Code = "ImportFenced"
	// CodeImportStale means that another import has changed the key since the issuer read it.
	CodeImportStale Code = "ImportStale"
	// CodeImportDeleted means that a client has deleted the version.
	CodeImportDeleted Code = "ImportDeleted"
	// CodeImportConflict means that the version would replace what a client has written, or that the key cannot hold it at its position.
	CodeImportConflict Code = "ImportConflict"
)

const (
	// MaxRemovedSourceCount bounds ImportMark.Removed.
	MaxRemovedSourceCount = 256
	// MaxSourceClockOffset is the offset of a source's clock that a signature tolerates.
	MaxSourceClockOffset = 15 * time.Minute
)

// Source is the identity that an imported version has in the store from which it came.
type Source struct {
	// ID is empty for a null version, and for an ID that Descriptor.Timestamp and Descriptor.Nonce express. A version whose ID has
	// that format and expresses another Timestamp is relocated.
	ID VersionID
	// ETag is empty if it follows from Descriptor.MD5.
	ETag string
	// ModifiedAt is in Unix milliseconds. Descriptor.Timestamp differs from it where the order of the versions requires that.
	ModifiedAt int64
	// IsEdited means that a client has changed the tags or the lock. MergeMode describes the effect.
	IsEdited bool
	// IsReplica means that the version came from the other site of a catalog.Link.
	IsReplica bool
	// EditedFields, unless it is 0, limits IsEdited.
	EditedFields EditedFields
}

// ImportMark keeps an import from reviving what clients have deleted. A record with a mark is no tombstone, and is never reclaimed.
type ImportMark struct {
	// Sequence counts the imports that have changed the key.
	Sequence uint64
	// Removed holds imported versions that no longer exist. Every absent version with a Source.ModifiedAt up to RemovedThrough
	// may be one too.
	Removed        []removedSource
	RemovedThrough int64
	// NullDeletedAt is the reference time, in Unix milliseconds, of a client's latest DELETE of the null version, present or not.
	NullDeletedAt int64
	Acknowledged  Acknowledgment
	// QueuedFor is the catalog.Link.CreatedAt of the latest link that has had an event for a new version of the key.
	QueuedFor int64
	// MarkID is the catalog.Link.MarkID under which the fields above were set. They are void under any other.
	MarkID catalog.Revision
	// RelocationCount counts the imports that have changed the Selector of an ID. It outlasts the import.
	RelocationCount uint64
	// EditCount counts the changes of tags and locks at a primary, and PendingEdits holds the unacknowledged ones.
	EditCount    uint64
	PendingEdits []PendingEdit
	// OwnRemovedThrough, unless it is 0, is RemovedThrough without the removals that the other site of a link has sent.
	OwnRemovedThrough int64
}

// PendingEdit is the latest change of the tags, or that of the lock, of one version.
type PendingEdit struct {
	// Digest is the source digest of the version, or 0 for all versions. Number is the ImportMark.EditCount after the change.
	Digest, Number uint64
	// IsLockOnly means that the tags are unchanged.
	IsLockOnly bool
	// ReleasesHold means that this edit, or one that it stands for, has set a legal hold to OFF.
	ReleasesHold bool
}

// Acknowledgment means that the other site of the catalog.Link that was created at LinkedAt has the versions up to Timestamp,
// and the edits up to EditCount.
type Acknowledgment struct {
	LinkedAt, Timestamp int64
	EditCount           uint64
}

type removedSource struct {
	Digest     uint64
	ModifiedAt int64
	// DeletedAt is in Unix milliseconds, by the clock of the site at which the deletion began.
	DeletedAt int64
	// Expiry is not 0 if a lifecycle rule of this site has removed the version. Timestamp is then that of its Descriptor.
	Expiry    expiryKind
	Timestamp int64
	// Cause is 0 for an entry of an earlier release, and for any removal that it does not name.
	Cause removalCause
	// IsNull means that the version had the null ID, and IsMirrored that the other site has removed it. Earlier releases set neither.
	IsNull, IsMirrored bool
	// WasAbsent means that the key lacked the version at the other site's expiry, or at the DELETE of a client here.
	// The mirrored expiry of an expiry's marker does not set it.
	WasAbsent bool
	// WasImported means that the version came from the other site or store. It has no meaning with IsMirrored.
	WasImported bool
}

// removalCause states why a version that no rule of this site has expired is gone. The values are part of the disk format.
type removalCause uint8

const (
	removedByClient removalCause = iota + 1
	removedByOtherSiteExpiry
	// removedByRestore applies to the delete marker of an expiry that a restore of the trash has undone.
	removedByRestore
)

// expiryKind states who had written an expired version. The values are part of the disk format.
type expiryKind uint8

const (
	expiredLocalWrite expiryKind = iota + 1
	expiredImportedWrite
	expiredExpiryMarker
)

// MirroredDeletion makes a Delete repeat one of the other site. The Selector names an exact version, which may be absent.
type MirroredDeletion struct {
	Condition ImportCondition
	Removed   removedSource
	IsNull    bool
	IsExpiry  bool
	// Permit covers the removal of a version that is present. Earlier releases send none.
	Permit *Permit
	// DeclinedID, unless it is empty, is an expiry's marker that an adopting primary refuses. The other site gets its removal.
	DeclinedID VersionID
	// WasLatestWrite means that only the markers of expiries have followed the version at the other site.
	WasLatestWrite bool
	// IsExpiryMarker means that the version was no client's write.
	IsExpiryMarker bool
}

// ImportCondition makes a Put or an Edit part of an import.
type ImportCondition struct {
	// Run is catalog.Import.Run, and Sequence the ImportMark.Sequence that the issuer has read.
	Run      catalog.Revision
	Sequence uint64

	// The remaining fields apply to a Put.

	// UnreadFrom is above the Value.LastTimestamp that the issuer has read. Earlier releases send 0.
	UnreadFrom int64
	// IsExpiry is SourceVersion.IsExpiry.
	IsExpiry bool
	// UndoesExpiry permits a version that a lifecycle rule has removed.
	UndoesExpiry bool
	// TrashedTimestamp, unless it is 0, is that of an earlier copy of the version in the trash.
	TrashedTimestamp int64
	// FollowsUnlisted means that the source lacks the version directly below, so an older one may have been current there until this one.
	FollowsUnlisted bool
}

// ComputeSourceDigest identifies an imported version among those of its key. The source may reuse the null ID.
func (d *Descriptor) ComputeSourceDigest() uint64 {
	if d.IsNull {
		return xxh3.HashString(strconv.FormatInt(d.ModifiedAt().UnixMilli(), 10) + "/" + d.FormatETag())
	}
	return xxh3.HashString(string(d.FormatID()))
}

// HasOnlyObsoleteMark reports whether the next update of v, a value in bucket, can leave a tombstone by dropping the mark.
func (v *Value) HasOnlyObsoleteMark(bucket *catalog.Bucket) bool {
	return v.ImportMark != nil && v.isEmpty() && !bucket.KeepsImportMarks()
}

// CheckImport returns the refusal of version, which v does not hold. undoesExpiry is ImportCondition.UndoesExpiry.
func (v *Value) CheckImport(version *Descriptor, undoesExpiry bool) error {
	mark, modifiedAt, digest := cmp.Or(v.ImportMark, &ImportMark{}), version.Attributes.Source.ModifiedAt, v.FindMarkDigest(version)
	removedThrough := mark.RemovedThrough
	if version.Attributes.Source.IsReplica && !version.IsDeleteMarker {
		// The issuer reads the version at the other site after it has read the key, so no removal from there has preceded the key's Sequence.
		removedThrough = cmp.Or(mark.OwnRemovedThrough, removedThrough)
	}
	switch isRemoved := mark.hasRemoved(digest); {
	case !guard.RemembersDeletions:
	// The issuer has found the cause of an unknown removal in the trash.
	case mark.hasDeleted(digest) && (!undoesExpiry || mark.findUnknownRemoval(digest) == nil):
		return NewError(CodeImportDeleted, "a client has deleted the version")
	case isRemoved && !undoesExpiry:
		return NewError(CodeImportDeleted, "a lifecycle rule has removed the version")
	case version.IsNull && mark.NullDeletedAt != 0:
		return mark.refuseNullVersion(version.Attributes.Source)
	case !isRemoved && modifiedAt <= removedThrough:
		return NewError(CodeImportConflict, "the key has had over %d deletions, which may include the version", MaxRemovedSourceCount)
	}
	if index := FindVersionIndex(v.Versions, Selector{IsNull: true}); version.IsNull && index >= 0 {
		switch replaced := &v.Versions[index]; {
		case replaced.Attributes.Source == nil || replaced.Attributes.Source.ModifiedAt > modifiedAt:
			return NewError(CodeImportConflict, "the key has a null version that a client has written, or that is newer")
		case version.IsDeleteMarker && !replaced.IsDeleteMarker:
			return NewError(CodeImportConflict, "the delete marker would replace the imported null version, and an import deletes nothing")
		}
	}
	return nil
}

// IsPositionPaged reports whether version is not null, and lies below the newest end of a page.
func (v *Value) IsPositionPaged(version *Descriptor) bool {
	return !version.IsNull && len(v.Pages) > 0 && version.Timestamp <= v.Pages[0].Newest
}

// checkPagedPosition refuses a position among the pages that the issuer has not read, because no check here sees their versions.
func (u *update) checkPagedPosition(version *Descriptor) error {
	if u.value.IsPositionPaged(version) && version.Timestamp >= u.command.Put.Import.UnreadFrom {
		return NewError(CodeImportStale, "the position of the version has moved to a page since it was chosen")
	}
	return nil
}

func (u *update) openImportMark() *ImportMark {
	u.value.ImportMark = cmp.Or(u.value.ImportMark, &ImportMark{MarkID: getMarkID(u.configuration.Link)})
	return u.value.ImportMark
}

// admitImport fences the issuer: its run must be the current one, and no other import may have changed the key since its read.
func (u *update) admitImport(condition *ImportCondition) error {
	mark := u.openImportMark()
	switch {
	case u.input.Caller != rpc.RoleNode:
		return rpc.Errorf(rpc.CodeForbidden, "role=%v may not import key=%v", u.input.Caller, u.input.Key)
	case !u.bucket.Import.PermitsRun(condition.Run) || !u.bucket.Import.AcceptsWrites():
		return NewError(CodeImportFenced, "run=%d may not write to bucket_id=%d", condition.Run, u.bucket.ID)
	case condition.Sequence != mark.Sequence:
		return NewError(CodeImportStale, "the key has import_sequence=%d, expected %d", mark.Sequence, condition.Sequence)
	}
	mark.Sequence++
	return nil
}

func (u *update) checkImportedVersion(version *Descriptor) error {
	switch {
	case version.Attributes.Source == nil || version.Timestamp <= 0:
		return rpc.Errorf(rpc.CodeInvalid, "the import of key=%v has no source or no timestamp", u.input.Key)
	case !version.IsNull && u.configuration.Versioning == Unversioned:
		return NewError(CodeInvalidBucketState, "the version has an ID, and the bucket has no versioning")
	case version.Attributes.Lock != Lock{} && u.configuration.Lock == nil:
		return NewMissingLockError()
	case u.value.isFull():
		return &Error{Code: CodeNeedsSpill}
	}
	condition := u.command.Put.Import
	if err := cmp.Or(u.value.CheckImport(version, condition.UndoesExpiry), u.checkPagedPosition(version)); err != nil {
		return err
	}
	isUnreadWrite := func(other Descriptor) bool {
		return other.Attributes.Source == nil && condition.UnreadFrom <= other.Timestamp && other.Timestamp <= version.Timestamp
	}
	if condition.UnreadFrom != 0 && slices.ContainsFunc(u.value.Versions, isUnreadWrite) {
		return NewError(CodeImportStale, "a client has written the key since the position of the version was chosen")
	}
	isColliding := func(other Descriptor) bool {
		return other.Timestamp == version.Timestamp && (!other.IsNull || !version.IsNull)
	}
	if slices.ContainsFunc(u.value.Versions, isColliding) {
		return NewError(CodeImportConflict, "another version of the key has timestamp=%d", version.Timestamp)
	}
	return nil
}

// importVersion inserts the version of the Put at the position of its own Timestamp, with its own lock.
func (u *update) importVersion() error {
	version, value := u.command.Put.Version, &u.value
	// The check precedes admitImport, which changes the mark, but a fenced or stale issuer must get that refusal.
	refusal := u.checkImportedVersion(&version)
	if err := cmp.Or(u.admitImport(u.command.Put.Import), refusal); err != nil {
		return err
	}
	if version.Upload != nil {
		if _, err := u.closeUpload(*version.Upload); err != nil {
			return err
		}
	}
	if version.IsNull {
		if err := u.removeNullVersion(); err != nil {
			return err
		}
	}
	index, _ := slices.BinarySearchFunc(value.Versions, version.Timestamp, func(other Descriptor, timestamp int64) int {
		return cmp.Compare(timestamp, other.Timestamp)
	})
	if index > 0 {
		// A version that is dated after its successor may have been current at its source until now.
		version.NoncurrentSince = max(value.findSuccessorBound(index, version.Timestamp), min(version.GetSourceTimestamp(), u.projectedTime.UnixMicro()))
		version.AgeOffset = max(version.AgeOffset, value.Versions[index-1].AgeOffset)
	} else if current := value.FindCurrent(); current != nil {
		current.NoncurrentSince, current.AgeOffset = version.Timestamp, max(current.AgeOffset, version.AgeOffset)
	}
	if u.command.Put.Import.FollowsUnlisted {
		u.restartNoncurrentAges(version.Timestamp)
	}
	if version.IsDeleteMarker {
		if err := u.recordImportedMarkerOrigin(&version); err != nil {
			return err
		}
	}
	u.noteImportedVersion(&version)
	value.Versions = slices.Insert(value.Versions, index, version)
	if !value.isPagingValid() {
		return NewError(CodeImportConflict, "the position of the version lies in a page")
	}
	value.LastTimestamp = max(value.LastTimestamp, version.Timestamp)
	u.result.Timestamp, u.result.ShouldSpill = version.Timestamp, value.shouldSpill()
	if !version.IsNull {
		u.result.VersionID = version.FormatID()
	}
	return nil
}

// restartNoncurrentAges records that the versions below timestamp may have been current at their source until now.
func (u *update) restartNoncurrentAges(timestamp int64) {
	earlier := cmp.Or(u.value.NoncurrentBound, &NoncurrentBound{})
	u.value.NoncurrentBound = &NoncurrentBound{Below: max(earlier.Below, timestamp), Since: max(earlier.Since, u.projectedTime.UnixMicro())}
}

// findSuccessorBound returns at least the Timestamp of the version after timestamp, which lies below v.Versions[index-1].
func (v *Value) findSuccessorBound(index int, timestamp int64) int64 {
	bound := v.Versions[index-1].Timestamp
	for _, ref := range v.Pages {
		if ref.Newest > timestamp {
			bound = min(bound, ref.Newest)
		}
	}
	return bound
}

// checkImportedEdit applies to an Edit of version, which the source has changed.
func (u *update) checkImportedEdit(condition *ImportCondition, version *Descriptor) error {
	if u.command.Edit.Merge == MergeUneditedAtPrimary && u.value.MayHaveUnconfirmedTags(u.configuration.Link, version) {
		return NewError(CodeImportStale, "a client has edited the version since it was read")
	}
	if source := version.Attributes.Source; u.command.Edit.Merge == 0 && !u.bucket.Import.IsReplica() && (source == nil || source.IsEdited) {
		return NewError(CodeImportConflict, "a client has changed the tags or the lock of the version")
	}
	return u.admitImport(condition)
}

// noteRemovedSource applies to every version that leaves the key. The other site of a catalog.Link may hold any of them.
func (u *update) noteRemovedSource(version *Descriptor) {
	if (version.Attributes.Source != nil || u.configuration.Link != nil) && !u.command.isMirrored() {
		removed := describeRemoved(version, u.input.ReferenceTime.UnixMilli())
		if removal := u.command.Remove; removal != nil && removal.Kind == ExpireVersion {
			removed.Expiry, removed.Timestamp = classifyExpired(version), version.Timestamp
		} else if removal == nil {
			removed.Cause = removedByClient
		}
		u.openImportMark().addRemoved(removed)
		if u.bucket.Import.IsAdopting() && removed.WasImported {
			// An issuer that has read the key must evaluate IsWriteMissed again.
			u.value.ImportMark.Sequence++
		}
	}
}

func describeRemoved(version *Descriptor, deletedAt int64) removedSource {
	return removedSource{
		Digest: version.ComputeSourceDigest(), ModifiedAt: version.ModifiedAt().UnixMilli(), DeletedAt: deletedAt, IsNull: version.IsNull,
		WasImported: version.Attributes.Source != nil,
	}
}

// HasRemovedSource reports whether the mark of v lists the version id, which is not NullVersion.
func (v *Value) HasRemovedSource(id VersionID) bool {
	return v.ImportMark != nil && v.ImportMark.hasRemoved(new(SourceVersion{ID: id}.MakeDescriptor()).ComputeSourceDigest())
}

func (mark *ImportMark) hasRemoved(digest uint64) bool {
	return slices.ContainsFunc(mark.Removed, func(removed removedSource) bool { return removed.Digest == digest })
}

func (mark *ImportMark) addRemoved(removed removedSource) {
	mark.Removed = append(mark.Removed, removed)
	if len(mark.Removed) > MaxRemovedSourceCount {
		slices.SortFunc(mark.Removed, func(a, b removedSource) int { return cmp.Compare(a.ModifiedAt, b.ModifiedAt) })
		oldest := mark.Removed[0]
		mark.OwnRemovedThrough = cmp.Or(mark.OwnRemovedThrough, mark.RemovedThrough, 1)
		if !oldest.IsMirrored {
			mark.OwnRemovedThrough = max(mark.OwnRemovedThrough, oldest.ModifiedAt)
		}
		mark.RemovedThrough, mark.Removed = max(mark.RemovedThrough, oldest.ModifiedAt), mark.Removed[1:]
	}
}

// noteNullDeletion lets a DELETE also cover the null versions that the import has not delivered yet.
func (u *update) noteNullDeletion(s Selector) {
	if u.bucket.Import.IsOpen() && (s.IsNull || s == Selector{} && u.configuration.Versioning != VersioningEnabled) {
		mark := u.openImportMark()
		mark.NullDeletedAt = max(mark.NullDeletedAt, u.input.ReferenceTime.UnixMilli())
	}
}

// refuseNullVersion applies after a DELETE of the null version, which nothing at the source provably follows. The dates come from
// two clocks, so they only decide whether the refusal is a conflict, and only if they are far apart.
func (mark *ImportMark) refuseNullVersion(source *Source) error {
	lead := time.UnixMilli(source.ModifiedAt).Sub(time.UnixMilli(mark.NullDeletedAt))
	hasChangedSinceImport := mark.Sequence > 0 && lead > -MaxSourceClockOffset
	if !source.IsReplica && (hasChangedSinceImport || lead > MaxSourceClockOffset) {
		return NewError(CodeImportConflict, "a client has deleted the null version here, and the source may have written this one later")
	}
	return NewError(CodeImportDeleted, "a client has deleted the null version")
}
