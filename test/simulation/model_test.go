package simulation

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

type operationKind string

const (
	kindGet           operationKind = "get"
	kindListVersions  operationKind = "list_versions"
	kindPut           operationKind = "put"
	kindCopy          operationKind = "copy"
	kindDelete        operationKind = "delete"
	kindDeleteVersion operationKind = "delete_version"
	kindLegalHold     operationKind = "legal_hold"
	kindCreateUpload  operationKind = "create_upload"
	kindUploadPart    operationKind = "upload_part"
	kindComplete      operationKind = "complete"
	kindAbort         operationKind = "abort"
	// kindCopySource is the read of a copy.
	kindCopySource operationKind = "copy_source"
	// kindInternal is an expiry, purge or restore by a node.
	kindInternal operationKind = "internal"
	// kindFinishBucket is the commit of DeleteBucket or of the end of a purge.
	kindFinishBucket operationKind = "finish_bucket"
)

// modelVersion is a delete marker if its etag is "", and no version if its id is "".
type modelVersion struct {
	id          object.VersionID
	etag        string
	retainUntil int64
	isHeld      bool
}

func makeModelVersion(info *object.Info) modelVersion {
	if info == nil {
		return modelVersion{}
	}
	return modelVersion{
		normalizeVersionID(info.VersionID), info.ETag, info.Lock.Retention.RetainUntil, info.Lock.LegalHold == object.LegalHoldOn,
	}
}

func normalizeVersionID(id object.VersionID) object.VersionID {
	if id == "" {
		return object.NullVersion
	}
	return id
}

// operation is one request for one key, with its outcome.
type operation struct {
	kind       operationKind
	key        catalog.Key
	versionID  object.VersionID
	conditions object.WriteConditions
	uploadID   string
	isHeld     bool
	dataKey    *encryption.DataKey
	// revision is that of the catalog under which the request was first authorized.
	revision catalog.Revision
	// enforcedRevision is that of the controllers at calledAt.
	enforcedRevision catalog.Revision

	// calledAt, returnedAt and chosenAt are logical times, or 0.
	calledAt, returnedAt, chosenAt int64
	// clusterTime is that of the controllers at chosenAt.
	clusterTime int64
	code        object.Code
	// added is the version that a write created, and trashed the one that a node removed.
	added, trashed modelVersion
	// mayUndelete means that a restore of the key was requested with undeletes before this one took effect.
	isRestore, mayUndelete bool
	// found holds the versions that a read returned or a restore left, newest first.
	found []modelVersion
	// parts holds the part that an UploadPart sent, or those that a CompleteUpload named.
	parts []object.CompletedPart
	// sourceETags holds the ETags of the versions that have the bytes that a copy read. A kindCopy has them only within one key.
	sourceETags []string
	// evaluatedAt is the cluster time of the coordinator. lockTime is that time without the gaps since versionID was written.
	evaluatedAt, lockTime int64
	// latestReferenceTime is the latest time of the controllers' clocks under which a coordinator has evaluated a kindDeleteVersion.
	latestReferenceTime int64
}

func (o *operation) String() string {
	return fmt.Sprintf("[%d,%d] chosen_at=%d %s key=%v version_id=%q conditions=%v upload_id=%.8s is_held=%v: code=%q added=%v "+
		"trashed=%v found=%v",
		o.calledAt, o.returnedAt, o.chosenAt, o.kind, o.key, o.versionID, o.conditions, o.uploadID, o.isHeld, o.code, o.added, o.trashed, o.found)
}

func (o *operation) hasUnknownOutcome() bool {
	return o.returnedAt == 0 || o.code == object.CodeServiceUnavailable
}

// keyState is the sequential specification of one key. Its slices are never modified in place.
type keyState struct {
	// versions is ordered newest first.
	versions []modelVersion
	// written holds every version that was added, newest first, as it was when it last existed.
	written       []writtenVersion
	closedUploads []string
	isFinished    bool
}

