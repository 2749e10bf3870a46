package object

import (
	"cmp"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// maxCopyAttemptCount bounds the transfers of one copy whose source keeps changing.
const maxCopyAttemptCount = 3

// Copy stores the bytes of the source as a new version. Within one key, its read and its write are atomic.
func (s *Service) Copy(input CopyInput) (CopyOutput, error) {
	for range maxCopyAttemptCount {
		output, err := s.attemptCopy(input)
		if GetCode(err) != machine.CodeSourceChanged {
			return output, err
		}
	}
	return CopyOutput{}, machine.NewError(CodeSlowDown, "the source of the copy changed during each of %d attempts", maxCopyAttemptCount)
}

// attachCopyCondition adds h.copyCondition to c just before its commit, with the page of the source if it lies in one.
func (h *objectRequest) attachCopyCondition(c *machine.Command) error {
	condition := h.copyCondition
	if condition == nil || c.Put == nil {
		return nil
	}
	c.Put.Source = condition
	// The current version and the null version are never in a page.
	if condition.Requested != condition.Read {
		return nil
	}
	value, err := h.readValue()
	if err != nil {
		return err
	}
	c.Page, _, err = h.findPagedVersion(&value, condition.Requested)
	return err
}

// attemptCopy reads the source once.
func (s *Service) attemptCopy(input CopyInput) (CopyOutput, error) {
	h, err := s.openTarget(input.Target)
	if err = cmp.Or(err, input.Attributes.Validate()); err != nil {
		return CopyOutput{}, err
	}
	h.reservation = input.Reservation
	h.reservation.setCommitting(false)
	source, reader, err := s.openCopySource(&input.Source, nil, &input.Target)
	if err != nil {
		return CopyOutput{}, err
	}
	defer reader.releaseBuffer()
	isSameKey := input.Source.Bucket == input.Bucket && input.Source.Name == input.Name
	isSelfCopy := isSameKey && input.Source.VersionID == ""
	setsEncryption := input.Encryption != Encryption{} || input.Source.Encryption != Encryption{}
	setsStorageClass := input.SetsStorageClass || input.Attributes.StorageClass != source.StorageClass
	if isSelfCopy && !input.ReplacesHeaders && !setsStorageClass && input.ChecksumAlgorithm == checksum.None && !setsEncryption {
		return CopyOutput{}, machine.NewError(CodeInvalidRequest,
			"a copy onto its source must replace the metadata, storage class, encryption or checksum")
	}
	attributes := input.Attributes
	if !input.ReplacesHeaders {
		attributes.Headers = source.Headers
	}
	if !input.ReplacesTags {
		attributes.Tags = source.Tags
	}
	payload := reader.makePayload(cmp.Or(input.ChecksumAlgorithm, source.Checksum.Algorithm, DefaultChecksumAlgorithm))
	put := &machine.PutCommand{Version: machine.Descriptor{Attributes: attributes}, Conditions: input.Conditions}
	put.EventType = event.CreatedByCopy
	if isSameKey {
		requested, err := machine.ParseVersionID(input.Source.VersionID)
		if err != nil || requested.Timestamp != 0 {
			// openCopySource has found the version with the ID, which an import may have given another position.
			requested = source.version.MakeSelector()
		}
		h.copyCondition = &machine.SourceCondition{Requested: requested, Read: source.version.MakeSelector(), CopiesTags: !input.ReplacesTags}
	}
	output, err := h.putVersion(put, &payload)
	return CopyOutput{output, source.VersionID}, err
}

// sourceInfo describes the version that a copy reads.
type sourceInfo struct {
	Info
	version *machine.Descriptor
}

// openCopySource selects byteRange, or all bytes if it is nil. The caller releases the reader's buffer.
func (s *Service) openCopySource(source *CopySource, byteRange *Range, destination *Target) (sourceInfo, *sectionReader, error) {
	h, err := s.openTarget(source.Target)
	if err != nil {
		return sourceInfo{}, nil, err
	}
	// The buffers of copies are left to the garbage collector.
	version, copies, err := h.readVersion(source.VersionID, source.VersionID == "")
	if GetCode(err) == CodeMethodNotAllowed {
		err = machine.NewError(CodeInvalidRequest, "the copy source version_id=%s is a delete marker", source.VersionID)
	}
	if err != nil {
		return sourceInfo{}, nil, err
	}
	info := h.makeVisibleInfo(version)
	if isNotModified, err := source.Conditions.evaluate(info.ETag, info.LastModified); err != nil {
		return sourceInfo{}, nil, err
	} else if isNotModified {
		return sourceInfo{}, nil, machine.NewPreconditionError("x-amz-copy-source-if-none-match or -if-modified-since")
	}
	if source.OnOpen != nil {
		if err := source.OnOpen(info.VersionID, &version.Attributes); err != nil {
			return sourceInfo{}, nil, err
		}
	}
	offset, length := int64(0), version.Size
	if byteRange != nil {
		if byteRange.First < 0 || byteRange.First > byteRange.Last || byteRange.Last >= version.Size {
			return sourceInfo{}, nil, newRangeError(byteRange, version.Size)
		}
		offset, length = byteRange.First, byteRange.Last-byteRange.First+1
	}
	if length > MaxPutSize {
		return sourceInfo{}, nil, machine.NewError(CodeInvalidRequest, "the copy source has size=%d, and the limit is %d bytes", length, int64(MaxPutSize))
	}
	dataKey, err := h.openDataKey(version.Attributes.Envelope)
	if err != nil {
		return sourceInfo{}, nil, err
	}
	selected, err := h.makeSection(version, dataKey, offset, length)
	if version.IsSmall() {
		selected.copies = copies
	}
	reader := &sectionReader{section: selected}
	reader.enableReadAhead()
	if destination.Authorizer != nil && destination.Bucket != source.Bucket && !version.IsSmall() {
		// The nodes of the commit check only the destination's bucket. This read shows a gateway with an outdated catalog
		// every change of the source's bucket during the transfer. The read above does that for a small version.
		reader.checkEnd = func() error {
			_, err := h.records.Read(h.key, register.ReadOptions{Authorizer: destination.Authorizer})
			return convertError(err, CodeSlowDown)
		}
	}
	return sourceInfo{info, version}, reader, err
}
