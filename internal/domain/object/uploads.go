package object

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// CreateUpload opens a multipart upload.
func (s *Service) CreateUpload(input CreateUploadInput) (CreateUploadOutput, error) {
	h, err := s.openTarget(input.Target)
	if err = cmp.Or(err, input.Attributes.Validate()); err != nil {
		return CreateUploadOutput{}, err
	}
	algorithm := input.ChecksumAlgorithm
	upload := &machine.OpenUpload{
		ChecksumAlgorithm: algorithm, ChecksumType: cmp.Or(input.ChecksumType, algorithm.DefaultType()), Attributes: input.Attributes,
	}
	if err := checkChecksumType(algorithm, upload.ChecksumType); err != nil {
		return CreateUploadOutput{}, err
	}
	if _, upload.Attributes.Envelope, err = h.generateDataKey(h.bucket.Tenant, h.encryption); err != nil {
		return CreateUploadOutput{}, err
	}
	if err := h.createUpload(upload); err != nil {
		return CreateUploadOutput{}, err
	}
	info := upload.MakeInfo()
	return CreateUploadOutput{info, upload.Attributes.Envelope.Describe(), h.findAbort(input.Name, info.InitiatedAt)}, nil
}

// findAbort returns nil unless a lifecycle rule aborts an upload of the object name that has begun at initiatedAt.
func (h *objectRequest) findAbort(name string, initiatedAt time.Time) *lifecycle.Expiration {
	abort, applies := h.findLatestConfiguration().Lifecycle.FindAbort(name, initiatedAt, h.maps.Current().Settings.LifecycleDay)
	if !applies {
		return nil
	}
	return &abort
}

func checkChecksumType(algorithm checksum.Algorithm, checksumType checksum.Type) error {
	if !algorithm.SupportsType(checksumType) {
		return machine.NewError(CodeInvalidRequest, "checksum_type=%q cannot be used with checksum_algorithm=%q", checksumType, algorithm)
	}
	return nil
}

// createUpload sets the ID and Timestamp of upload.
func (h *objectRequest) createUpload(upload *machine.OpenUpload) error {
	upload.ID = makeUploadID(h.runtime)
	applied, err := h.commitCreateUpload(&mutation{key: h.key, command: machine.Command{CreateUpload: upload}, envelope: upload.Attributes.Envelope})
	upload.Timestamp = applied.Timestamp
	return err
}

// AbortUpload closes an upload.
func (s *Service) AbortUpload(target Target, uploadID string) error {
	h, id, err := s.openUploadTarget(target, uploadID)
	if err != nil {
		return err
	}
	return h.abortUpload(id)
}

func (h *objectRequest) abortUpload(id catalog.UploadID) error {
	_, err := h.commitWithPaging(&mutation{key: h.key, command: machine.Command{AbortUpload: &machine.UploadCommand{ID: id}}})
	return err
}

func (s *Service) openUploadTarget(target Target, uploadID string) (objectRequest, catalog.UploadID, error) {
	h, err := s.openTarget(target)
	id, idErr := machine.ParseUploadID(uploadID)
	return h, id, cmp.Or(err, idErr)
}

// readOpenUpload precedes the upload of every part. So if a record that was read after a part was
// seen lacks its upload, that upload is closed permanently.
func (s *Service) readOpenUpload(target Target, uploadID string) (objectRequest, *machine.OpenUpload, error) {
	h, id, err := s.openUploadTarget(target, uploadID)
	if err != nil {
		return h, nil, err
	}
	upload, err := h.readUpload(id)
	return h, upload, err
}

// readUploadForPart is readOpenUpload for a request that stores a part.
func (s *Service) readUploadForPart(target Target, uploadID string, onAnchoredPart func() error) (objectRequest, *machine.OpenUpload, error) {
	h, upload, err := s.readOpenUpload(target, uploadID)
	if authorizer, found := h.authorizer.(UploadAuthorizer); found && err == nil {
		err = authorizer.AuthorizePart(&upload.Attributes)
	}
	if err != nil || !upload.Attributes.HasAnchoredBlobs(h.bucket) {
		return h, upload, err
	}
	h.blobs.WaitForColdRing(h.key)
	if onAnchoredPart != nil {
		err = onAnchoredPart()
	}
	return h, upload, err
}

