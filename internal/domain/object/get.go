package object

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

// maxParallelRangeSize covers the ranges into which the AWS CLI and s5cmd split a download by default.
const maxParallelRangeSize = 64 << 20

// versionPool holds the zero values of objectRequest.versionMemory. A GetOutput does not point into one.
var versionPool = sync.Pool{New: func() any { return new([1]machine.Descriptor) }}

// Get returns a version with its Body.
func (s *Service) Get(input GetInput) (GetOutput, error) {
	h, err := s.openTarget(input.Target)
	if err != nil {
		return GetOutput{}, err
	}
	cached := s.smallBlobs.findBlob(h.key)
	if cached != nil {
		h.knownBlob = cached.id
	}
	h.versionMemory = versionPool.Get().(*[1]machine.Descriptor)
	defer func() {
		h.probedBuffers.Release()
		h.versionMemory[0] = machine.Descriptor{}
		versionPool.Put(h.versionMemory)
	}()
	version, copies, err := h.readVersion(input.VersionID, input.VersionID == "")
	if err != nil {
		return GetOutput{}, err
	}
	dataKey, err := h.openDataKey(version.Attributes.Envelope)
	if err != nil {
		return GetOutput{}, err
	}
	output, err := h.makeGetOutput(version, &input)
	if err != nil || output.IsNotModified {
		return output, err
	}
	var budget blob.ReadAheadBudget
	if input.Memory != nil {
		if budget, err = input.Memory.ReserveMemory(GetContentPolicy(h.bucket, output.StorageClass), output.Length); err != nil {
			return GetOutput{}, err
		}
	}
	if version.IsSmall() {
		data, err := h.readSmallBlob(version.Blob, cached, copies)
		if err != nil {
			return GetOutput{}, err
		}
		if dataKey != nil {
			output.Body, err = decryptBody(dataKey, data, output.Offset, output.Length)
			return output, err
		}
		output.Body, h.probedBuffers = &Body{data: data[output.Offset:][:output.Length], pooled: h.probedBuffers}, nil
		return output, nil
	}
	output.Body, err = h.openBody(version, dataKey, &output, blob.StreamOptions{Budget: budget, IsSeek: input.Range != nil && isSeek(&output)})
	return output, err
}

func (h *objectRequest) readSmallBlob(ref blob.Ref, cached *cachedBlob, copies []blob.Copy) ([]byte, error) {
	if len(copies) == 0 && (cached == nil || cached.id != ref.ID) {
		// The probe may be that of a concurrent reader, which has found the blob in the cache.
		cached = h.smallBlobs.findBlob(h.key)
	}
	if cached != nil && cached.id == ref.ID {
		return cached.data, nil
	}
	data, err := h.blobs.ReadAll(h.key, ref, copies)
	if err != nil {
		return nil, convertError(err, CodeServiceUnavailable)
	}
	h.smallBlobs.recordMiss(h.key, ref.ID, data)
	return data, nil
}

// isSeek reports whether a range looks like that of a player, and not like a part of a parallel download.
func isSeek(output *GetOutput) bool {
	return output.Offset+output.Length == output.Size || output.Length > maxParallelRangeSize
}

func (h *objectRequest) openBody(
	version *machine.Descriptor, dataKey *encryption.DataKey, output *GetOutput, options blob.StreamOptions,
) (*Body, error) {
	selected, err := h.makeSection(version, dataKey, output.Offset, output.Length)
	if err != nil {
		return nil, err
	}
	if output.Length > maxBufferedSize {
		return &Body{streamed: &download{section: selected, options: options}}, nil
	}
	pooled, err := selected.readBytes()
	if err != nil {
		return nil, err
	}
	return newPooledBody(pooled), nil
}

// decryptBody returns a range of the plaintext of a version whose only blob is ciphertext.
func decryptBody(dataKey *encryption.DataKey, ciphertext []byte, offset, length int64) (*Body, error) {
	blobs := []encryption.Blob{{PlaintextSize: encryption.GetPlaintextSize(int64(len(ciphertext)))}}
	decrypter := dataKey.NewDecrypter(blobs, offset, length)
	defer decrypter.Release()
	if _, err := decrypter.Write(ciphertext[decrypter.CiphertextOffset:][:decrypter.CiphertextLength]); err != nil {
		return nil, convertReadError(err)
	}
	return newPooledBody(decrypter.TakePlaintext()), nil
}

