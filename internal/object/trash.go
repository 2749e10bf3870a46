package object

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/register"
)

// TrashedVersion is a version or delete marker that expiry or purge removed. Its VersionID is never
// NullVersion.
type TrashedVersion struct {
	Info
	// TrashedAt is a cluster time.
	TrashedAt time.Time
	// TrashedBy is ExpireVersion or PurgeVersion.
	TrashedBy RemovalKind
}

// RestoreInput is the input of Restore.
type RestoreInput struct {
	Key catalog.Key
	// VersionID is that of a TrashedVersion.
	VersionID VersionID
	// SupersedesNewer permits the restore although a client wrote the current version after the
	// trashed one. Without it, that is CodePreconditionFailed.
	SupersedesNewer bool
}

// ListTrash returns the trash of record, the chosen record of the object key or nil, in the order in
// which clients wrote it. Restoring in that order rebuilds the history of the key.
func (s *Service) ListTrash(key catalog.Key, record *register.Record) ([]TrashedVersion, error) {
	h, err := s.openKey(key)
	var value objectValue
	if err = cmp.Or(err, value.decodeRecord(record)); err != nil {
		return nil, err
	}
	versions := value.Trash
	for _, ref := range value.TrashPages {
		paged, err := h.readPage(ref)
		if err != nil {
			return nil, err
		}
		versions = append(versions, paged...)
	}
	slices.SortFunc(versions, compareClientTimestamps)
	trash := make([]TrashedVersion, len(versions))
	for index := range versions {
		version := &versions[index]
		trash[index] = TrashedVersion{version.makeInfo(), time.UnixMilli(version.TrashedAt), version.TrashedBy}
		trash[index].VersionID, trash[index].IsLatest = formatVersionID(version.Timestamp, version.Nonce), false
	}
	return trash, nil
}

// Restore writes a copy of a trashed version as the current version of an active bucket, and takes
// the original out of the trash. The copy has the same bytes, ETag, checksum, parts, headers and
// tags, and a new version ID and LastModified. Only a node may call it.
func (s *Service) Restore(input RestoreInput) (PutOutput, error) {
	h, err := s.openKey(input.Key)
	selected, idErr := parseExactVersionID(input.VersionID)
	if err = cmp.Or(err, idErr); err != nil {
		return PutOutput{}, err
	}
	value, err := h.readValueWithTrashed(selected)
	if err != nil {
		return PutOutput{}, err
	}
	put := &putCommand{Restore: &restoreCommand{selected, input.SupersedesNewer}}
	index, err := value.checkRestore(put.Restore)
	if err != nil {
		return PutOutput{}, err
	}
	trashed := &value.Trash[index]
	parts, err := h.readVersionParts(trashed)
	if err != nil {
		return PutOutput{}, err
	}
	// A trashed version has no active lock, and an expired retention is invalid on a new version.
	attributes := Attributes{Headers: trashed.Attributes.Headers, Tags: trashed.Attributes.Tags}
	if trashed.PartCount > 0 {
		upload := &openUpload{ChecksumAlgorithm: trashed.Checksum.Algorithm, ChecksumType: trashed.Checksum.Type(), Attributes: attributes}
		return h.restoreMultipartVersion(put, upload, parts)
	}
	put.Version = descriptor{IsDeleteMarker: trashed.IsDeleteMarker, Attributes: attributes}
	payload, reader := h.openStoredPart(&parts[0])
	defer reader.releaseBuffer()
	return h.putVersion(put, &payload)
}

// openStoredPart returns a Payload that is verified against the MD5 from the original upload.
func (h *handle) openStoredPart(stored *part) (Payload, *sectionReader) {
	reader := &sectionReader{section: h.selectBytes([]part{*stored}, 0, int64(stored.Blob.Size))}
	payload := reader.makePayload(stored.Checksum.Algorithm)
	if stored.Blob.Size > 0 {
		payload.MD5 = stored.MD5[:]
	}
	return payload, reader
}

func (h *handle) restoreMultipartVersion(put *putCommand, upload *openUpload, parts []part) (PutOutput, error) {
	if err := h.createUpload(upload); err != nil {
		return PutOutput{}, err
	}
	output, err := h.copyAndCompleteParts(put, upload, parts)
	if err != nil {
		if abortErr := h.abortUpload(upload.ID); abortErr != nil {
			slog.Warn("the upload of a failed restore may remain open", "key", h.key, "upload_id", FormatUploadID(upload.ID), "error", abortErr)
		}
	}
	return output, err
}

func (h *handle) copyAndCompleteParts(put *putCommand, upload *openUpload, parts []part) (output PutOutput, err error) {
	copies := make([]part, len(parts))
	for index := range parts {
		payload, reader := h.openStoredPart(&parts[index])
		stored, err := h.putPart(upload, parts[index].Number, payload)
		reader.releaseBuffer()
		if err != nil {
			return output, err
		}
		copies[index] = *stored
	}
	if put.Version, err = makeMultipartVersion(upload.ID, copies, upload.ChecksumAlgorithm, upload.ChecksumType); err != nil {
		return output, err
	}
	return h.commitManifest(put, upload, copies)
}

// readValueWithTrashed is readValue that first moves the selected version into the record, if it is
// in a trash page.
func (h *handle) readValueWithTrashed(selected selector) (objectValue, error) {
	for range maxAttemptCount {
		value, err := h.readValue()
		if err != nil || findVersionIndex(value.Trash, selected) >= 0 {
			return value, err
		}
		if found, err := h.promoteTrashed(&value, selected); err != nil || !found {
			return value, err
		}
	}
	return objectValue{}, newError(CodeSlowDown, "the trash pages of key=%v changed during each of %d attempts", h.key, maxAttemptCount)
}

// promoteTrashed exchanges the trash in the record for the selected version and the next newer ones,
// which a restore of the whole key needs next.
func (h *handle) promoteTrashed(value *objectValue, selected selector) (found bool, err error) {
	for _, ref := range value.TrashPages {
		versions, err := h.readPage(ref)
		if err != nil {
			return false, err
		}
		if findVersionIndex(versions, selected) < 0 {
			continue
		}
		versions = slices.SortedFunc(slices.Values(versions), compareClientTimestamps)
		start := findVersionIndex(versions, selected)
		end := start + countPromotedVersions(versions[start:])
		request := &repageCommand{Replaced: []blob.ID{ref.Blob.ID}, Spilled: value.Trash, Promoted: versions[start:end]}
		return true, h.commitRepage(command{RepageTrash: request}, request, slices.Concat(value.Trash, versions[:start], versions[end:]))
	}
	return false, nil
}

func compareClientTimestamps(a, b descriptor) int {
	return cmp.Compare(a.getClientTimestamp(), b.getClientTimestamp())
}

// spillTrash moves a full trash from the record to the last trash page.
func (h *handle) spillTrash() error {
	value, err := h.readValue()
	if err != nil || !value.isTrashFull() {
		return err
	}
	request, contents := &repageCommand{Spilled: value.Trash}, value.Trash
	if len(value.TrashPages) > 0 {
		if contents, err = h.mergePage(request, value.TrashPages[len(value.TrashPages)-1]); err != nil {
			return err
		}
	}
	return h.commitRepage(command{RepageTrash: request}, request, contents)
}
