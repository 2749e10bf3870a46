package object

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// transitionPartConcurrency is the number of parts of one version that a transition copies at a time.
const transitionPartConcurrency = 2

// Transition is the change of one version to a colder storage class. Its Removal is that of the version's replicas.
// CopyTransition only adds data, and CommitTransition checks every condition again.
type Transition struct {
	Removal
	Class  lifecycle.StorageClass
	source machine.Descriptor
	// needsCopy is false if the bytes are already erasure-coded, or if there are none.
	needsCopy bool
	// origin is shared by all new blobs, so the one fence that the commit checks covers them.
	origin blob.Origin
	// parts holds those of source. The copied ones are anchored.
	parts []machine.Part
	// mayHaveCommitted means that a commit has succeeded, or has had an unknown outcome.
	mayHaveCommitted bool
}

// CopySize returns the number of bytes that t copies.
func (t *Transition) CopySize() int64 {
	if !t.needsCopy {
		return 0
	}
	return t.Size
}

// ListCopies returns the anchored blobs that t has stored so far.
func (t *Transition) ListCopies() []blob.Ref {
	return slices.DeleteFunc(listPartBlobs(t.parts), func(ref blob.Ref) bool { return !ref.IsAnchored })
}

// CheckSpace is blob.SpaceSurvey.CheckFragmentSpace for the cold partition of t.
func (t *Transition) CheckSpace(survey *blob.SpaceSurvey, byteCount int64) error {
	return survey.CheckFragmentSpace(catalog.MakeAnchorKey(t.Key, blob.ID{}), byteCount)
}

// maxAbandonedCopyCount leaves most of the history of a key to the writes of clients.
const maxAbandonedCopyCount = 64

// AbandonTransition frees the copies of t like the blobs of failed writes, and t must not commit afterwards. It returns false, and does
// nothing, if a commit may have taken effect or the copies are too many. Only a blob fence can then exclude them.
func (s *Service) AbandonTransition(t *Transition) bool {
	copies := t.ListCopies()
	if t.mayHaveCommitted || len(copies) > maxAbandonedCopyCount {
		return false
	}
	for _, ref := range copies {
		s.records.Abandon(register.Write{Key: t.Key, ID: ref.ID, Origin: t.origin})
	}
	return true
}

// PlanTransitions returns the transitions that are due for record, the chosen record of key. It changes nothing.
func (s *Service) PlanTransitions(key catalog.Key, record *register.Record) (due []*Transition, err error) {
	clock := s.readClock()
	if !record.IsLive() || key.Kind() != catalog.KindObject || !SupportsColdClasses(clock.Map) {
		return nil, nil
	}
	h, err := s.openKey(key)
	if err != nil || h.bucket.State != catalog.BucketActive || !h.configuration.Lifecycle.HasTransitions() {
		return nil, err
	}
	var value machine.Value
	if err := value.DecodeRecord(record); err != nil {
		return nil, err
	}
	for index := range value.Versions {
		version := &value.Versions[index]
		due = h.appendTransition(due, clock, &value, version, value.CountNewerVersions(version.Timestamp))
	}
	for _, ref := range value.Pages {
		versions, pageErr := h.readPage(ref)
		err = cmp.Or(err, pageErr)
		newerCount := value.CountNewerVersions(ref.Newest)
		for index := range versions {
			due = h.appendTransition(due, clock, &value, &versions[index], newerCount+index)
		}
	}
	return due, err
}

// appendTransition omits a version that an expiry is about to remove, as S3 does.
func (h *objectRequest) appendTransition(
	due []*Transition, clock machine.Clock, value *machine.Value, version *machine.Descriptor, newerCount int,
) []*Transition {
	rules := h.configuration.Lifecycle
	class, ruleID := clock.FindDueClass(rules, h.key.Name(), version, newerCount)
	if class <= version.Attributes.StorageClass {
		return due
	}
	if clock.CheckExpiry(rules, h.key.Name(), value, version, newerCount).IsDue && clock.CheckLock(version, false) == nil &&
		clock.FindExpiryStage(h.configuration, value, version, newerCount) != StageAddMarker {
		return due
	}
	id := machine.FormatVersionID(version.Timestamp, version.Nonce)
	return append(due, &Transition{
		Removal: Removal{Kind: TransitionVersion, Key: h.key, VersionID: id, RuleID: ruleID, Size: version.Size}, Class: class, source: *version,
		needsCopy: version.Size > 0 && GetContentPolicy(h.bucket, version.Attributes.StorageClass) == ring.Hot,
	})
}

