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
//msgp:vartuple Source ImportMark removedSource ImportCondition MirroredDeletion Acknowledgment
//msgp:replace VersionID with:string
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
	// maxSourceClockOffset is the lead of a source's clock that a signature tolerates.
	maxSourceClockOffset = 15 * time.Minute
)

// Source is the identity that an imported version has in the store from which it came.
type Source struct {
	// ID is empty for a null version, and for an ID that Descriptor.Timestamp and Descriptor.Nonce express.
	ID VersionID
	// ETag is empty if it follows from Descriptor.MD5.
	ETag string
	// ModifiedAt is in Unix milliseconds. Descriptor.Timestamp differs from it where the order of the versions requires that.
	ModifiedAt int64
	// IsEdited means that a client has changed the tags or the lock, which the import then no longer updates.
	IsEdited bool
	// IsReplica means that the version came from the other site of a catalog.Link.
	IsReplica bool
}

// ImportMark keeps an import from reviving what clients have deleted. A record with a mark is no tombstone, and is never reclaimed.
type ImportMark struct {
	// Sequence counts the imports that have changed the key.
	Sequence uint64
	// Removed holds imported versions that no longer exist. Every absent version with a Source.ModifiedAt up to RemovedThrough
	// counts as one too.
	Removed        []removedSource
	RemovedThrough int64
	// NullDeletedAt is the reference time, in Unix milliseconds, of a client's latest DELETE of the null version, present or not.
	NullDeletedAt int64
	Acknowledged  Acknowledgment
	// QueuedFor is the catalog.Link.CreatedAt of the latest link that has had an event for a new version of the key.
	QueuedFor int64
}

// Acknowledgment means that the other site of the catalog.Link that was created at LinkedAt has the versions up to Timestamp.
type Acknowledgment struct{ LinkedAt, Timestamp int64 }

type removedSource struct {
	Digest     uint64
	ModifiedAt int64
	// DeletedAt is in Unix milliseconds, by the clock of the site at which the deletion began.
	DeletedAt int64
}

// MirroredDeletion makes a Delete repeat one of the other site. The Selector names an exact version, which may be absent.
type MirroredDeletion struct {
	Condition ImportCondition
	Removed   removedSource
	IsNull    bool
}

// ImportCondition makes a Put or an Edit part of an import.
type ImportCondition struct {
	// Run is catalog.Import.Run, and Sequence the ImportMark.Sequence that the issuer has read.
	Run      catalog.Revision
	Sequence uint64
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
	return v.ImportMark != nil && v.isEmpty() && !bucket.Import.IsOpen()
}

// CheckImport returns the refusal of version, which v does not hold.
func (v *Value) CheckImport(version *Descriptor) error {
	mark, modifiedAt, digest := cmp.Or(v.ImportMark, &ImportMark{}), version.Attributes.Source.ModifiedAt, version.ComputeSourceDigest()
	isRemoved := mark.hasRemoved(digest)
	if isFolded := modifiedAt <= mark.RemovedThrough; isFolded && !isRemoved && version.Attributes.Source.IsReplica {
		// A failback must list the version, and its site must not take it for replicated.
		return NewError(CodeImportConflict, "the key has had over %d deletions, which may include the version", MaxRemovedSourceCount)
	}
	if guard.RemembersDeletions && (isRemoved || modifiedAt <= mark.RemovedThrough || version.IsNull && modifiedAt <= mark.NullDeletedAt) {
		return NewError(CodeImportDeleted, "a client has deleted the version")
	}
	if index := FindVersionIndex(v.Versions, Selector{IsNull: true}); version.IsNull && index >= 0 {
		if replaced := v.Versions[index].Attributes.Source; replaced == nil || replaced.ModifiedAt > modifiedAt {
			return NewError(CodeImportConflict, "the key has a null version that a client has written, or that is newer")
		}
	}
	if v.isPositionPaged(version) && v.CountNewerVersions(version.Timestamp) >= maxRecordVersionCount {
		return NewDeepPositionError()
	}
	return nil
}

