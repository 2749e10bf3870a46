package s3

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"ringstore/internal/base/checksum"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

func (c *call) parseGetInput() (input object.GetInput, err error) {
	input = object.GetInput{Target: c.target(), Conditions: c.parseReadConditions(""), Range: parseRange(c.header("range"))}
	if input.VersionID, err = c.parseVersionID(); err != nil {
		return input, err
	}
	if input.PartNumber, err = c.parsePartNumber(false); err == nil && input.PartNumber > 0 && input.Range != nil {
		err = newError(object.CodeInvalidRequest, "A request cannot have both a Range header and a partNumber.")
	}
	return input, err
}

// getObject serves GetObject and HeadObject.
func (c *call) getObject() error {
	input, err := c.parseGetInput()
	if err != nil {
		return err
	}
	output, err := c.readObject(input)
	if validator := c.header("if-range"); validator != "" && input.Range != nil && !isRangeCurrent(validator, &output, err) {
		if output.Body != nil {
			output.Body.Close()
		}
		input.Range = nil
		output, err = c.readObject(input)
	}
	if err != nil {
		return err
	}
	if output.Body != nil {
		defer output.Body.Close()
	}
	c.setHeader("ETag", quoteETag(output.ETag))
	c.setHeader("Last-Modified", formatHTTPTime(output.LastModified))
	c.setHeader(versionIDHeader, string(output.VersionID))
	if err := c.setStoredHeaders(output.Headers); err != nil {
		return err
	}
	if output.IsNotModified {
		return c.sendEmpty(304)
	}
	c.setObjectHeaders(&output, input.PartNumber)
	status := 200
	if output.IsPartial {
		status = 206
		c.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", output.Offset, output.Offset+output.Length-1, output.Size))
	}
	if output.Body == nil {
		return c.send(status, nil)
	}
	if data, isInMemory := output.Body.Bytes(); isInMemory {
		return c.send(status, data)
	}
	return c.streamBody(status, output.Body)
}

func (c *call) readObject(input object.GetInput) (object.GetOutput, error) {
	if c.request.Method == "HEAD" {
		return c.handler.objects.Head(input)
	}
	input.Memory = c
	return c.handler.objects.Get(input)
}

// isRangeCurrent reports whether the result of a ranged read stands under the If-Range validator. A
// date never matches: two versions can share a second, so Last-Modified is a weak validator.
func isRangeCurrent(validator string, output *object.GetOutput, err error) bool {
	if err != nil {
		return object.GetCode(err) != object.CodeInvalidRange
	}
	return validator == quoteETag(output.ETag)
}

func (c *call) setObjectHeaders(output *object.GetOutput, partNumber int) {
	c.setHeader("Content-Length", strconv.FormatInt(output.Length, 10))
	c.setHeader("Accept-Ranges", "bytes")
	if output.BodyChecksum.Algorithm != checksum.None && strings.EqualFold(c.header("x-amz-checksum-mode"), "ENABLED") {
		c.setChecksumHeader(output.BodyChecksum)
		c.setHeader("x-amz-checksum-type", output.Checksum.Type().String())
	}
	if partNumber > 0 && output.PartCount > 0 {
		c.setHeader("x-amz-mp-parts-count", strconv.Itoa(output.PartCount))
	}
	if len(output.Tags) > 0 && c.authorizer.mayRead(access.GetObjectTagging.ForVersion(c.parameter("versionId")), &output.Attributes) {
		c.setHeader("x-amz-tagging-count", strconv.Itoa(len(output.Tags)))
	}
	c.setLockHeaders(&output.Attributes)
	c.setExpirationHeader(output.Expiration)
}

// responseStream sends the headers with the first byte, so that an earlier failure gets an error response.
type responseStream struct {
	call          *call
	status        int
	hasSendFailed bool
}

func (s *responseStream) Write(data []byte) (int, error) {
	if !s.call.hasResponded {
		s.call.hasResponded, s.call.status = true, s.status
		s.call.exchange.StartResponse(s.status, s.call.responseHeaders)
	}
	byteCount, err := s.call.exchange.Write(data)
	s.hasSendFailed = err != nil
	s.call.sentBytes += int64(byteCount)
	return byteCount, err
}

func (c *call) streamBody(status int, body *object.Body) error {
	stream := &responseStream{call: c, status: status}
	_, err := body.WriteTo(stream)
	if err != nil && c.hasResponded && !stream.hasSendFailed {
		c.logFailure(err)
	}
	return err
}

func (c *call) parseAttributeNames() (map[string]bool, error) {
	const headerName = "x-amz-object-attributes"
	const expected = "a list of ETag, Checksum, ObjectParts, StorageClass and ObjectSize"
	names := map[string]bool{}
	for _, header := range c.request.Headers {
		if header.Name != headerName {
			continue
		}
		for name := range strings.SplitSeq(header.Value, ",") {
			name = strings.TrimSpace(name)
			switch name {
			case "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize":
				names[name] = true
			default:
				return nil, newArgumentError(headerName, header.Value, expected)
			}
		}
	}
	if len(names) == 0 {
		return nil, newArgumentError(headerName, "", expected)
	}
	return names, nil
}

func (c *call) getObjectAttributes() error {
	input, inputErr := c.parseGetInput()
	names, namesErr := c.parseAttributeNames()
	page, pageErr := parsePartPage(c.request.Headers, "x-amz-")
	if err := cmp.Or(inputErr, namesErr, pageErr); err != nil {
		return err
	}
	output, parts, err := c.handler.objects.HeadWithParts(input, page)
	if err != nil {
		return err
	}
	c.setHeader("Last-Modified", formatHTTPTime(output.LastModified))
	c.setHeader(versionIDHeader, string(output.VersionID))
	if output.IsNotModified {
		return c.sendEmpty(304)
	}
	writer := newResultWriter("GetObjectAttributesResponse")
	if names["ETag"] {
		writer.addText("ETag", output.ETag)
	}
	if names["Checksum"] && output.Checksum.Algorithm != checksum.None {
		writer.openElement("Checksum")
		writer.addChecksum(output.Checksum)
		writer.addText("ChecksumType", output.Checksum.Type().String())
		writer.closeElement()
	}
	if names["ObjectParts"] && output.PartCount > 0 {
		writer.openElement("ObjectParts")
		writer.addInteger("PartsCount", int64(output.PartCount))
		writer.addPartList(page, parts)
		writer.closeElement()
	}
	if names["StorageClass"] {
		writer.addText("StorageClass", storageClass)
	}
	if names["ObjectSize"] {
		writer.addInteger("ObjectSize", output.Size)
	}
	return c.sendXML(200, writer)
}