// IsTransitionDue reads the latest record, and reports whether it would still plan t.
func (s *Service) IsTransitionDue(t *Transition) (bool, error) {
	read, err := s.records.Read(t.Key, register.ReadOptions{})
	if err != nil {
		return false, err
	}
	due, err := s.PlanTransitions(t.Key, read.Record)
	if slices.ContainsFunc(due, func(other *Transition) bool {
		return other.VersionID == t.VersionID && other.source.Blob.ID == t.source.Blob.ID && other.Class >= t.Class &&
			other.source.Attributes.StorageClass < t.Class
	}) {
		return true, nil
	}
	return false, err
}

// CopyTransition stores the bytes of t as anchored blobs. It copies ciphertext as it is, and so needs no key. After an error,
// another call copies the remaining parts.
func (s *Service) CopyTransition(t *Transition, throttle blob.Throttle) error {
	h, err := s.openKey(t.Key)
	if err != nil || !t.needsCopy {
		return err
	}
	if t.parts == nil {
		write, err := h.beginWrite(h.key, blob.Streamed)
		if err != nil {
			return err
		}
		parts, err := h.readVersionParts(&t.source)
		if err != nil {
			return err
		}
		t.origin, t.parts = write.Origin, slices.Clone(parts)
	}
	var hasFailed atomic.Bool
	var remainingBytes atomic.Int64
	for _, part := range t.parts {
		if !part.Blob.IsAnchored {
			remainingBytes.Add(int64(part.Blob.Size))
		}
	}
	return sched.TryEach(h.runtime, len(t.parts), transitionPartConcurrency, func(index int) error {
		ref := &t.parts[index].Blob
		if ref.IsAnchored || ref.Size == 0 || hasFailed.Load() {
			return nil
		}
		// Clients and the transitions of other nodes take space during a long copy.
		err := t.CheckSpace(h.blobs.NewSpaceSurvey(), remainingBytes.Add(-int64(ref.Size))+int64(ref.Size))
		var copied *blob.Upload
		if err == nil {
			copied, err = h.copyToAnchor(t, *ref, throttle)
		}
		if err != nil {
			hasFailed.Store(true)
			return err
		}
		*ref = copied.Ref
		return nil
	})
}

func (h *objectRequest) copyToAnchor(t *Transition, source blob.Ref, throttle blob.Throttle) (*blob.Upload, error) {
	blobs, reader := h.blobs.NewBackgroundClient(), new(sectionReader)
	reader.section = section{blobs: blobs, owner: h.key, refs: []blob.Ref{source}, length: int64(source.Size), throttle: throttle}
	defer reader.releaseBuffer()
	anchor := Anchor{Origin: t.origin, IsTransition: true, CompletedUpload: t.source.Upload}
	id := h.generateBlobID()
	copied, err := h.uploadAnchored(id, anchor, makeBlobCopier(blobs, source, reader, throttle))
	if _, mayHaveAnchor := errors.AsType[anchorError](err); mayHaveAnchor {
		h.records.Abandon(register.Write{Key: h.key, ID: id, Origin: t.origin})
	}
	return copied, err
}

// makeBlobCopier returns a function that stores contents, the stored bytes of source, in the format of source.
func makeBlobCopier(blobs *blob.Client, source blob.Ref, contents io.Reader, throttle blob.Throttle) uploadFunc {
	upload := blobs.UploadStream
	if source.Format == blob.FormatEncrypted {
		upload = blobs.UploadCiphertext
	}
	return func(write register.Write) (*blob.Upload, error) {
		return upload(write.Key, write.ID, write.Origin, contents, source.Size, throttle)
	}
}

// ErrTransitionFenced means that the copies of a Transition may have been released, so it can never commit.
var ErrTransitionFenced = machine.NewError(CodePreconditionFailed, "the copy started below the blob fence of its key")

