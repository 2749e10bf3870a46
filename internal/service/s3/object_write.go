package s3

import (
	"cmp"
	"net/url"
	"strings"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

func (c *call) putObject() error {
	if _, err := c.storeObject(); err != nil {
		return err
	}
	return c.sendEmpty(200)
}

// storeObject executes PutObject or PostObject and sets the response headers.
func (c *call) storeObject() (output object.PutOutput, err error) {
	attributes, attributesErr := c.parseAttributes()
	conditions, conditionsErr := c.parseWriteConditions()
	if err := cmp.Or(attributesErr, conditionsErr); err != nil {
		return output, err
	}
	payload, err := c.admitPayload()
	if err != nil {
		return output, err
	}
	payload.Checksum.Algorithm = cmp.Or(payload.Checksum.Algorithm, object.DefaultChecksumAlgorithm)
	output, err = c.handler.objects.Put(object.PutInput{Target: c.target(), Payload: payload, Attributes: attributes, Conditions: conditions})
	if err != nil {
		return output, err
	}
	c.reportVersion(&output)
	c.setHeader("ETag", quoteETag(output.ETag))
	c.setChecksumHeader(output.Checksum)
	c.setHeader("x-amz-checksum-type", output.Checksum.Type().String())
	return output, nil
}

// reportVersion counts a new version toward the quotas and sets its response headers.
func (c *call) reportVersion(output *object.PutOutput) {
	c.recordUsage(output.Size)
	c.setHeader(versionIDHeader, string(output.VersionID))
	c.setExpirationHeader(output.Expiration)
}

// parseCopySource decodes "[/]BUCKET/KEY[?versionId=ID]", in which the key is percent-encoded.
// A "+" is a space, as s5cmd sends it.
func parseCopySource(text string) (bucketName, key string, versionID object.VersionID, err error) {
	encoded, versionText, hasVersion := strings.Cut(text, "?versionId=")
	resource, resourceErr := url.QueryUnescape(encoded)
	versionText, versionErr := url.PathUnescape(versionText)
	resource = strings.TrimPrefix(resource, "/")
	if _, key, _ := strings.Cut(resource, "/"); resourceErr != nil || versionErr != nil || key == "" || hasVersion && versionText == "" {
		return "", "", "", newArgumentError(copySourceHeader, text, "BUCKET/KEY with an optional ?versionId=ID")
	}
	bucketName, key, err = splitResource(resource)
	return bucketName, key, object.VersionID(versionText), err
}

// admitCopySource returns the authorized source of a copy once there are quota and memory for it.
// byteRange is nil for the whole source.
func (c *call) admitCopySource(byteRange *object.Range) (source object.CopySource, err error) {
	bucketName, key, versionID, err := parseCopySource(c.header(copySourceHeader))
	if err != nil {
		return source, err
	}
	bucket, err := c.findBucket(bucketName, "x-amz-source-expected-bucket-owner")
	if err != nil {
		return source, err
	}
	sourceAuthorizer := &authorizer{call: c, action: access.GetObject.ForVersion(string(versionID)), bucket: bucket, key: key}
	if err := sourceAuthorizer.start(); err != nil {
		return source, err
	}
	source = object.CopySource{
		Target:    sourceAuthorizer.makeTarget(),
		VersionID: versionID, Conditions: c.parseReadConditions(copySourceHeader + "-"),
	}
	if c.operation.subresource == "" && c.header(taggingDirectiveHeader) != "REPLACE" {
		source.Authorizer = tagCopyAuthorizer{authorizer: sourceAuthorizer, readAction: access.GetObjectTagging.ForVersion(string(versionID))}
	}
	// This read only sizes the reservation. The copy reads the source again and reports its errors.
	size := int64(object.UnknownSize)
	if current, err := c.handler.objects.Head(object.GetInput{Target: source.Target, VersionID: versionID}); err == nil {
		size = current.Size
	}
	if byteRange != nil {
		size = min(size, byteRange.Last-byteRange.First+1)
	}
	if err := c.checkQuotas(size); err != nil {
		return source, err
	}
	return source, c.reserveBuffers(object.EstimateCopyMemory(bucket.Policy, c.bucket.Policy, size))
}

// parseDirective reports whether the header name says REPLACE.
func (c *call) parseDirective(name string) (bool, error) {
	value := c.header(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, newArgumentError(name, value, "COPY or REPLACE")
	}
	return value == "REPLACE", nil
}

func (c *call) copyObject() (err error) {
	input := object.CopyInput{Target: c.target(), SetsStorageClass: c.header(storageClassHeader) != ""}
	var errs [5]error
	input.Attributes, errs[0] = c.parseAttributes()
	input.Conditions, errs[1] = c.parseWriteConditions()
	input.ReplacesHeaders, errs[2] = c.parseDirective("x-amz-metadata-directive")
	input.ReplacesTags, errs[3] = c.parseDirective(taggingDirectiveHeader)
	input.ChecksumAlgorithm, errs[4] = c.parseChecksumAlgorithm()
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	// No object has annotations, so both values are satisfied. The AWS CLI sends this header by default.
	if directive := c.header(annotationHeader); directive != "" && directive != "COPY" && directive != "EXCLUDE" {
		return newArgumentError(annotationHeader, directive, "COPY or EXCLUDE")
	}
	if len(c.requestTags) > 0 && !input.ReplacesTags {
		return newError(object.CodeInvalidRequest, "x-amz-tagging requires x-amz-tagging-directive=REPLACE.")
	}
	if input.Source, err = c.admitCopySource(nil); err != nil {
		return err
	}
	var output object.CopyOutput
	c.runWithKeepAlive(func() { output, err = c.handler.objects.Copy(input) })
	if err != nil {
		return err
	}
	c.reportVersion(&output.PutOutput)
	c.setHeader("x-amz-copy-source-version-id", string(output.SourceVersionID))
	writer := newResultWriter("CopyObjectResult")
	if c.isKeptAlive {
		// The commit assigns the ID, after the headers were sent.
		writer.addOptionalText("VersionId", string(output.VersionID))
	}
	writer.addTime("LastModified", output.LastModified)
	writer.addPutOutput(&output.PutOutput)
	return c.sendXML(200, writer)
}

func (w *xmlWriter) addPutOutput(output *object.PutOutput) {
	w.addETag(output.ETag)
	w.addChecksum(output.Checksum)
	w.addOptionalText("ChecksumType", output.Checksum.Type().String())
}