// NewDeepPositionError refuses a version whose newer versions do not fit in the record together.
func NewDeepPositionError() error {
	return NewError(CodeImportConflict, "the key already has too many newer versions")
}

func (v *Value) isPositionPaged(version *Descriptor) bool {
	return !version.IsNull && len(v.Pages) > 0 && version.Timestamp <= v.Pages[0].Newest
}

// promoteNewerVersions brings the position of version above all pages.
func (u *update) promoteNewerVersions(version *Descriptor) error {
	if !u.value.isPositionPaged(version) {
		return nil
	}
	switch err := u.promoteVersions(func(int) bool { return u.value.isPositionPaged(version) }); {
	case err != nil:
		return err
	case u.value.isFull():
		return NewDeepPositionError()
	case u.value.isPositionPaged(version):
		return &Error{Code: CodeNeedsPromotion}
	}
	return nil
}

func (u *update) openImportMark() *ImportMark {
	u.value.ImportMark = cmp.Or(u.value.ImportMark, &ImportMark{})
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
	switch modifiedAt := ConvertTimestamp(version.Timestamp); {
	case version.Attributes.Source == nil || version.Timestamp <= 0:
		return rpc.Errorf(rpc.CodeInvalid, "the import of key=%v has no source or no timestamp", u.input.Key)
	// The other site of a link has issued that date itself, and a refusal would stop all later changes until then.
	case u.configuration.Link == nil && modifiedAt.After(u.input.ReferenceTime.Add(maxSourceClockOffset)):
		return NewError(CodeInvalidArgument, "last_modified=%s is in the future", modifiedAt.UTC().Format(time.RFC3339))
	case !version.IsNull && u.configuration.Versioning == Unversioned:
		return NewError(CodeInvalidBucketState, "the version has an ID, and the bucket has no versioning")
	case version.Attributes.Lock != Lock{} && u.configuration.Lock == nil:
		return NewMissingLockError()
	case u.value.isFull():
		return &Error{Code: CodeNeedsSpill}
	}
	if err := cmp.Or(u.value.CheckImport(version), u.promoteNewerVersions(version)); err != nil {
		return err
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
	if err := cmp.Or(u.admitImport(u.command.Put.Import), u.checkImportedVersion(&version)); err != nil {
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
		version.NoncurrentSince = value.Versions[index-1].Timestamp
	} else if current := value.FindCurrent(); current != nil {
		current.NoncurrentSince = version.Timestamp
	}
	if version.IsDeleteMarker {
		version.MarkerOrigin = markerOriginClient
	}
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

// checkImportedEdit applies to an Edit of version, which the source has changed.
func (u *update) checkImportedEdit(condition *ImportCondition, version *Descriptor) error {
	if source := version.Attributes.Source; !u.bucket.Import.IsReplica() && (source == nil || source.IsEdited) {
		return NewError(CodeImportConflict, "a client has changed the tags or the lock of the version")
	}
	return u.admitImport(condition)
}

// noteRemovedSource applies to every version that leaves the key. The other site of a catalog.Link may hold any of them.
func (u *update) noteRemovedSource(version *Descriptor) {
	if (version.Attributes.Source != nil || u.configuration.Link != nil) && !u.command.isMirrored() {
		u.openImportMark().addRemoved(removedSource{version.ComputeSourceDigest(), version.ModifiedAt().UnixMilli(), u.input.ReferenceTime.UnixMilli()})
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
		mark.RemovedThrough, mark.Removed = max(mark.RemovedThrough, mark.Removed[0].ModifiedAt), mark.Removed[1:]
	}
}

// noteNullDeletion lets a DELETE also cover the null versions that the import has not delivered yet.
func (u *update) noteNullDeletion(s Selector) {
	if u.bucket.Import.IsOpen() && (s.IsNull || s == Selector{} && u.configuration.Versioning != VersioningEnabled) {
		mark := u.openImportMark()
		mark.NullDeletedAt = max(mark.NullDeletedAt, u.input.ReferenceTime.UnixMilli())
	}
}