// Head is Get without a Body. Its Info also answers GetObjectTagging and GetObjectAttributes.
func (s *Service) Head(input GetInput) (GetOutput, error) {
	h, version, err := s.openVersion(input.Target, input.VersionID)
	if err != nil {
		return GetOutput{}, err
	}
	return h.makeGetOutput(version, &input)
}

// HeadWithParts is Head with one page of the parts of a multipart version, for GetObjectAttributes. It numbers
// them as GetInput.PartNumber does: from 1 and without the gaps of the upload.
func (s *Service) HeadWithParts(input GetInput, selection PartPage) (GetOutput, PartList, error) {
	h, version, err := s.openVersion(input.Target, input.VersionID)
	if err != nil {
		return GetOutput{}, PartList{}, err
	}
	output, err := h.makeGetOutput(version, &input)
	if err != nil || output.IsNotModified || version.PartCount == 0 {
		return output, PartList{}, err
	}
	parts, err := h.readVersionParts(version)
	var list PartList
	for index := max(selection.Marker, 0); index < len(parts) && list.addPart(&parts[index], selection); index++ {
		list.Parts[len(list.Parts)-1].Number = index + 1
	}
	return output, list, err
}

func (s *Service) openVersion(target Target, id VersionID) (objectRequest, *machine.Descriptor, error) {
	h, err := s.openTarget(target)
	if err != nil {
		return h, nil, err
	}
	version, _, err := h.readVersion(id, false)
	return h, version, err
}

// readVersion returns a version that is not a delete marker. The caller must not modify it.
func (h *objectRequest) readVersion(id VersionID, withBlob bool) (*machine.Descriptor, []blob.Copy, error) {
	version, copies, err := h.findVersion(id, withBlob)
	if authorizer := findVersionAuthorizer(h.authorizer); authorizer != nil {
		if err == nil {
			err = authorizer.AuthorizeVersion(&version.Attributes)
		} else if code := GetCode(err); code == CodeNoSuchKey || code == CodeNoSuchVersion || code == CodeMethodNotAllowed {
			err = cmp.Or(authorizer.AuthorizeVersion(nil), err)
		}
	}
	return version, copies, err
}

func (h *objectRequest) findVersion(id VersionID, withBlob bool) (*machine.Descriptor, []blob.Copy, error) {
	s, err := h.parseVersionID(id)
	if err != nil {
		return nil, nil, err
	}
	value, copies, err := h.probeValue(withBlob)
	if err == nil && value.CountRelocations() > 0 {
		// The copy keeps value on the stack in any other request.
		s, err = h.resolveRelocation(new(value), id, s)
	}
	if err != nil {
		return nil, nil, err
	}
	versions := value.Versions
	index := machine.FindVersionIndex(versions, s)
	if pageIndex := value.FindPageIndex(s); index < 0 && pageIndex >= 0 {
		if versions, err = h.readPage(value.Pages[pageIndex]); err != nil {
			return nil, nil, err
		}
		index = machine.FindVersionIndex(versions, s)
	}
	if index < 0 {
		return nil, nil, value.ExplainAbsence(h.configuration.Link, id, s)
	}
	if link := h.configuration.Link; link != nil {
		value.DropVoidMark(link)
		h.replicationStatus = value.GetReplicationStatus(link, &versions[index])
		h.hasConfirmedTags = !value.MayHaveUnconfirmedTags(link, &versions[index])
		h.hasConfirmedLock = !value.MayHaveUnconfirmedRelease(link, &versions[index])
	}
	return &versions[index], copies, machine.CheckReadable(&versions[index], s)
}

func (h *objectRequest) makeVisibleInfo(version *machine.Descriptor) Info {
	info := version.MakeInfo()
	if version.IsNull {
		info.VersionID = h.findLatestConfiguration().FormatVisibleID(version)
	}
	return info
}

