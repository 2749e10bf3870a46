package s3

import (
	"cmp"
	"strconv"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const completeUploadName = "CompleteMultipartUpload"

// multipartHandler serves the operations on one multipart upload.
type multipartHandler struct{ uploader }

func bindMultipart(method func(multipartHandler) error) func(*call) error {
	return func(c *call) error {
		return method(multipartHandler{uploader: makeUploader(c)})
	}
}

func (r *request) newUploadWriter(root string) *s3xml.Writer {
	writer := s3xml.NewResultWriter(root)
	writer.AddText("Bucket", r.bucketName)
	writer.AddRequestKey(r.key)
	return writer
}

func (h multipartHandler) createUpload() error {
	var input object.CreateUploadInput
	var errs [3]error
	input.Attributes, errs[0] = h.parseAttributes()
	input.ChecksumAlgorithm, errs[1] = h.request.parseChecksumAlgorithm()
	input.ChecksumType, errs[2] = h.request.parseChecksumType()
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if err := h.requester.finishAuthorization(); err != nil {
		return err
	}
	if err := h.quotas.checkQuotas(object.UnknownSize); err != nil {
		return err
	}
	input.Target = h.target.makeObjectTarget()
	h.requester.addUploadHeaders(&input.Attributes)
	if tenant := h.requester.tenant(); tenant != h.target.bucket.Tenant {
		input.Attributes.Headers = append(input.Attributes.Headers, object.Header{Name: object.InitiatorHeader, Value: tenant.String()})
	}
	upload, err := h.objects.CreateUpload(input)
	if err != nil {
		return err
	}
	h.quotas.recordUsage(0)
	h.response.setEncryptionHeaders(upload.Encryption)
	h.response.setAbortHeaders(upload.Abort)
	h.response.setHeader("x-amz-checksum-algorithm", upload.ChecksumAlgorithm.String())
	h.response.setHeader("x-amz-checksum-type", upload.ChecksumType.String())
	writer := h.request.newUploadWriter("InitiateMultipartUploadResult")
	writer.AddText("UploadId", upload.UploadID)
	return h.response.sendXML(200, writer)
}

func (h multipartHandler) uploadPart() (err error) {
	input := object.UploadPartInput{Target: h.target.makeObjectTarget(), UploadID: h.request.parameter("uploadId")}
	if input.PartNumber, err = h.request.parsePartNumber(true); err != nil {
		return err
	}
	if input.Payload, err = h.admitPayload(); err != nil {
		return err
	}
	// Only the upload knows its storage class.
	size := input.Payload.Size
	input.OnAnchoredPart = func() error { return reserveMemory(h.permit, object.EstimatePutMemory(ring.Cold, size)) }
	part, err := h.objects.UploadPart(input)
	if err != nil {
		return err
	}
	h.quotas.recordUsage(part.Size)
	h.response.setObjectSize(part.Size)
	h.response.setEncryptionHeaders(part.Encryption)
	h.response.setETagHeader(part.ETag)
	h.response.setChecksumHeader(part.Checksum)
	return h.response.sendEmpty(200)
}

func (h multipartHandler) uploadPartCopy() (err error) {
	input := object.UploadPartCopyInput{Target: h.target.makeObjectTarget(), UploadID: h.request.parameter("uploadId")}
	if input.PartNumber, err = h.request.parsePartNumber(true); err != nil {
		return err
	}
	if text, found := h.request.Headers.Find("x-amz-copy-source-range"); found {
		input.Range = parseRange(text)
		if input.Range == nil || input.Range.First < 0 || input.Range.Last < 0 {
			return newArgumentError("x-amz-copy-source-range", text, "bytes=FIRST-LAST")
		}
	}
	if input.Source, err = h.admitCopySource(input.Range); err != nil {
		return err
	}
	size := int64(object.UnknownSize)
	if input.Range != nil {
		size = input.Range.Last - input.Range.First + 1
	}
	input.OnAnchoredPart = func() error { return reserveMemory(h.permit, object.EstimateCopyMemory(ring.Cold, ring.Cold, size)) }
	var output object.UploadPartCopyOutput
	h.response.runWithKeepAlive(h.maxSilence, func() { output, err = h.objects.UploadPartCopy(input) })
	if err != nil {
		return err
	}
	h.quotas.recordUsage(output.Size)
	h.response.setObjectSize(output.Size)
	h.response.setEncryptionHeaders(output.Encryption)
	h.response.setHeader(sourceVersionHeader, string(output.SourceVersionID))
	writer := s3xml.NewResultWriter("CopyPartResult")
	addPartContents(writer, &output.PartInfo)
	return h.response.sendXML(200, writer)
}

func parseCompletedParts(document []byte) ([]object.CompletedPart, error) {
	root, err := s3xml.Parse(document, s3xml.CompletionShape, completeUploadName)
	if err != nil {
		return nil, err
	}
	entries := root.FindChildren("Part")
	parts := make([]object.CompletedPart, len(entries))
	for index, entry := range entries {
		part := &parts[index]
		part.Number, part.ETag = int(*entry.FindInteger32("PartNumber")), entry.GetToken("ETag")
		for _, algorithm := range checksum.Algorithms {
			text := entry.GetToken("Checksum" + algorithm.String())
			if text == "" {
				continue
			}
			value, err := checksum.Parse(algorithm, text)
			if err != nil || part.Checksum.Algorithm != checksum.None {
				return nil, newError(object.CodeInvalidPart, "Part number %d has an invalid checksum or more than one.", part.Number)
			}
			part.Checksum = value
		}
	}
	return parts, nil
}

func (h multipartHandler) completeUpload() error {
	input := object.CompleteUploadInput{Target: h.target.makeObjectTarget(), UploadID: h.request.parameter("uploadId")}
	var errs [5]error
	input.Parts, errs[0] = parseCompletedParts(h.request.document)
	input.Conditions, errs[1] = h.parseAuthorizedConditions()
	input.Checksum, errs[2] = h.request.parseChecksumHeaders()
	input.ChecksumType, errs[3] = h.request.parseChecksumType()
	input.Size, errs[4] = parseOptionalSize(h.request.Headers, "x-amz-mp-object-size")
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if err := h.requester.finishAuthorization(); err != nil {
		return err
	}
	if input.Checksum.Digest == nil {
		input.Checksum = checksum.Value{}
	}
	var output object.PutOutput
	err := h.response.runCompletion(h.maxSilence, func() (err error) {
		output, err = h.objects.CompleteUpload(input)
		return err
	})
	if err != nil {
		return err
	}
	h.reportVersion(&output)
	writer := h.request.newUploadWriter("CompleteMultipartUploadResult")
	if h.response.isKeptAlive {
		writer.AddOptionalText("VersionId", string(output.VersionID))
	}
	writer.AddText("Location", h.request.formatObjectURL())
	addPutOutput(writer, &output)
	return h.response.sendXML(200, writer)
}

func (h multipartHandler) abortUpload() error {
	if err := h.objects.AbortUpload(h.target.makeObjectTarget(), h.request.parameter("uploadId")); err != nil {
		return err
	}
	return h.response.sendEmpty(204)
}

func parsePartPage(fields sigv4.Fields, prefix string) (object.PartPage, error) {
	marker, markerErr := parseCount(fields, prefix+"part-number-marker", 0)
	maxParts, maxPartsErr := parseCount(fields, prefix+"max-parts", object.MaxPageSize)
	return object.PartPage{Marker: marker, MaxParts: min(maxParts, object.MaxPageSize)}, cmp.Or(markerErr, maxPartsErr)
}

func (h multipartHandler) listParts() error {
	page, err := parsePartPage(h.request.Query, "")
	if err != nil {
		return err
	}
	output, err := h.objects.ListParts(h.target.makeObjectTarget(), h.request.parameter("uploadId"), page)
	if err != nil {
		return err
	}
	h.response.setAbortHeaders(output.Abort)
	writer := h.request.newUploadWriter("ListPartsResult")
	addUpload(writer, &output.UploadInfo, h.target)
	addPartList(writer, page, output.PartList)
	return h.response.sendXML(200, writer)
}

// setAbortHeaders accepts a nil abort.
func (r *response) setAbortHeaders(abort *lifecycle.Expiration) {
	if abort != nil {
		r.setTimeHeader("x-amz-abort-date", abort.DueAt)
		r.setHeader("x-amz-abort-rule-id", escapeRuleID(abort.RuleID))
	}
}

// findInitiator returns nil for an upload that was created without a signature.
func (t *target) findInitiator(upload *object.UploadInfo) *catalog.Tenant {
	if upload.Initiator == "" {
		return t.owner()
	}
	number, err := strconv.ParseUint(upload.Initiator, 10, 64)
	if id := catalog.TenantID(number); err == nil && id != access.Anonymous {
		return cmp.Or(t.requester.catalog.FindTenant(id), &catalog.Tenant{ID: id})
	}
	return nil
}

func addUpload(w *s3xml.Writer, upload *object.UploadInfo, t *target) {
	w.AddText("UploadId", upload.UploadID)
	if initiator := t.findInitiator(upload); initiator != nil {
		addTenant(w, "Initiator", initiator)
	}
	addTenant(w, "Owner", t.owner())
	w.AddText("StorageClass", upload.StorageClass.String())
	w.AddOptionalText("ChecksumAlgorithm", upload.ChecksumAlgorithm.String())
	w.AddOptionalText("ChecksumType", upload.ChecksumType.String())
}

func addPartList(w *s3xml.Writer, page object.PartPage, list object.PartList) {
	w.AddInteger("PartNumberMarker", int64(page.Marker))
	if len(list.Parts) > 0 {
		w.AddInteger("NextPartNumberMarker", int64(list.Parts[len(list.Parts)-1].Number))
	}
	w.AddInteger("MaxParts", int64(page.MaxParts))
	w.AddBoolean("IsTruncated", list.IsTruncated)
	for index := range list.Parts {
		part := &list.Parts[index]
		w.OpenElement("Part")
		w.AddInteger("PartNumber", int64(part.Number))
		w.AddInteger("Size", part.Size)
		addPartContents(w, part)
		w.CloseElement()
	}
}

func addPartContents(w *s3xml.Writer, part *object.PartInfo) {
	w.AddTime("LastModified", part.LastModified)
	w.AddETag(part.ETag)
	addChecksum(w, part.Checksum)
}