// readUpload returns CodeNoSuchUpload unless the upload is open.
func (h *objectRequest) readUpload(id catalog.UploadID) (*machine.OpenUpload, error) {
	value, err := h.readValue()
	if err != nil {
		return nil, err
	}
	upload, _, err := h.findUpload(&value, id)
	return upload, err
}

// UploadPart stores one part.
func (s *Service) UploadPart(input UploadPartInput) (PartInfo, error) {
	h, upload, err := s.readUploadForPart(input.Target, input.UploadID, input.OnAnchoredPart)
	if err != nil {
		return PartInfo{}, err
	}
	stored, err := h.putPart(upload, input.PartNumber, input.Payload)
	if err != nil {
		return PartInfo{}, err
	}
	return makeStoredPartInfo(upload, stored), nil
}

// UploadPartCopy stores a range of the source as one part.
func (s *Service) UploadPartCopy(input UploadPartCopyInput) (UploadPartCopyOutput, error) {
	h, upload, err := s.readUploadForPart(input.Target, input.UploadID, input.OnAnchoredPart)
	if err != nil {
		return UploadPartCopyOutput{}, err
	}
	source, reader, err := s.openCopySource(&input.Source, input.Range, &input.Target)
	if err != nil {
		return UploadPartCopyOutput{}, err
	}
	defer reader.releaseBuffer()
	stored, err := h.putPart(upload, input.PartNumber, reader.makePayload(checksum.None))
	if err != nil {
		return UploadPartCopyOutput{}, err
	}
	return UploadPartCopyOutput{makeStoredPartInfo(upload, stored), source.VersionID}, nil
}

func makeStoredPartInfo(upload *machine.OpenUpload, stored *machine.Part) PartInfo {
	info := stored.MakeInfo()
	info.Encryption = upload.Attributes.Envelope.Describe()
	return info
}

func checkPartNumber(partNumber int, code Code) error {
	if partNumber < 1 || partNumber > MaxPartNumber {
		return machine.NewError(code, "part_number=%d is outside [1, %d]", partNumber, MaxPartNumber)
	}
	return nil
}

// partReader returns CodeNoSuchUpload in place of io.EOF if the upload has closed during the transfer. The check
// precedes the commit, because a refused part must not become visible to a CompleteUpload.
type partReader struct {
	source        io.Reader
	objectRequest *objectRequest
	upload        catalog.UploadID
}

func (r *partReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if errors.Is(err, io.EOF) {
		_, uploadErr := r.objectRequest.readUpload(r.upload)
		return count, cmp.Or(uploadErr, err)
	}
	return count, err
}

// countPart adds the part of m, once, to the usage in the record of the key, which is the only record that the listing index receives.
// It precedes the commit of the part, so that no failure leaves a part uncounted.
func (h *objectRequest) countPart(m *mutation) error {
	stored := m.command.PutPart
	if stored == nil || stored.Blob.Size == 0 || m.isPartCounted {
		return nil
	}
	if err := h.precheckKeptPart(m); err != nil {
		return err
	}
	id, _ := m.key.Part()
	_, err := h.commitWithPaging(&mutation{key: h.key, command: machine.Command{CountPart: &machine.CountPartCommand{Upload: id, Size: stored.Blob.ContentSize()}}})
	m.isPartCounted = err == nil
	return err
}