// makeGetOutput evaluates the conditions of input, and selects the bytes.
func (h *objectRequest) makeGetOutput(version *machine.Descriptor, input *GetInput) (output GetOutput, err error) {
	output.Info = h.makeVisibleInfo(version)
	if output.IsNotModified, err = input.Conditions.evaluate(output.ETag, output.LastModified); err != nil || output.IsNotModified {
		return output, err
	}
	if output.Lock.Retention.Mode != NoRetention {
		output.LockTime = h.readClock().GetLockTime(version)
		output.Lock = output.Lock.Resolve(output.LockTime)
	}
	output.Expiration, output.ReplicationStatus = h.findExpiration(version), h.replicationStatus
	output.HasConfirmedTags, output.HasConfirmedLock = h.hasConfirmedTags, h.hasConfirmedLock
	switch {
	case input.PartNumber != 0:
		err = h.selectPart(version, input.PartNumber, &output)
	case input.Range != nil && !input.Range.isSuffixOfEmptyObject(version.Size):
		output.IsPartial = true
		output.Offset, output.Length, err = input.Range.resolveBounds(version.Size)
	default:
		output.Length, output.BodyChecksum = version.Size, version.Checksum
	}
	return output, err
}

func (h *objectRequest) selectPart(version *machine.Descriptor, partNumber int, output *GetOutput) error {
	parts, err := h.readVersionParts(version)
	if err != nil {
		return err
	}
	if partNumber < 1 || partNumber > len(parts) {
		return machine.NewError(CodeInvalidPartNumber, "part_number=%d is outside [1, %d]", partNumber, len(parts))
	}
	for index := range partNumber - 1 {
		output.Offset += parts[index].Blob.ContentSize()
	}
	selected := &parts[partNumber-1]
	output.Length, output.BodyChecksum = selected.Blob.ContentSize(), selected.Checksum
	// Content-Range cannot express an empty range.
	output.IsPartial = output.Length > 0
	return nil
}

// isSuffixOfEmptyObject reports the one satisfiable range that Content-Range cannot express (RFC 9110, section 14.1.2).
func (r *Range) isSuffixOfEmptyObject(size int64) bool { return size == 0 && r.First < 0 && r.Last > 0 }

func (r *Range) resolveBounds(size int64) (offset, length int64, err error) {
	first, last := r.First, size-1
	if r.First < 0 {
		first = max(size-r.Last, 0)
	} else if r.Last >= 0 {
		last = min(last, r.Last)
	}
	if first > last {
		return 0, 0, newRangeError(r, size)
	}
	return first, last - first + 1, nil
}

func newRangeError(r *Range, size int64) *Error {
	message := fmt.Sprintf("the range with first=%d last=%d is not satisfiable for size=%d", r.First, r.Last, size)
	return &Error{Code: CodeInvalidRange, Message: message, ObjectSize: size}
}

// IsAccessConditionFailure reports whether err is the failure of an AccessCondition, after which the write has no effect.
func IsAccessConditionFailure(err error) bool {
	failure, found := errors.AsType[*Error](err)
	return found && failure.Code == CodeSlowDown && failure.Message == machine.AccessChangedMessage
}

// evaluate follows the precedence of RFC 9110, section 13.2.2. HTTP dates have whole seconds.
func (c *ReadConditions) evaluate(etag string, lastModified time.Time) (isNotModified bool, err error) {
	switch {
	case c.IfMatch != "" && !machine.MatchesETag(c.IfMatch, etag, false):
		return false, machine.NewPreconditionError("If-Match")
	case c.IfMatch == "" && !c.IfUnmodifiedSince.IsZero() && lastModified.Unix() > c.IfUnmodifiedSince.Unix():
		return false, machine.NewPreconditionError("If-Unmodified-Since")
	case c.IfNoneMatch != "":
		return machine.MatchesETag(c.IfNoneMatch, etag, true), nil
	}
	return !c.IfModifiedSince.IsZero() && lastModified.Unix() <= c.IfModifiedSince.Unix(), nil
}
