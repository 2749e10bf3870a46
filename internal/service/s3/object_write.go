package s3

import (
	"cmp"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
)

// writeHandler serves PutObject, PostObject and CopyObject.
type writeHandler struct{ uploader }

func bindWrite(method func(writeHandler) error) func(*call) error {
	return func(c *call) error {
		return method(writeHandler{uploader: makeUploader(c)})
	}
}

func (h writeHandler) putObject() error {
	if _, err := h.storeObject(); err != nil {
		return err
	}
	return h.response.sendEmpty(200)
}

// storeObject executes PutObject or PostObject and sets the response headers.
func (h writeHandler) storeObject() (output object.PutOutput, err error) {
	attributes, attributesErr := h.parseAttributes()
	conditions, conditionsErr := h.parseAuthorizedConditions()
	if err := cmp.Or(attributesErr, conditionsErr); err != nil {
		return output, err
	}
	payload, err := h.admitPayload()
	if err != nil {
		return output, err
	}
	payload.Checksum.Algorithm = cmp.Or(payload.Checksum.Algorithm, object.DefaultChecksumAlgorithm)
	output, err = h.objects.Put(object.PutInput{
		Target: h.target.makeObjectTarget(), Payload: payload, Attributes: attributes, Conditions: conditions,
		EventType: h.request.getCreationEventType(),
	})
	if err != nil {
		return output, err
	}
	h.reportVersion(&output)
	h.response.setETagHeader(output.ETag)
	h.response.setChecksumHeader(output.Checksum)
	h.response.setHeader("x-amz-checksum-type", output.Checksum.Type().String())
	return output, nil
}

// parseDirective reports whether the header name says REPLACE.
func (r *request) parseDirective(name string) (bool, error) {
	value := r.header(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, newArgumentError(name, value, "COPY or REPLACE")
	}
	return value == "REPLACE", nil
}

func (h writeHandler) copyObject() (err error) {
	input := object.CopyInput{SetsStorageClass: h.request.header(storageClassHeader) != ""}
	var errs [5]error
	input.Attributes, errs[0] = h.parseAttributes()
	input.Conditions, errs[1] = h.parseAuthorizedConditions()
	input.ReplacesHeaders, errs[2] = h.request.parseDirective("x-amz-metadata-directive")
	input.ReplacesTags, errs[3] = h.request.parseDirective(taggingDirectiveHeader)
	input.ChecksumAlgorithm, errs[4] = h.request.parseChecksumAlgorithm()
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	// No object has annotations, so both values are satisfied. The AWS CLI sends this header by default.
	if directive := h.request.header(annotationHeader); directive != "" && directive != "COPY" && directive != "EXCLUDE" {
		return newArgumentError(annotationHeader, directive, "COPY or EXCLUDE")
	}
	if len(h.request.tags) > 0 && !input.ReplacesTags {
		return newError(object.CodeInvalidRequest, "x-amz-tagging requires x-amz-tagging-directive=REPLACE.")
	}
	input.Target, input.Reservation = h.target.makeObjectTarget(), &object.VersionReservation{}
	h.response.reserveVersionID = func() (object.VersionID, bool) { return h.objects.ReserveVersionID(&input) }
	if h.request.isFromCppSDK() {
		h.objects.PrepareReservation(&input)
	}
	if input.Source, err = h.admitCopySource(nil); err != nil {
		return err
	}
	var output object.CopyOutput
	h.response.runWithKeepAlive(h.maxSilence, func() { output, err = h.objects.Copy(input) })
	if err != nil {
		return err
	}
	h.reportVersion(&output.PutOutput)
	h.response.setHeader(sourceVersionHeader, string(output.SourceVersionID))
	writer := s3xml.NewResultWriter("CopyObjectResult")
	if h.response.isKeptAlive {
		// The body states the ID too.
		writer.AddOptionalText("VersionId", string(output.VersionID))
	}
	writer.AddTime("LastModified", output.LastModified)
	addPutOutput(writer, &output.PutOutput)
	return h.response.sendXML(200, writer)
}

func addPutOutput(w *s3xml.Writer, output *object.PutOutput) {
	w.AddETag(output.ETag)
	addChecksum(w, output.Checksum)
	w.AddOptionalText("ChecksumType", output.Checksum.Type().String())
}
