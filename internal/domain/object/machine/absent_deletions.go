package machine

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/event"
)

// maxFutureRemovedCount bounds the entries of a mark that clients can add with future dates. Such a date must not become
// ImportMark.RemovedThrough, which would refuse the versions that are written until then.
const maxFutureRemovedCount = MaxRemovedSourceCount / 4

// AbsentSelector selects no version.
var AbsentSelector = Selector{Timestamp: 1}

// describeAbsentVersion returns the identity of the version that request selects. isDated is false unless that reveals its date.
func (u *update) describeAbsentVersion(request *DeleteCommand) (version *Descriptor, isDated bool) {
	s := request.Selector
	if id := u.command.RequestedID; id != "" {
		var err error
		if s, err = ParseVersionID(id); err != nil {
			return new(SourceVersion{ID: id}.MakeDescriptor()), false
		}
	}
	version = &Descriptor{Timestamp: s.Timestamp, Nonce: s.Nonce, IsNull: s.IsNull || s == Selector{}}
	return version, version.ModifiedAt().UnixMilli() > 0
}

// checkAbsentDeletion refuses request, whose version the key lacks, if that version may still arrive and the mark cannot cover it.
func (u *update) checkAbsentDeletion(request *DeleteCommand) error {
	if !u.bucket.Import.IsOpen() {
		return nil
	}
	mark := cmp.Or(u.value.ImportMark, &ImportMark{})
	version, isDated := u.describeAbsentVersion(request)
	latest, futureCount := u.input.ReferenceTime.Add(MaxClockOffset).UnixMilli(), 0
	for _, removed := range mark.Removed {
		if removed.ModifiedAt > latest {
			futureCount++
		}
	}
	coversOnlyNull := request.Selector.IsNull || u.configuration.Versioning == Unversioned
	switch {
	case mark.hasDeleted(version.ComputeSourceDigest()), version.IsNull && coversOnlyNull && mark.NullDeletedAt != 0:
	case !request.Conditions.isEmpty():
		return NewError(CodeInvalidBucketState,
			"the version is absent and may still arrive by an import or from another site, so its conditions cannot be evaluated")
	case isDated && version.ModifiedAt().UnixMilli() > latest && futureCount >= maxFutureRemovedCount:
		return NewError(CodeInvalidBucketState,
			"the version is absent and dated in the future, and the key already remembers deletion_count=%d of that kind", futureCount)
	}
	return nil
}

// noteAbsentDeletion lets request, whose version the key lacks, cover a version that only the other site, or the source of an
// import, has so far.
func (u *update) noteAbsentDeletion(request *DeleteCommand) {
	if !u.bucket.Import.IsOpen() || !request.Conditions.isEmpty() {
		return
	}
	mark := u.openImportMark()
	version, isDated := u.describeAbsentVersion(request)
	removed := describeRemoved(version, u.input.ReferenceTime.UnixMilli())
	removed.Cause, removed.WasAbsent = removedByClient, true
	if earlier := mark.findRemoved(removed.Digest); earlier != nil {
		removed.ModifiedAt, isDated = earlier.ModifiedAt, true
	}
	if isDated || version.IsNull {
		u.absentVersions = append(u.absentVersions, event.Version{ID: string(version.FormatID())})
	}
	if isDated && !slices.ContainsFunc(mark.Removed, func(earlier removedSource) bool {
		return earlier.Digest == removed.Digest && earlier.Cause == removedByClient
	}) {
		mark.addRemoved(removed)
	}
}