// CommitTransition follows a successful CopyTransition. One update checks the permit, the fence, the rules and the exact version,
// and then replaces the class and the blob. That makes the replicas garbage. Only package removal calls it, with evidence of the copies.
func (s *Service) CommitTransition(t *Transition, permit Permit) error {
	h, err := s.openKey(t.Key)
	if err != nil {
		return err
	}
	value, err := h.readValue()
	if err != nil {
		return err
	}
	paged, raw, err := h.findPagedVersion(&value, t.source.MakeSelector())
	if err != nil {
		return err
	}
	write, err := h.beginWrite(h.key, blob.Buffered)
	if err != nil {
		return err
	}
	request := &machine.TransitionCommand{Class: t.Class, Source: t.source.Blob.ID, Blob: t.source.Blob}
	remove := &machine.RemoveCommand{Kind: TransitionVersion, Selector: t.source.MakeSelector(), Permit: permit, Size: t.Size, Transition: request}
	m := &mutation{key: h.key, command: machine.Command{Remove: remove, Page: paged}, blobRef: new(blob.Ref), referenced: t.ListCopies()}
	if t.needsCopy {
		write.Origin = t.origin
	}
	upload, err := h.storeTransitionMetadata(t, write, m, raw)
	if err != nil {
		h.abandonUpload(write, err)
		return convertError(err, CodeSlowDown)
	}
	encoded, err := h.sendCommand(write, m, upload)
	t.mayHaveCommitted = t.mayHaveCommitted || !hasNoEffect(encoded, err)
	if errors.Is(err, register.ErrBlobFenced) {
		return ErrTransitionFenced
	}
	_, err = decodeResult(encoded, err)
	return err
}

// storeTransitionMetadata completes the command of m. It returns the new blob that the record itself will name, with the origin
// of write, or nil if there is none. raw is the page of the version, if it lies in one.
func (h *objectRequest) storeTransitionMetadata(
	t *Transition, write register.Write, m *mutation, raw []machine.Descriptor,
) (upload *blob.Upload, err error) {
	request, paged := m.command.Remove.Transition, m.command.Page
	isPaged := paged != nil && paged.Version != nil
	switch {
	case !t.needsCopy:
	case t.source.PartCount == 0:
		upload, m.referenced = &blob.Upload{Ref: t.parts[0].Blob, Origin: write.Origin}, nil
	case isPaged:
		upload, err = h.blobs.StoreBytes(h.key, h.generateBlobID(), write.Origin, machine.Encode(&machine.Manifest{Parts: t.parts}))
	default:
		upload, err = h.blobs.StoreBytes(h.key, write.ID, write.Origin, machine.Encode(&machine.Manifest{Parts: t.parts}))
	}
	if upload != nil {
		request.Blob = upload.Ref
	}
	if err != nil || !isPaged {
		return upload, err
	}
	if upload != nil {
		m.referenced = append(m.referenced, upload.Ref)
	}
	edited := slices.Clone(raw)
	request.ApplyTo(&edited[paged.Index])
	upload, err = h.blobs.StoreBytes(h.key, write.ID, write.Origin, machine.Encode(&machine.Page{Versions: edited}))
	if err == nil {
		paged.Replacement = upload.Ref
	}
	return upload, err
}

// relocation finds the blobs of a section again after a transition has replaced them.
type relocation struct {
	service *Service
	// version selects the exact version, and firstPart is the index of the section's first blob among its parts.
	version   machine.Selector
	firstPart int
}

// followTransition reports whether it has replaced the blobs of s with anchored ones, which hold the same stored bytes.
// The removal of the replicas may overtake a slow read.
func (s *section) followTransition() bool {
	if s.relocation.service == nil {
		return false
	}
	h, err := s.relocation.service.openKey(s.owner)
	if err != nil {
		return false
	}
	version, _, err := h.findVersion(machine.FormatVersionID(s.relocation.version.Timestamp, s.relocation.version.Nonce), false)
	if err != nil || !version.Attributes.HasAnchoredBlobs(h.bucket) {
		return false
	}
	parts, err := h.readVersionParts(version)
	if err != nil {
		return false
	}
	for index := range s.refs {
		s.refs[index] = parts[s.relocation.firstPart+index].Blob
	}
	s.relocation.service = nil
	return true
}
