package object

import (
	"bytes"
	"cmp"
	"io"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
)

// Put stores a new version.
func (s *Service) Put(input PutInput) (PutOutput, error) {
	h, err := s.openTarget(input.Target)
	if err = cmp.Or(err, input.Attributes.validate()); err != nil {
		return PutOutput{}, err
	}
	return h.putVersion(&putCommand{Version: descriptor{Attributes: input.Attributes}, Conditions: input.Conditions}, &input.Payload)
}

func (h *objectRequest) putVersion(put *putCommand, payload *Payload) (PutOutput, error) {
	applied, err := h.commitPayload(&mutation{key: h.key, command: command{Put: put}, blobRef: &put.Version.Blob}, payload)
	if err != nil {
		return PutOutput{}, err
	}
	put.Version.Timestamp = applied.Timestamp
	return h.makePutOutput(&put.Version, applied.VersionID), nil
}

func (h *objectRequest) makePutOutput(version *descriptor, id VersionID) PutOutput {
	return PutOutput{id, version.Size, version.formatETag(), convertTimestamp(version.Timestamp), version.Checksum, h.findExpiration(version)}
}

// findExpiration returns nil for a noncurrent version, as S3 does.
func (h *objectRequest) findExpiration(version *descriptor) *lifecycle.Expiration {
	rules := h.findLatestConfiguration().Lifecycle
	if rules == nil || version.NoncurrentSince != 0 {
		return nil
	}
	subject := version.makeLifecycleVersion(h.key.Name(), 0, false)
	if expiration, applies := rules.FindExpiration(subject, h.maps.Current().Settings.LifecycleDay); applies {
		return &expiration
	}
	return nil
}

// setDigests completes a Put or PutPart command.
func (c *command) setDigests(computed *digests) {
	if c.Put != nil {
		c.Put.Version.Size, c.Put.Version.MD5, c.Put.Version.Checksum = computed.size, computed.md5, computed.checksum
	} else {
		c.PutPart.MD5, c.PutPart.Checksum = computed.md5, computed.checksum
	}
}

// commitPayload stores payload as the blob of the Put or PutPart command of m, and applies it.
func (h *objectRequest) commitPayload(m *mutation, payload *Payload) (result, error) {
	reader := payloadReader{source: payload.Reader, expectedSize: payload.Size}
	bufferedSize := payload.Size
	switch {
	case payload.Size > MaxPutSize:
		return result{}, newError(CodeEntityTooLarge, "size=%d exceeds %d bytes", payload.Size, int64(MaxPutSize))
	case payload.Size < UnknownSize || !payload.Checksum.Algorithm.IsValid():
		return result{}, newError(CodeInvalidArgument, "size=%d or checksum_algorithm=%d is invalid", payload.Size, payload.Checksum.Algorithm)
	case payload.Size > h.streamingThreshold:
		return h.commitStreamed(m, payload, nil, reader)
	case payload.Size == UnknownSize:
		bufferedSize = maxBufferedSize
	}
	// The extra byte makes the reader reach io.EOF, or shows that the body continues.
	pooled := buffer.Get(int(bufferedSize) + 1)
	defer pooled.Release()
	data, err := reader.fillBuffer(pooled.Data)
	if err != nil {
		return result{}, err
	}
	if len(data) > maxBufferedSize {
		return h.commitStreamed(m, payload, data, reader)
	}
	computed := computeDigests(data, payload.Checksum.Algorithm)
	if err := payload.verifyDigests(&computed); err != nil {
		return result{}, err
	}
	m.command.setDigests(&computed)
	m.data = data
	return h.commitWithPaging(m)
}

// commitStreamed uploads prefix and the rest of reader. It has one attempt.
func (h *objectRequest) commitStreamed(m *mutation, payload *Payload, prefix []byte, reader payloadReader) (result, error) {
	if err := h.precheckConditions(m.command.Put); err != nil {
		return result{}, err
	}
	write, err := h.beginWrite(m.key, blob.Streamed)
	if err != nil {
		return result{}, err
	}
	size := uint64(blob.UnknownSize)
	if payload.Size != UnknownSize {
		size = uint64(payload.Size)
	}
	hasher := startStreamHasher(h.runtime, payload.Checksum.Algorithm)
	upload, uploadErr := h.blobs.UploadStream(h.key, write.ID, write.Origin,
		io.TeeReader(io.MultiReader(bytes.NewReader(prefix), &reader), hasher), size, h.throttle)
	computed := hasher.finishDigests(h.runtime)
	err = cmp.Or(reader.getFailure(), convertError(uploadErr, CodeSlowDown))
	if err == nil {
		// The source reports a bad signature or trailer in place of io.EOF.
		_, err = reader.fillBuffer(make([]byte, 1))
	}
	if err == nil {
		err = payload.verifyDigests(&computed)
	}
	if err != nil {
		h.abandonUpload(write, uploadErr)
		return result{}, err
	}
	m.command.setDigests(&computed)
	applied, err := decodeResult(h.sendCommand(write, m, upload))
	if GetCode(err) == codeNeedsSpill {
		err = newError(CodeSlowDown, "the key receives too many versions at once")
		return result{}, cmp.Or(h.resolveRefusal(m, codeNeedsSpill, 0), err)
	}
	h.spillIfRequested(applied)
	return applied, err
}