// writtenVersion is one element of the history of a key.
type writtenVersion struct {
	modelVersion
	// isTrashed means that a node has removed the version, and isExpiryMarker that a node has added it.
	isTrashed, isExpiryMarker bool
	// isDeleted means that a client has deleted or replaced the version while it was in the trash.
	isDeleted bool
}

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(current, input, _ any) (bool, any) {
		state := current.(keyState)
		isValid := state.applyOperation(input.(*operation))
		return isValid, state
	},
	Equal: func(first, second any) bool {
		a, b := first.(keyState), second.(keyState)
		return a.isFinished == b.isFinished && slices.Equal(a.versions, b.versions) && slices.Equal(a.written, b.written) &&
			slices.Equal(a.closedUploads, b.closedUploads)
	},
}

// findVersion returns the current version for the id "", and the zero version if there is none.
func (s *keyState) findVersion(id object.VersionID) modelVersion {
	if index := slices.IndexFunc(s.versions, func(v modelVersion) bool { return id == "" || v.id == id }); index >= 0 {
		return s.versions[index]
	}
	return modelVersion{}
}

// removeVersion reports false if the version is locked at clusterTime.
func (s *keyState) removeVersion(id object.VersionID, clusterTime int64) bool {
	removed := s.findVersion(id)
	s.versions = slices.DeleteFunc(slices.Clone(s.versions), func(v modelVersion) bool { return v == removed })
	return !removed.isHeld && removed.retainUntil <= clusterTime
}

// deleteVersion is removeVersion that also applies to the trash, if o comes from a client.
func (s *keyState) deleteVersion(id object.VersionID, o *operation) bool {
	s.written = slices.Clone(s.written)
	for index, w := range s.written {
		s.written[index].isDeleted = w.isDeleted || w.isTrashed && w.id == id && o.kind != kindInternal
	}
	return s.removeVersion(id, o.clusterTime)
}

func (s *keyState) addVersion(o *operation) bool {
	isValid := s.deleteVersion(o.added.id, o)
	s.versions = slices.Insert(s.versions, 0, o.added)
	s.written = slices.Insert(slices.Clone(s.written), 0, writtenVersion{modelVersion: o.added, isExpiryMarker: o.kind == kindInternal})
	return isValid && !s.isFinished
}

func (s *keyState) closeUpload(id string) {
	if index, found := slices.BinarySearch(s.closedUploads, id); id != "" && !found {
		s.closedUploads = slices.Insert(slices.Clone(s.closedUploads), index, id)
	}
}

// findRefusal returns the error that S3 specifies for a write, or "".
func (s *keyState) findRefusal(o *operation) object.Code {
	switch etag := s.findVersion("").etag; {
	case slices.Contains(s.closedUploads, o.uploadID):
		return object.CodeNoSuchUpload
	case o.conditions.IfMatch != "" && etag == "":
		return object.CodeNoSuchKey
	case o.conditions.IfMatch != "" && etag != o.conditions.IfMatch, o.conditions.IfNoneMatch != "" && etag != "":
		return object.CodePreconditionFailed
	}
	return ""
}

// findReadError returns the error that S3 specifies for a request for one version, or "".
func (s *keyState) findReadError(id object.VersionID) object.Code {
	switch selected := s.findVersion(id); {
	case selected.etag != "":
		return ""
	case id == "":
		return object.CodeNoSuchKey
	case selected.id == "":
		return object.CodeNoSuchVersion
	}
	return object.CodeMethodNotAllowed
}

