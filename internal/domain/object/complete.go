package object

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"slices"
	"strings"

	"ringstore/internal/base/checksum"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// partReadConcurrency is the number of batches of part records that CompleteUpload reads at a time.
const partReadConcurrency = 5

// CompleteUpload closes an upload and adds its version. A repetition with the same parts succeeds
// while that version is in the record, and adds no other.
func (s *Service) CompleteUpload(input CompleteUploadInput) (PutOutput, error) {
	h, id, err := s.openUploadTarget(input.Target, input.UploadID)
	if err != nil {
		return PutOutput{}, err
	}
	value, err := h.readValue()
	if err != nil {
		return PutOutput{}, err
	}
	upload, _, err := h.findUpload(&value, id)
	if err == nil {
		output, completeErr := h.completeOpenUpload(upload, &input)
		if code := GetCode(completeErr); code != CodeNoSuchUpload && code != CodeInvalidPart {
			return output, completeErr
		}
		// A concurrent request may have closed the upload, after which its part records are cleared.
		if value, err = h.readValue(); err == nil {
			_, _, err = h.findUpload(&value, id)
		}
		err = cmp.Or(err, completeErr)
	}
	if GetCode(err) != CodeNoSuchUpload {
		return PutOutput{}, err
	}
	version, parts, err := h.findCompletedVersion(&value, id, input.Parts)
	if authorizer, found := h.authorizer.(UploadAuthorizer); found && err == nil {
		err = authorizer.AuthorizePart(&version.Attributes)
	}
	if err == nil {
		// The version does not record whether its upload had declared the checksum.
		err = h.encryption.checkUploadKey(version.Attributes.Envelope, checksum.None)
	}
	if err == nil {
		err = h.waitUntilListed(id)
	}
	if err == nil {
		// The first completion may have failed because the version had lost copies.
		err = convertError(h.restoreWriteRule(append(listPartBlobs(parts), version.Blob)...), CodeServiceUnavailable)
	}
	if err != nil {
		return PutOutput{}, err
	}
	if version.IsNull {
		return h.makePutOutput(version, ""), nil
	}
	return h.makePutOutput(version, version.FormatID()), nil
}

// waitUntilListed precedes the answer to a repeated completion, because the first may still wait for the listing index.
// The coordinator refuses a command for the closed upload, and answers once the index has the current record.
func (h *objectRequest) waitUntilListed(closed catalog.UploadID) error {
	_, err := h.commitWithPaging(&mutation{key: h.key, command: machine.Command{CountPart: &machine.CountPartCommand{Upload: closed}}})
	if GetCode(err) == CodeNoSuchUpload {
		return nil
	}
	return err
}

func (h *objectRequest) findCompletedVersion(value *machine.Value, id catalog.UploadID, requested []CompletedPart) (*machine.Descriptor, []machine.Part, error) {
	parts := make([]machine.Part, len(requested))
	for index := range requested {
		parts[index].MD5 = parsePartETag(requested[index].ETag)
	}
	digest := combineMD5(parts)
	for index := range value.Versions {
		if version := &value.Versions[index]; version.Upload != nil && *version.Upload == id && version.MD5 == digest {
			stored, err := h.readVersionParts(version)
			if err != nil {
				return nil, nil, err
			}
			if !slices.EqualFunc(stored, requested, func(a machine.Part, b CompletedPart) bool { return a.Number == b.Number }) {
				break
			}
			return version, stored, nil
		}
	}
	return nil, nil, machine.NewNoSuchUploadError(id)
}

// parsePartETag returns the zero digest, which matches no part, for a malformed etag.
func parsePartETag(etag string) (digest [md5.Size]byte) {
	if decoded, err := hex.DecodeString(strings.Trim(etag, `"`)); err == nil && len(decoded) == md5.Size {
		digest = [md5.Size]byte(decoded)
	}
	return digest
}

func combineMD5(parts []machine.Part) (digest [md5.Size]byte) {
	hasher := md5.New()
	for index := range parts {
		hasher.Write(parts[index].MD5[:])
	}
	hasher.Sum(digest[:0])
	return digest
}

