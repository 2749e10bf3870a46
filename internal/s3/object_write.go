package s3

import (
	"cmp"
	"net/url"
	"strings"

	"ringstore/internal/object"
)

func (c *call) putObject() error {
	attributes, attributesErr := c.parseAttributes()
	conditions, conditionsErr := c.parseWriteConditions()
	if err := cmp.Or(attributesErr, conditionsErr); err != nil {
		return err
	}
	payload, err := c.admitPayload()
	if err != nil {
		return err
	}
	output, err := c.handler.objects.Put(object.PutInput{Target: c.target(), Payload: payload, Attributes: attributes, Conditions: conditions})
	if err != nil {
		return err
	}
	c.setVersionHeaders(&output)
	c.setHeader("ETag", quoteETag(output.ETag))
	c.setChecksumHeader(output.Checksum)
	c.setHeader("x-amz-checksum-type", output.Checksum.Type().String())
	return c.sendEmpty(200)
}

func (c *call) setVersionHeaders(output *object.PutOutput) {
	c.setHeader(versionIDHeader, string(output.VersionID))
	c.setExpirationHeader(output.Expiration)
}

// parseCopySource decodes "[/]BUCKET/KEY[?versionId=ID]", in which the key is percent-encoded.
func parseCopySource(text string) (bucketName, key string, versionID object.VersionID, err error) {
	encoded, versionText, hasVersion := strings.Cut(text, "?versionId=")
	resource, resourceErr := url.PathUnescape(encoded)
	versionText, versionErr := url.PathUnescape(versionText)
	resource = strings.TrimPrefix(resource, "/")
	if _, key, _ := strings.Cut(resource, "/"); resourceErr != nil || versionErr != nil || key == "" || hasVersion && versionText == "" {
		return "", "", "", newArgumentError(copySourceHeader, text, "BUCKET/KEY with an optional ?versionId=ID")
	}
	bucketName, key, err = splitResource(resource)
	return bucketName, key, object.VersionID(versionText), err
}

// admitCopySource returns the authorized source of a copy once there is memory for it.
func (c *call) admitCopySource() (source object.CopySource, err error) {
	bucketName, key, versionID, err := parseCopySource(c.header(copySourceHeader))
	if err != nil {
		return source, err
	}
	bucket, err := c.findBucket(bucketName, "x-amz-source-expected-bucket-owner")
	if err != nil {
		return source, err
	}
	sourceAuthorizer := &authorizer{c.authorizer.credential, actionGetObject, bucket.ID, key}
	if _, err := sourceAuthorizer.Authorize(c.catalog); err != nil {
		return source, err
	}
	source = object.CopySource{
		Target:    object.Target{Bucket: bucket.ID, Name: key, Authorizer: sourceAuthorizer},
		VersionID: versionID, Conditions: c.parseReadConditions(copySourceHeader + "-"),
	}
	// This read only sizes the reservation. The copy reads the source again and reports its errors.
	size := int64(object.UnknownSize)
	if current, err := c.handler.objects.Head(object.GetInput{Target: source.Target, VersionID: versionID}); err == nil {
		size = current.Size
	}
	return source, c.reserveMemory(size)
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
	input := object.CopyInput{Target: c.target()}
	var errs [5]error
	input.Attributes, errs[0] = c.parseAttributes()
	input.Conditions, errs[1] = c.parseWriteConditions()
	input.ReplacesHeaders, errs[2] = c.parseDirective("x-amz-metadata-directive")
	input.ReplacesTags, errs[3] = c.parseDirective("x-amz-tagging-directive")
	input.ChecksumAlgorithm, errs[4] = c.parseChecksumAlgorithm()
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if input.Source, err = c.admitCopySource(); err != nil {
		return err
	}
	output, err := c.handler.objects.Copy(input)
	if err != nil {
		return err
	}
	c.setVersionHeaders(&output.PutOutput)
	c.setHeader("x-amz-copy-source-version-id", string(output.SourceVersionID))
	writer := newResultWriter("CopyObjectResult")
	writer.addTime("LastModified", output.LastModified)
	writer.addPutOutput(&output.PutOutput)
	return c.sendXML(200, writer)
}

func (w *xmlWriter) addPutOutput(output *object.PutOutput) {
	w.addETag(output.ETag)
	w.addChecksum(output.Checksum)
	w.addOptionalText("ChecksumType", output.Checksum.Type().String())
}
