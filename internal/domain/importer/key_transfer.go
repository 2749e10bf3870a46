package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object"
)

// maxAttemptCount bounds the attempts at one version within one attempt at its batch.
const maxAttemptCount = 6

var (
	errMissing   = errors.New("the bucket lacks the version")
	errDifferent = errors.New("the source has other properties")
)

// keyTransfer brings one key up to date with history, its versions at the source.
type keyTransfer struct {
	*worker
	name    string
	history []object.SourceVersion
	// key is nil until it has been read, and after each failure.
	key *object.KeyImport
	// attemptCount, unless it is 0, replaces maxAttemptCount.
	attemptCount int
}

// importKey stops at a version that a later run may succeed with, so that the order of the versions stays complete.
// It fails during an outage of either side.
func (w *worker) importKey(name string, history []object.SourceVersion) error {
	t := keyTransfer{worker: w, name: name, history: history}
	for index, version := range history {
		step := func() error { return t.importVersion(index) }
		err := t.retryStep(step)
		isVersionFailure := t.isVersionFailure(err)
		if isVersionFailure {
			// An outage may have ended just before that check.
			err = t.retryStep(step)
			isVersionFailure = t.isVersionFailure(err)
		}
		switch code := object.GetCode(err); {
		case err == nil:
		case code == object.CodeImportDeleted:
			w.addReport(Report{Counts: Counts{Deleted: 1}})
		case isVersionFailure:
			w.addFinding(kindFailed, name, version.ID, err)
			w.addReport(Report{Counts: Counts{KeyCount: 1, Failed: int64(len(history) - index - 1)}})
			return nil
		case isTransient(err) || code == object.CodeImportFenced:
			return err
		default:
			w.addFinding(classifyFailure(err), name, version.ID, err)
		}
	}
	if len(history) > 0 {
		w.addReport(Report{Counts: Counts{KeyCount: 1}})
	}
	err := t.retryStep(t.finishKey)
	if err != nil && !isTransient(err) && object.GetCode(err) != object.CodeImportFenced {
		// Each version of a key that no bucket can hold has failed above.
		return nil
	}
	return err
}

// isTransient reports whether another attempt may succeed.
func isTransient(err error) bool {
	switch code := object.GetCode(err); code {
	case "":
		return !slices.ContainsFunc([]error{ErrVanished, ErrUnreadable, errMissing, errDifferent}, func(final error) bool {
			return errors.Is(err, final)
		})
	case object.CodeImportStale, object.CodeBadDigest, object.CodeIncompleteBody, object.CodeNoSuchUpload, object.CodeNoSuchVersion:
		return true
	default:
		return code.HTTPStatus() >= 500
	}
}

func classifyFailure(err error) string {
	switch code := object.GetCode(err); {
	case code == object.CodeImportConflict || code == object.CodeAccessDenied:
		return kindConflicting
	case errors.Is(err, ErrVanished):
		return kindVanished
	case errors.Is(err, errMissing):
		return kindMissing
	case errors.Is(err, errDifferent):
		return kindDifferent
	}
	return kindFailed
}

// isVersionFailure reports whether err is a transient failure of the source, although the source answers.
func (t *keyTransfer) isVersionFailure(err error) bool {
	code := object.GetCode(err)
	if err == nil || !isTransient(err) || code != "" && code != object.CodeBadDigest && code != object.CodeIncompleteBody {
		return false
	}
	_, listErr := t.source.ListVersions(t.name, Marker{})
	return listErr == nil
}

func (t *keyTransfer) openKey() (err error) {
	if t.key == nil {
		// The default encryption may change during a run.
		bucket := t.environment.Maps.Current().FindBucket(t.bucket.ID)
		target := object.Target{Bucket: bucket.ID, Name: t.name, Authorizer: t.sender, Encryption: t.SelectEncryption(bucket)}
		t.key, err = t.Objects.OpenImport(target, t.bucket.Import.Run, t.SelectEncryption)
	}
	if err != nil {
		t.key = nil
	}
	return err
}

func (t *keyTransfer) retryStep(step func() error) error {
	for attempt := 1; ; attempt++ {
		err := t.checkActive()
		if err == nil {
			err = t.openKey()
		}
		if err == nil {
			err = step()
		}
		if err == nil || !isTransient(err) {
			return err
		}
		// The write may have taken effect.
		t.key = nil
		if attempt == cmp.Or(t.attemptCount, maxAttemptCount) {
			return err
		}
		retryBackoff.Sleep(t.environment.Runtime, attempt)
	}
}

func (t *keyTransfer) finishKey() error {
	if t.reportsExtraVersions() {
		t.noteExtraVersions(t.key.ListOtherVersions(t.history))
	}
	if !t.bucket.Import.IsDryRun {
		return t.key.FinishWrites()
	}
	return nil
}

func (t *keyTransfer) importVersion(index int) error {
	version := t.history[index]
	if stored := t.key.FindVersion(version); stored != nil {
		return t.compareVersion(version, stored)
	}
	err := t.copyVersion(index, t.bucket.Import.IsDryRun)
	if object.GetCode(err) == object.CodeImportDeleted && t.bucket.Import.IsReplica() || errors.Is(err, errMissing) && t.key.IsRestoredAtPrimary(version) {
		return t.classifyDeletedVersion(version, err)
	}
	if object.GetCode(err) == object.CodeImportDeleted && version.ID == object.NullVersion {
		return t.confirmNullDeletion(version, err)
	}
	return err
}

