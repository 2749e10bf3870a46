package object

import (
	"bytes"
	"cmp"
	"io"

	"ringstore/internal/base/buffer"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

// Put stores a new version.
func (s *Service) Put(input PutInput) (PutOutput, error) {
	h, err := s.openTarget(input.Target)
	if err = cmp.Or(err, input.Attributes.Validate()); err != nil {
		return PutOutput{}, err
	}
	version := machine.Descriptor{Attributes: input.Attributes}
	return h.putVersion(&machine.PutCommand{Version: version, Conditions: input.Conditions, EventType: input.EventType}, &input.Payload)
}

func (h *objectRequest) putVersion(put *machine.PutCommand, payload *Payload) (PutOutput, error) {
	dataKey, envelope, err := h.generateDataKey(h.bucket.Tenant, h.encryption)
	if err != nil {
		return PutOutput{}, err
	}
	put.Version.Attributes.Envelope = envelope
	m := &mutation{key: h.key, command: machine.Command{Put: put}, blobRef: &put.Version.Blob, dataKey: dataKey, envelope: envelope}
	applied, err := h.commitPayload(m, payload)
	if err != nil {
		return PutOutput{}, err
	}
	put.Version.Timestamp = applied.Timestamp
	return h.makePutOutput(&put.Version, applied.VersionID), nil
}

func (h *objectRequest) makePutOutput(version *machine.Descriptor, id VersionID) PutOutput {
	return PutOutput{
		VersionID: id, Size: version.Size, ETag: version.FormatETag(), LastModified: machine.ConvertTimestamp(version.Timestamp),
		Checksum: version.Checksum, Expiration: h.findExpiration(version), Encryption: version.Attributes.Envelope.Describe(),
	}
}

// findExpiration returns nil for a noncurrent version, as S3 does.
func (h *objectRequest) findExpiration(version *machine.Descriptor) *lifecycle.Expiration {
	rules := h.findLatestConfiguration().Lifecycle
	if rules == nil || version.NoncurrentSince != 0 {
		return nil
	}
	subject := version.MakeLifecycleVersion(h.key.Name(), 0, false)
	if expiration, applies := rules.FindExpiration(subject, h.maps.Current().Settings.LifecycleDay); applies {
		return &expiration
	}
	return nil
}

// commitPayload stores payload as the blob of the Put or PutPart command of m, and applies it.
func (h *objectRequest) commitPayload(m *mutation, payload *Payload) (machine.Result, error) {
	reader := payloadReader{source: payload.Reader, expectedSize: payload.Size}
	bufferedSize := payload.Size
	switch {
	case payload.Size > MaxPutSize:
		return machine.Result{}, machine.NewError(CodeEntityTooLarge, "size=%d exceeds %d bytes", payload.Size, int64(MaxPutSize))
	case payload.Size < UnknownSize || !payload.Checksum.Algorithm.IsValid():
		return machine.Result{}, machine.NewError(CodeInvalidArgument, "size=%d or checksum_algorithm=%d is invalid", payload.Size, payload.Checksum.Algorithm)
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
		return machine.Result{}, err
	}
	if len(data) > maxBufferedSize {
		return h.commitStreamed(m, payload, data, reader)
	}
	computed := computeDigests(data, payload.Checksum.Algorithm)
	if err := payload.verifyDigests(&computed); err != nil {
		return machine.Result{}, err
	}
	h.setDigests(m, &computed)
	m.data = data
	return h.commitWithPaging(m)
}

// commitStreamed uploads prefix and the rest of reader. It has one attempt.
func (h *objectRequest) commitStreamed(m *mutation, payload *Payload, prefix []byte, reader payloadReader) (machine.Result, error) {
	if err := h.precheckConditions(m.command.Put); err != nil {
		return machine.Result{}, err
	}
	write, err := h.beginWrite(m.key, blob.Streamed)
	if err != nil {
		return machine.Result{}, err
	}
	hasher := startStreamHasher(h.runtime, payload.Checksum.Algorithm)
	transfer := h.startTransfer(io.MultiReader(bytes.NewReader(prefix), &reader))
	upload, uploadErr := h.uploadBlob(write, m, io.TeeReader(transfer, hasher), payload.Size, h.throttle)
	computed := hasher.finishDigests(h.runtime)
	transfer.finishSegment()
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
		return machine.Result{}, err
	}
	h.setDigests(m, &computed)
	applied, err := decodeResult(h.sendStreamedCommand(write, m, upload))
	if GetCode(err) == machine.CodeNeedsSpill {
		err = machine.NewError(CodeSlowDown, "the key receives too many versions at once")
		return machine.Result{}, cmp.Or(h.resolveRefusal(m, machine.CodeNeedsSpill, 0), err)
	}
	if isPagingRefusal(err) {
		return machine.Result{}, machine.NewError(CodeSlowDown, "the pages of the key have changed during the request")
	}
	h.spillIfRequested(applied)
	return applied, err
}

// precheckConditions refuses a put whose condition already fails, before its body is transferred.
// put is nil for a part.
func (h *objectRequest) precheckConditions(put *machine.PutCommand) error {
	if put == nil || put.Conditions == (WriteConditions{}) {
		return nil
	}
	value, err := h.readValue()
	return cmp.Or(err, put.Conditions.Check(value.FindCurrent()))
}
