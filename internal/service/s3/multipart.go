package s3

import (
	"cmp"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/sigv4"
)

const completeUploadName = "CompleteMultipartUpload"

func (c *call) newUploadWriter(root string) *xmlWriter {
	writer := newResultWriter(root)
	writer.addText("Bucket", c.bucketName)
	writer.addText("Key", c.key)
	return writer
}

func (c *call) createUpload() error {
	input := object.CreateUploadInput{Target: c.target()}
	var errs [3]error
	input.Attributes, errs[0] = c.parseAttributes()
	input.ChecksumAlgorithm, errs[1] = c.parseChecksumAlgorithm()
	input.ChecksumType, errs[2] = c.parseChecksumType()
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if err := c.checkQuotas(object.UnknownSize); err != nil {
		return err
	}
	upload, err := c.handler.objects.CreateUpload(input)
	if err != nil {
		return err
	}
	c.recordUsage(0)
	c.setHeader("x-amz-checksum-algorithm", upload.ChecksumAlgorithm.String())
	c.setHeader("x-amz-checksum-type", upload.ChecksumType.String())
	writer := c.newUploadWriter("InitiateMultipartUploadResult")
	writer.addText("UploadId", upload.UploadID)
	return c.sendXML(200, writer)
}

func (c *call) uploadPart() (err error) {
	input := object.UploadPartInput{Target: c.target(), UploadID: c.parameter("uploadId")}
	if input.PartNumber, err = c.parsePartNumber(true); err != nil {
		return err
	}
	if input.Payload, err = c.admitPayload(); err != nil {
		return err
	}
	part, err := c.handler.objects.UploadPart(input)
	if err != nil {
		return err
	}
	c.recordUsage(part.Size)
	c.setHeader("ETag", quoteETag(part.ETag))
	c.setChecksumHeader(part.Checksum)
	return c.sendEmpty(200)
}

func (c *call) uploadPartCopy() (err error) {
	input := object.UploadPartCopyInput{Target: c.target(), UploadID: c.parameter("uploadId")}
	if input.PartNumber, err = c.parsePartNumber(true); err != nil {
		return err
	}
	if text, found := c.request.Headers.Find("x-amz-copy-source-range"); found {
		input.Range = parseRange(text)
		if input.Range == nil || input.Range.First < 0 || input.Range.Last < 0 {
			return newArgumentError("x-amz-copy-source-range", text, "bytes=FIRST-LAST")
		}
	}
	if input.Source, err = c.admitCopySource(input.Range); err != nil {
		return err
	}
	var output object.UploadPartCopyOutput
	c.runWithKeepAlive(func() { output, err = c.handler.objects.UploadPartCopy(input) })
	if err != nil {
		return err
	}
	c.recordUsage(output.Size)
	c.setHeader("x-amz-copy-source-version-id", string(output.SourceVersionID))
	writer := newResultWriter("CopyPartResult")
	writer.addPartContents(&output.PartInfo)
	return c.sendXML(200, writer)
}

func parseCompletedParts(document []byte) ([]object.CompletedPart, error) {
	root, err := parseXML(document, completionShape, completeUploadName)
	if err != nil {
		return nil, err
	}
	entries := root.findChildren("Part")
	parts := make([]object.CompletedPart, len(entries))
	for index, entry := range entries {
		part := &parts[index]
		part.Number, part.ETag = int(*entry.findInteger32("PartNumber")), entry.getToken("ETag")
		for _, algorithm := range checksum.Algorithms {
			text := entry.getToken("Checksum" + algorithm.String())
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

func (c *call) completeUpload() error {
	input := object.CompleteUploadInput{Target: c.target(), UploadID: c.parameter("uploadId")}
	var errs [5]error
	input.Parts, errs[0] = parseCompletedParts(c.document)
	input.Conditions, errs[1] = c.parseWriteConditions()
	input.Checksum, errs[2] = c.parseChecksumHeaders()
	input.ChecksumType, errs[3] = c.parseChecksumType()
	input.Size, errs[4] = parseOptionalSize(c.request.Headers, "x-amz-mp-object-size")
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if input.Checksum.Digest == nil {
		input.Checksum = checksum.Value{}
	}
	output, err := c.handler.objects.CompleteUpload(input)
	if err != nil {
		return err
	}
	c.reportVersion(&output)
	writer := c.newUploadWriter("CompleteMultipartUploadResult")
	writer.addText("Location", c.formatObjectURL())
	writer.addPutOutput(&output)
	return c.sendXML(200, writer)
}

func (c *call) abortUpload() error {
	if err := c.handler.objects.AbortUpload(c.target(), c.parameter("uploadId")); err != nil {
		return err
	}
	return c.sendEmpty(204)
}

func parsePartPage(fields sigv4.Fields, prefix string) (object.PartPage, error) {
	marker, markerErr := parseCount(fields, prefix+"part-number-marker", 0)
	maxParts, maxPartsErr := parseCount(fields, prefix+"max-parts", object.MaxPageSize)
	return object.PartPage{Marker: marker, MaxParts: min(maxParts, object.MaxPageSize)}, cmp.Or(markerErr, maxPartsErr)
}

func (c *call) listParts() error {
	page, err := parsePartPage(c.request.Query, "")
	if err != nil {
		return err
	}
	output, err := c.handler.objects.ListParts(c.target(), c.parameter("uploadId"), page)
	if err != nil {
		return err
	}
	if output.Abort != nil {
		c.setHeader("x-amz-abort-date", formatHTTPTime(output.Abort.DueAt))
		c.setHeader("x-amz-abort-rule-id", escapeRuleID(output.Abort.RuleID))
	}
	writer := c.newUploadWriter("ListPartsResult")
	writer.addUpload(&output.UploadInfo, c.bucketOwner())
	writer.addPartList(page, output.PartList)
	return c.sendXML(200, writer)
}

func (w *xmlWriter) addUpload(upload *object.UploadInfo, owner *catalog.Tenant) {
	w.addText("UploadId", upload.UploadID)
	w.addTenant("Initiator", owner)
	w.addTenant("Owner", owner)
	w.addText("StorageClass", storageClass)
	w.addOptionalText("ChecksumAlgorithm", upload.ChecksumAlgorithm.String())
	w.addOptionalText("ChecksumType", upload.ChecksumType.String())
}

func (w *xmlWriter) addPartList(page object.PartPage, list object.PartList) {
	w.addInteger("PartNumberMarker", int64(page.Marker))
	if len(list.Parts) > 0 {
		w.addInteger("NextPartNumberMarker", int64(list.Parts[len(list.Parts)-1].Number))
	}
	w.addInteger("MaxParts", int64(page.MaxParts))
	w.addBoolean("IsTruncated", list.IsTruncated)
	for index := range list.Parts {
		part := &list.Parts[index]
		w.openElement("Part")
		w.addInteger("PartNumber", int64(part.Number))
		w.addInteger("Size", part.Size)
		w.addPartContents(part)
		w.closeElement()
	}
}

func (w *xmlWriter) addPartContents(part *object.PartInfo) {
	w.addTime("LastModified", part.LastModified)
	w.addETag(part.ETag)
	w.addChecksum(part.Checksum)
}