func (t *keyTransfer) planVersion(index int) (object.PendingVersion, error) {
	if version := t.history[index]; version.IsDeleteMarker && t.key.IsRestoredAtPrimary(version) {
		// The transfer of any other version is such a read.
		if _, err := t.source.ReadMetadata(t.name, version); !errors.Is(err, ErrDeleteMarker) {
			return object.PendingVersion{}, cmp.Or(err, errDifferent)
		}
	}
	if !t.key.NeedsSourceTags(t.history[index]) {
		return t.key.PlanVersion(t.history, index)
	}
	metadata, err := t.source.ReadMetadata(t.name, t.history[index])
	if err != nil {
		return object.PendingVersion{}, err
	}
	return t.key.PlanVersionWithMetadata(t.history, index, metadata)
}

func (t *keyTransfer) copyVersion(index int, isDryRun bool) error {
	version := t.history[index]
	pending, err := t.planVersion(index)
	if err != nil || isDryRun {
		return cmp.Or(err, errMissing)
	}
	if err := t.adjustAge(&pending, version); err != nil {
		return err
	}
	counts := Counts{Imported: 1}
	var contents *object.SourceContents
	if !version.IsDeleteMarker {
		var release func()
		if contents, release, err = t.source.OpenVersion(t.name, version); err != nil {
			return err
		}
		defer release()
		if contents.IsETagOpaque && contents.Checksum.Algorithm == checksum.None {
			counts.Unverified = 1
		}
		t.prepareContents(contents)
	}
	if err := t.key.PutVersion(pending, contents); err != nil {
		// The next read shows any upload that the attempt has left.
		t.key = nil
		return err
	}
	t.addReport(Report{Counts: counts})
	return nil
}

// prepareContents resolves the storage class, and makes each range count towards the progress.
func (t *keyTransfer) prepareContents(contents *object.SourceContents) {
	contents.Attributes.StorageClass = t.Objects.ResolveStorageClass(contents.Attributes.StorageClass.String())
	openRange := contents.OpenRange
	contents.OpenRange = func(offset, length int64) (io.ReadCloser, error) {
		if err := t.checkActive(); err != nil {
			return nil, err
		}
		body, err := openRange(offset, length)
		return &countingReader{body, t.worker}, err
	}
}

type countingReader struct {
	io.ReadCloser
	worker *worker
}

func (r *countingReader) Read(destination []byte) (int, error) {
	// The repetition of an abandoned transfer must not share the bandwidth with it.
	if err := r.worker.checkActive(); err != nil {
		return 0, err
	}
	byteCount, err := r.ReadCloser.Read(destination)
	r.worker.addReport(Report{Counts: Counts{ByteCount: int64(byteCount)}})
	return byteCount, err
}

// compareVersion also merges the tags and the lock of the source.
func (t *keyTransfer) compareVersion(version object.SourceVersion, stored *object.Info) error {
	if !object.MatchesListing(stored, version) {
		return fmt.Errorf("%w: size=%d etag=%s last_modified_ms=%d", errDifferent, version.Size, version.ETag, version.ModifiedAt)
	}
	counts := Counts{Unchanged: 1}
	if !version.IsDeleteMarker {
		isUpdated, err := t.mergeAttributes(version, stored)
		if err != nil {
			return err
		}
		switch isLost, err := t.key.CheckStoredBytes(version); {
		case err != nil:
			return err
		case isLost:
			return fmt.Errorf("%w: its bytes are lost here, so keep the copy at the source", errMissing)
		}
		if isUpdated {
			counts = Counts{Updated: 1}
		}
	}
	t.addReport(Report{Counts: counts})
	return nil
}

// mergeAttributes returns errDifferent if stored, which is no delete marker, remains different from the source.
func (t *keyTransfer) mergeAttributes(version object.SourceVersion, stored *object.Info) (isUpdated bool, _ error) {
	source, err := t.source.ReadMetadata(t.name, version)
	if err != nil {
		return false, err
	}
	comparison := t.key.CompareAttributes(version, source)
	expected, isDryRun := source.Attributes, t.bucket.Import.IsDryRun
	if comparison.NeedsUpdate && !isDryRun {
		isUpdated, err = true, t.key.UpdateVersion(version, source)
	}
	hasOtherChecksum := source.Checksum.Algorithm == stored.Checksum.Algorithm && !bytes.Equal(source.Checksum.Digest, stored.Checksum.Digest)
	switch {
	case err != nil:
	case comparison.TagConflict != nil:
		err = comparison.TagConflict
	// The copy of a version that a client has written here also stores the default headers of a response.
	case hasOtherChecksum || stored.Source != nil && !slices.Equal(stored.Headers, expected.Headers):
		err = fmt.Errorf("%w: checksum=%v headers=%v", errDifferent, source.Checksum, expected.Headers)
	case isDryRun && comparison.LacksChange:
		err = fmt.Errorf("%w: tags=%v lock=%+v", errDifferent, expected.Tags, expected.Lock)
	case comparison.KeepsLock:
		err = fmt.Errorf("%w: lock=%+v is weaker than the one here", errDifferent, expected.Lock)
	}
	return isUpdated, err
}