func (h *objectRequest) completeOpenUpload(upload *machine.OpenUpload, input *CompleteUploadInput) (PutOutput, error) {
	if err := checkPartOrder(input.Parts); err != nil {
		return PutOutput{}, err
	}
	if authorizer, found := h.authorizer.(UploadAuthorizer); found {
		if err := authorizer.AuthorizeUpload(&upload.Attributes); err != nil {
			return PutOutput{}, err
		}
	}
	if err := h.encryption.checkUploadKey(upload.Attributes.Envelope, upload.ChecksumAlgorithm); err != nil {
		return PutOutput{}, err
	}
	finishWork := h.startWork()
	parts, err := h.readRequestedParts(upload.ID, input.Parts)
	finishWork(register.ComputeMaxCheckDuration(listPartBlobs(parts)))
	if err != nil {
		return PutOutput{}, err
	}
	for index := range len(parts) - 1 {
		if size := uint64(parts[index].Blob.ContentSize()); size < h.minPartSize {
			return PutOutput{}, machine.NewError(CodeEntityTooSmall, "part_number=%d has size=%d, and the minimum is %d bytes",
				parts[index].Number, size, h.minPartSize)
		}
	}
	// An upload that declared no checksum gets the one that this request states, or else the default.
	algorithm := cmp.Or(upload.ChecksumAlgorithm, input.Checksum.Algorithm)
	checksumType := cmp.Or(upload.ChecksumType, input.ChecksumType, input.Checksum.Type())
	lacksDefault := func(stored machine.Part) bool { return stored.FindDigest(DefaultChecksumAlgorithm) == nil }
	if algorithm == checksum.None && checksumType != checksum.Composite && !slices.ContainsFunc(parts, lacksDefault) {
		algorithm, checksumType = DefaultChecksumAlgorithm, checksum.FullObject
	}
	version, err := makeMultipartVersion(upload.ID, parts, algorithm, checksumType)
	if err != nil {
		return PutOutput{}, err
	}
	if err := input.checkExpectations(&version); err != nil {
		return PutOutput{}, err
	}
	return h.commitManifest(&machine.PutCommand{Version: version, Conditions: input.Conditions}, upload, parts)
}

func checkPartOrder(requested []CompletedPart) error {
	if len(requested) == 0 {
		return machine.NewError(CodeMalformedXML, "the request names no part")
	}
	for index := range requested {
		if err := checkPartNumber(requested[index].Number, CodeInvalidPart); err != nil {
			return err
		}
		if index > 0 && requested[index].Number <= requested[index-1].Number {
			return machine.NewError(CodeInvalidPartOrder, "part_number=%d follows part_number=%d", requested[index].Number, requested[index-1].Number)
		}
	}
	return nil
}

// readRequestedParts returns the stored part that matches each element of requested.
func (h *objectRequest) readRequestedParts(id catalog.UploadID, requested []CompletedPart) ([]machine.Part, error) {
	parts := make([]machine.Part, len(requested))
	batchCount := (len(requested) + register.MaxBatchSize - 1) / register.MaxBatchSize
	err := sched.TryEach(h.runtime, batchCount, partReadConcurrency, func(batchIndex int) error {
		start := batchIndex * register.MaxBatchSize
		end := min(start+register.MaxBatchSize, len(requested))
		return h.readPartBatch(id, requested[start:end], parts[start:end])
	})
	return parts, err
}

