package s3

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
)

// readHandler serves GetObject, HeadObject and GetObjectAttributes.
type readHandler struct {
	request   *request
	requester *requester
	target    *target
	response  *response
	objects   *object.Service
	memory    object.MemoryReserver
}

func bindRead(method func(readHandler) error) func(*call) error {
	return func(c *call) error {
		return method(readHandler{
			request: &c.request, requester: &c.requester, target: &c.target, response: &c.response, objects: c.handler.objects, memory: c,
		})
	}
}

// ReserveMemory admits a download of size bytes.
func (c *call) ReserveMemory(policy ring.Policy, size int64) (blob.ReadAheadBudget, error) {
	return &c.permit, reserveTransferMemory(&c.permit, object.EstimateGetMemory(policy, size), size)
}

func (h readHandler) parseGetInput() (input object.GetInput, err error) {
	input = object.GetInput{
		Target: h.target.makeObjectTarget(), Conditions: h.request.parseReadConditions(""), Range: parseRange(h.request.header("range")),
	}
	if input.VersionID, err = h.request.parseVersionID(); err != nil {
		return input, err
	}
	if input.PartNumber, err = h.request.parsePartNumber(false); err == nil && input.PartNumber > 0 && input.Range != nil {
		err = newError(object.CodeInvalidRequest, "A request cannot have both a Range header and a partNumber.")
	}
	return input, err
}

// getObject serves GetObject and HeadObject.
func (h readHandler) getObject() error {
	input, err := h.parseGetInput()
	if err != nil {
		return err
	}
	output, err := h.readObject(input)
	if validator := h.request.header("if-range"); validator != "" && input.Range != nil && !isRangeCurrent(validator, &output, err) {
		if output.Body != nil {
			output.Body.Close()
		}
		input.Range = nil
		output, err = h.readObject(input)
	}
	if err != nil {
		return err
	}
	if output.Body != nil {
		defer output.Body.Close()
	}
	h.response.setObjectSize(output.Size)
	h.response.setETagHeader(output.ETag)
	h.response.setTimeHeader("Last-Modified", output.LastModified)
	h.response.setHeader(versionIDHeader, string(output.VersionID))
	if err := h.setStoredHeaders(output.Headers); err != nil {
		return err
	}
	if output.IsNotModified {
		return h.response.sendEmpty(304)
	}
	h.setObjectHeaders(&output, input.PartNumber)
	status := 200
	if output.IsPartial {
		status = 206
		h.response.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", output.Offset, output.Offset+output.Length-1, output.Size))
	}
	if output.Body == nil {
		return h.response.send(status, nil)
	}
	if data, isInMemory := output.Body.Bytes(); isInMemory {
		return h.response.send(status, data)
	}
	return h.response.streamBody(status, output.Body, h.requester)
}

func (h readHandler) readObject(input object.GetInput) (object.GetOutput, error) {
	if h.request.Method == "HEAD" {
		output, err := h.objects.Head(input)
		return output, cmp.Or(err, input.Encryption.CheckCustomerKey(output.Envelope))
	}
	input.Memory = h.memory
	return h.objects.Get(input)
}

// isRangeCurrent reports whether the result of a ranged read stands under the If-Range validator. A
// date never matches: two versions can share a second, so Last-Modified is a weak validator.
func isRangeCurrent(validator string, output *object.GetOutput, err error) bool {
	if err != nil {
		return object.GetCode(err) != object.CodeInvalidRange
	}
	return validator == quoteETag(output.ETag)
}

func (h readHandler) setObjectHeaders(output *object.GetOutput, partNumber int) {
	h.response.setIntegerHeader("Content-Length", output.Length)
	h.response.setHeader("Accept-Ranges", "bytes")
	if output.BodyChecksum.Algorithm != checksum.None && strings.EqualFold(h.request.header("x-amz-checksum-mode"), "ENABLED") {
		h.response.setChecksumHeader(output.BodyChecksum)
		h.response.setHeader("x-amz-checksum-type", output.Checksum.Type().String())
	}
	if partNumber > 0 && output.PartCount > 0 {
		h.response.setHeader("x-amz-mp-parts-count", strconv.Itoa(output.PartCount))
	}
	if len(output.Tags) > 0 && h.target.authorizer.mayRead(access.GetObjectTagging.ForVersion(h.request.parameter("versionId")),
		&output.Attributes) {
		h.response.setHeader("x-amz-tagging-count", strconv.Itoa(len(output.Tags)))
	}
	h.response.setHeader("x-amz-replication-status", output.ReplicationStatus)
	if output.StorageClass.IsCold() {
		h.response.setHeader(storageClassHeader, output.StorageClass.String())
	}
	h.setLockHeaders(output)
	h.setConfirmedTagsHeader(output)
	h.setAgeOffsetHeader(output)
	h.setOpaqueETagHeader(&output.Attributes)
	h.setCompleteAttributesHeader(&output.Attributes)
	h.response.setEncryptionHeaders(output.Envelope.Describe())
	h.response.setExpirationHeader(output.Expiration)
}

func (r *request) parseAttributeNames() (map[string]bool, error) {
	const headerName = "x-amz-object-attributes"
	const expected = "a list of ETag, Checksum, ObjectParts, StorageClass and ObjectSize"
	names := map[string]bool{}
	for _, header := range r.Headers {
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

func (h readHandler) getObjectAttributes() error {
	input, inputErr := h.parseGetInput()
	names, namesErr := h.request.parseAttributeNames()
	page, pageErr := parsePartPage(h.request.Headers, "x-amz-")
	if err := cmp.Or(inputErr, namesErr, pageErr); err != nil {
		return err
	}
	output, parts, err := h.objects.HeadWithParts(input, page)
	if err := cmp.Or(err, input.Encryption.CheckCustomerKey(output.Envelope)); err != nil {
		return err
	}
	h.response.setTimeHeader("Last-Modified", output.LastModified)
	h.response.setHeader(versionIDHeader, string(output.VersionID))
	if output.IsNotModified {
		return h.response.sendEmpty(304)
	}
	writer := s3xml.NewResultWriter("GetObjectAttributesResponse")
	if names["ETag"] {
		writer.AddText("ETag", output.ETag)
	}
	if names["Checksum"] && output.Checksum.Algorithm != checksum.None {
		writer.OpenElement("Checksum")
		addChecksum(writer, output.Checksum)
		writer.AddText("ChecksumType", output.Checksum.Type().String())
		writer.CloseElement()
	}
	if names["ObjectParts"] && output.PartCount > 0 {
		writer.OpenElement("ObjectParts")
		writer.AddInteger("PartsCount", int64(output.PartCount))
		addPartList(writer, page, parts)
		writer.CloseElement()
	}
	if names["StorageClass"] {
		writer.AddText("StorageClass", output.StorageClass.String())
	}
	if names["ObjectSize"] {
		writer.AddInteger("ObjectSize", output.Size)
	}
	return h.response.sendXML(200, writer)
}