// precheckConditions refuses a put whose condition already fails, before its body is transferred.
// put is nil for a part.
func (h *objectRequest) precheckConditions(put *putCommand) error {
	if put == nil || put.Conditions == (WriteConditions{}) {
		return nil
	}
	value, err := h.readValue()
	return cmp.Or(err, put.Conditions.check(value.findCurrent()))
}

// attemptCopy reads the source once.
func (s *Service) attemptCopy(input CopyInput) (CopyOutput, error) {
	h, err := s.openTarget(input.Target)
	if err = cmp.Or(err, input.Attributes.validate()); err != nil {
		return CopyOutput{}, err
	}
	source, reader, err := s.openCopySource(&input.Source, nil)
	if err != nil {
		return CopyOutput{}, err
	}
	defer reader.releaseBuffer()
	isSameKey := input.Source.Bucket == input.Bucket && input.Source.Name == input.Name
	isSelfCopy := isSameKey && input.Source.VersionID == ""
	if isSelfCopy && !input.ReplacesHeaders && !input.SetsStorageClass && input.ChecksumAlgorithm == checksum.None {
		return CopyOutput{}, newError(CodeInvalidRequest, "a copy onto its source must replace the metadata, storage class or checksum")
	}
	attributes := input.Attributes
	if !input.ReplacesHeaders {
		attributes.Headers = source.Headers
	}
	if !input.ReplacesTags {
		attributes.Tags = source.Tags
	}
	payload := reader.makePayload(cmp.Or(input.ChecksumAlgorithm, source.Checksum.Algorithm, DefaultChecksumAlgorithm))
	put := &putCommand{Version: descriptor{Attributes: attributes}, Conditions: input.Conditions}
	if isSameKey {
		requested, _ := parseVersionID(input.Source.VersionID) // openCopySource has parsed it.
		h.copyCondition = &sourceCondition{Requested: requested, Read: source.version.makeSelector(), CopiesTags: !input.ReplacesTags}
	}
	output, err := h.putVersion(put, &payload)
	return CopyOutput{output, source.VersionID}, err
}

// sourceInfo describes the version that a copy reads.
type sourceInfo struct {
	Info
	version *descriptor
}

// openCopySource selects byteRange, or all bytes if it is nil. The caller releases the reader's buffer.
func (s *Service) openCopySource(source *CopySource, byteRange *Range) (sourceInfo, *sectionReader, error) {
	h, err := s.openTarget(source.Target)
	if err != nil {
		return sourceInfo{}, nil, err
	}
	version, _, err := h.readVersion(source.VersionID, false)
	if GetCode(err) == CodeMethodNotAllowed {
		err = newError(CodeInvalidRequest, "the copy source version_id=%s is a delete marker", source.VersionID)
	}
	if err != nil {
		return sourceInfo{}, nil, err
	}
	info := h.makeVisibleInfo(version)
	if isNotModified, err := source.Conditions.evaluate(info.ETag, info.LastModified); err != nil {
		return sourceInfo{}, nil, err
	} else if isNotModified {
		return sourceInfo{}, nil, newPreconditionError("x-amz-copy-source-if-none-match or -if-modified-since")
	}
	offset, length := int64(0), version.Size
	if byteRange != nil {
		if byteRange.First < 0 || byteRange.First > byteRange.Last || byteRange.Last >= version.Size {
			return sourceInfo{}, nil, newRangeError(byteRange, version.Size)
		}
		offset, length = byteRange.First, byteRange.Last-byteRange.First+1
	}
	if length > MaxPutSize {
		return sourceInfo{}, nil, newError(CodeInvalidRequest, "the copy source has size=%d, and the limit is %d bytes", length, int64(MaxPutSize))
	}
	selected, err := h.makeSection(version, offset, length)
	return sourceInfo{info, version}, &sectionReader{section: selected}, err
}