func (h *objectRequest) readPartBatch(id catalog.UploadID, requested []CompletedPart, parts []machine.Part) error {
	placement, err := h.maps.Current().Locate(h.key)
	if err != nil {
		return convertError(err, CodeSlowDown)
	}
	keys := make([]catalog.Key, len(requested))
	for index := range requested {
		keys[index] = catalog.MakePartKey(h.key, id, uint16(requested[index].Number))
	}
	entries, err := h.records.ReadBatch(placement.Partition, keys, register.ReadOptions{Authorizer: h.authorizer})
	if err != nil {
		return convertError(err, CodeSlowDown)
	}
	for index := range requested {
		if err := requested[index].decodeMatchingPart(entries[index].Record, &parts[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *CompletedPart) decodeMatchingPart(record *register.Record, stored *machine.Part) error {
	if !record.IsLive() {
		return machine.NewError(CodeInvalidPart, "part_number=%d was not uploaded", c.Number)
	}
	if err := machine.Decode(record.State.Value, stored); err != nil {
		return err
	}
	if stored.Number != c.Number || stored.MD5 != parsePartETag(c.ETag) {
		return machine.NewError(CodeInvalidPart, "part_number=%d has etag=%x, not %.64q", c.Number, stored.MD5, c.ETag)
	}
	if c.Checksum.Algorithm != checksum.None &&
		(c.Checksum.Algorithm != stored.Checksum.Algorithm || !bytes.Equal(c.Checksum.Digest, stored.Checksum.Digest)) {
		return machine.NewError(CodeInvalidPart, "part_number=%d does not have the %v checksum=%v", c.Number, c.Checksum.Algorithm, c.Checksum)
	}
	return nil
}

func makeMultipartVersion(id catalog.UploadID, parts []machine.Part, algorithm checksum.Algorithm, checksumType checksum.Type) (machine.Descriptor, error) {
	version := machine.Descriptor{MD5: combineMD5(parts), PartCount: len(parts), Upload: &id}
	partChecksums := make([]checksum.Part, len(parts))
	for index := range parts {
		stored := &parts[index]
		digest := stored.FindDigest(algorithm)
		if algorithm != checksum.None && digest == nil {
			return version, machine.NewError(CodeInvalidRequest, "part_number=%d has no %v checksum", stored.Number, algorithm)
		}
		version.Size += stored.Blob.ContentSize()
		partChecksums[index] = checksum.Part{Digest: digest, Size: stored.Blob.ContentSize()}
	}
	if algorithm == checksum.None {
		return version, nil
	}
	if err := checkChecksumType(algorithm, checksumType); err != nil {
		return version, err
	}
	version.Checksum = checksum.Combine(algorithm, checksumType, partChecksums)
	return version, nil
}

func (i *CompleteUploadInput) checkExpectations(version *machine.Descriptor) error {
	expected, actual := i.Checksum, version.Checksum
	switch {
	case i.Size != nil && *i.Size != version.Size:
		return machine.NewError(CodeInvalidRequest, "the parts have size=%d, and the request expects %d", version.Size, *i.Size)
	case i.ChecksumType != checksum.Unspecified && actual.Algorithm != checksum.None && i.ChecksumType != actual.Type():
		return machine.NewError(CodeBadDigest, "the upload has checksum_type=%v, and the request expects %v", actual.Type(), i.ChecksumType)
	case expected.Algorithm == checksum.None:
		return nil
	case expected.Algorithm != actual.Algorithm || !bytes.Equal(expected.Digest, actual.Digest) ||
		expected.PartCount != 0 && expected.PartCount != actual.PartCount:
		return machine.NewError(CodeBadDigest, "the object has the %v checksum=%v, and the request expects the %v checksum=%v",
			actual.Algorithm, actual, expected.Algorithm, expected)
	}
	return nil
}

// listPartBlobs omits empty blobs.
func listPartBlobs(parts []machine.Part) []blob.Ref {
	refs := make([]blob.Ref, 0, len(parts))
	for index := range parts {
		if parts[index].Blob.Size > 0 {
			refs = append(refs, parts[index].Blob)
		}
	}
	return refs
}

// commitManifest writes the manifest of parts, and applies put if they all still meet the write rule.
func (h *objectRequest) commitManifest(put *machine.PutCommand, upload *machine.OpenUpload, parts []machine.Part) (PutOutput, error) {
	algorithm := put.Version.Checksum.Algorithm
	for index := range parts {
		stored := &parts[index]
		if stored.Checksum.Algorithm == checksum.None {
			stored.Checksum = checksum.Value{Algorithm: algorithm, Digest: stored.FindDigest(algorithm)}
		}
		stored.CRCs = nil
	}
	m := &mutation{key: h.key, command: machine.Command{Put: put}, blobRef: &put.Version.Blob, data: machine.Encode(&machine.Manifest{Parts: parts})}
	m.referenced, m.envelope = listPartBlobs(parts), upload.Attributes.Envelope
	applied, err := h.commitWithPaging(m)
	if err != nil {
		return PutOutput{}, err
	}
	put.Version.Timestamp, put.Version.Attributes = applied.Timestamp, upload.Attributes
	if put.Import == nil {
		// A client may complete the upload of an import.
		put.Version.Attributes.Source = nil
	}
	return h.makePutOutput(&put.Version, applied.VersionID), nil
}