// applyOperation reports whether the outcome of o is possible in s. An operation with an unknown
// outcome is in a history only if it took effect.
func (s *keyState) applyOperation(o *operation) bool {
	code := o.code
	if o.hasUnknownOutcome() {
		code = ""
		if s.isFinished {
			return true
		}
	}
	switch o.kind {
	case kindGet:
		return code == s.findReadError(o.versionID) && (code != "" || o.found[0] == s.findVersion(o.versionID))
	case kindCopySource:
		return code == s.findReadError("") && (code != "" || slices.Contains(o.sourceETags, s.findVersion("").etag))
	case kindCopy:
		return (o.sourceETags == nil || slices.Contains(o.sourceETags, s.findVersion("").etag)) && s.applyWrite(o, code)
	case kindListVersions:
		return slices.Equal(o.found, s.versions)
	case kindDelete:
		if o.added.id == "" {
			return s.deleteVersion(object.NullVersion, o) && len(s.versions) == 0
		}
		return s.addVersion(o)
	case kindDeleteVersion:
		selected := s.findVersion(o.versionID)
		if code != "" {
			return code == object.CodeAccessDenied && (selected.isHeld || selected.retainUntil != 0 && selected.retainUntil > o.lockTime)
		}
		return selected.retainUntil <= o.latestReferenceTime && s.deleteVersion(o.versionID, o)
	case kindLegalHold:
		return code == s.findReadError(o.versionID) && (code != "" || s.setLegalHold(o))
	case kindInternal:
		if o.isRestore {
			return s.restoreVersions(o.found, o.mayUndelete)
		}
		s.closeUpload(o.uploadID)
		isValid := o.trashed.id == "" || s.findVersion(o.trashed.id) == o.trashed && s.trashVersion(o)
		return isValid && (o.added.id == "" || s.addVersion(o))
	case kindFinishBucket:
		s.isFinished = true
		return len(s.versions) == 0
	default:
		return s.applyWrite(o, code)
	}
}

// findWrittenIndex returns the index in s.written of a version that exists.
func (s *keyState) findWrittenIndex(v modelVersion) int {
	return slices.IndexFunc(s.written, func(w writtenVersion) bool { return w.id == v.id && w.etag == v.etag && !w.isTrashed })
}

func (s *keyState) trashVersion(o *operation) bool {
	index := s.findWrittenIndex(o.trashed)
	s.written = slices.Clone(s.written)
	s.written[index].modelVersion, s.written[index].isTrashed = o.trashed, true
	return s.removeVersion(o.trashed.id, o.clusterTime)
}

// restoreVersions requires that next is in the order of writing, has at most one null version, adds only unchanged
// versions that a node has removed, and lacks only delete markers that a node has added. Unless mayUndelete, it adds
// no version that a client has deleted since.
func (s *keyState) restoreVersions(next []modelVersion, mayUndelete bool) bool {
	written, remaining, nullCount := slices.Clone(s.written), next, 0
	for index, w := range s.written {
		live := s.findVersion(w.id)
		exists := live.id != "" && s.findWrittenIndex(live) == index
		mayReturn := w.isTrashed && (mayUndelete || !w.isDeleted)
		switch {
		case len(remaining) > 0 && (exists && remaining[0] == live || mayReturn && remaining[0] == w.modelVersion):
			written[index].isTrashed, written[index].isDeleted, remaining = false, false, remaining[1:]
			if w.id == object.NullVersion {
				nullCount++
			}
		case exists && !w.isExpiryMarker:
			return false
		case !w.isTrashed:
			written[index] = writtenVersion{}
		}
	}
	s.versions, s.written = next, written
	return len(remaining) == 0 && nullCount <= 1 && !s.isFinished
}

func (s *keyState) setLegalHold(o *operation) bool {
	index := slices.Index(s.versions, s.findVersion(o.versionID))
	s.versions = slices.Clone(s.versions)
	s.versions[index].isHeld = o.isHeld
	return true
}

func (s *keyState) applyWrite(o *operation, code object.Code) bool {
	if o.kind == kindComplete && code == "" && o.chosenAt == 0 {
		// A repeated CompleteUpload returns the version of the first.
		return slices.Contains(s.closedUploads, o.uploadID) && s.findVersion(o.added.id).etag == o.added.etag
	}
	if refusal := s.findRefusal(o); code != "" || refusal != "" || o.kind == kindCreateUpload {
		return code == refusal
	}
	if o.kind != kindUploadPart {
		s.closeUpload(o.uploadID)
	}
	return o.added.id == "" || s.addVersion(o)
}