// putPart accepts any checksum if the upload declared none.
func (h *objectRequest) putPart(upload *machine.OpenUpload, partNumber int, payload Payload) (*machine.Part, error) {
	if err := checkPartNumber(partNumber, CodeInvalidArgument); err != nil {
		return nil, err
	}
	payload.Checksum.Algorithm = cmp.Or(payload.Checksum.Algorithm, upload.ChecksumAlgorithm)
	if upload.ChecksumAlgorithm != checksum.None && payload.Checksum.Algorithm != upload.ChecksumAlgorithm {
		return nil, machine.NewError(CodeInvalidRequest, "the part has checksum_algorithm=%v, and the upload has %v", payload.Checksum.Algorithm,
			upload.ChecksumAlgorithm)
	}
	dataKey, err := h.openUploadKey(upload.Attributes.Envelope)
	if err != nil {
		return nil, err
	}
	stored := &machine.Part{Number: partNumber, Blob: blob.Ref{IsAnchored: upload.Attributes.HasAnchoredBlobs(h.bucket)}}
	if dataKey != nil {
		stored.Salt = encryption.GenerateSalt()
	}
	if err := h.checkAppendedPart(); err != nil {
		return nil, err
	}
	payload.Reader = &partReader{source: payload.Reader, objectRequest: h, upload: upload.ID}
	if upload.ChecksumAlgorithm == checksum.None {
		payload.Reader = newCRCReader(payload.Reader, stored)
	}
	key := catalog.MakePartKey(h.key, upload.ID, uint16(partNumber))
	m := &mutation{key: key, command: machine.Command{PutPart: stored, KeepsPart: h.isAppendOnly()}, blobRef: &stored.Blob, dataKey: dataKey}
	m.envelope = upload.Attributes.Envelope
	applied, err := h.commitPayload(m, &payload)
	if err != nil && m.isPartCounted {
		// The usage has grown, so the code must not be one that rules out an effect.
		return nil, machine.NewError(CodeServiceUnavailable, "commit part_number=%d: %v", partNumber, err)
	}
	stored.Timestamp = applied.Timestamp
	return stored, err
}

// ListParts returns one page of the parts of an open upload.
func (s *Service) ListParts(target Target, uploadID string, selection PartPage) (ListPartsOutput, error) {
	h, upload, err := s.readOpenUpload(target, uploadID)
	if err == nil {
		err = h.encryption.checkUploadKey(upload.Attributes.Envelope, upload.ChecksumAlgorithm)
	}
	if err != nil {
		return ListPartsOutput{}, err
	}
	output := ListPartsOutput{UploadInfo: upload.MakeInfo()}
	output.Abort = h.findAbort(target.Name, output.InitiatedAt)
	addPart := func(_ catalog.UploadID, stored *machine.Part) bool { return output.addPart(stored, selection) }
	if err := h.scanParts(upload.ID, upload.ID, selection.Marker, addPart); err != nil {
		return ListPartsOutput{}, err
	}
	// The records of the parts are cleared after the upload closes, so the scan counts only if it is still open.
	_, err = h.readUpload(upload.ID)
	return output, err
}

// addPart appends stored, or marks a full list as truncated and returns false.
func (l *PartList) addPart(stored *machine.Part, selection PartPage) bool {
	l.IsTruncated = len(l.Parts) >= min(selection.MaxParts, MaxPageSize)
	if !l.IsTruncated {
		l.Parts = append(l.Parts, stored.MakeInfo())
	}
	return !l.IsTruncated
}

// scanParts visits the parts from above number marker of the upload first through the upload last, in order, until
// visit returns false.
func (h *objectRequest) scanParts(first, last catalog.UploadID, marker int, visit func(catalog.UploadID, *machine.Part) bool) error {
	placement, err := h.maps.Current().Locate(h.key)
	if err != nil || marker >= MaxPartNumber {
		return convertError(err, CodeServiceUnavailable)
	}
	lower, upper := catalog.MakePartKey(h.key, first, uint16(max(marker, 0)+1)), catalog.MakePartKey(h.key, last, MaxPartNumber+1)
	return h.scanLiveRecords(placement.Partition, lower, upper, h.authorizer, func(entry register.Entry) (bool, error) {
		var stored machine.Part
		if err := machine.Decode(entry.Record.State.Value, &stored); err != nil {
			return false, err
		}
		id, _ := entry.Key.Part()
		return visit(id, &stored), nil
	})
}

// FormatMarker returns the marker of ListVersions that follows Versions[index], also once that version is deleted.
func (l *VersionList) FormatMarker(index int) VersionID {
	return cmp.Or(l.markers[index], l.Versions[index].VersionID)
}

// makeUploadID returns 7 bytes of Unix microseconds and 9 random bytes.
func makeUploadID(runtime sched.Runtime) (id catalog.UploadID) {
	binary.BigEndian.PutUint64(id[:], uint64(runtime.Now().UnixMicro())<<8|runtime.Uint64()&0xff)
	binary.BigEndian.PutUint64(id[8:], runtime.Uint64())
	return id
}
