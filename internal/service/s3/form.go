package s3

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/url"
	"os"
	"slices"
	"strings"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const (
	// maxFormPrefixSize bounds the bytes that are read to find the start of the file.
	maxFormPrefixSize = 32 << 10
	maxFormFields     = 128
)

// formControlFields steer a POST upload. Every other field stands for the header of PutObject with its name.
var formControlFields = []string{
	"key", "bucket", "policy", "signature", "awsaccesskeyid", "x-amz-signature", "x-amz-credential", "x-amz-algorithm", "x-amz-date",
	"success_action_redirect", "success_action_status", "redirect",
}

// form is the body of a POST upload. Read returns its file.
type form struct {
	// fields has lowercase names, and holds what precedes the file.
	fields                 sigv4.Fields
	file                   io.Reader
	size, minSize, maxSize int64
}

func (f *form) Read(destination []byte) (int, error) {
	byteCount, err := f.file.Read(destination)
	f.size += int64(byteCount)
	if f.size > f.maxSize {
		return 0, newError(object.CodeEntityTooLarge, "The file exceeds the limit of %d bytes.", f.maxSize)
	}
	if errors.Is(err, io.EOF) && f.size < f.minSize {
		return 0, newError(object.CodeEntityTooSmall, "The file has %d bytes, and the policy requires %d.", f.size, f.minSize)
	}
	return byteCount, err
}

func (r *request) isFormUpload() bool {
	return r.Method == "POST" && r.bucketName != "" && r.key == "" && len(r.Query) == 0
}

func convertFormError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errRequestTimeout
	}
	return newError("MalformedPOSTRequest", "The body is not multipart/form-data with a file within its first %d bytes.", maxFormPrefixSize)
}

// readForm sets r.form, and reads up to the start of the file.
func (r *request) readForm() error {
	mediaType, parameters, err := mime.ParseMediaType(r.header("content-type"))
	if err != nil || mediaType != "multipart/form-data" {
		return convertFormError(err)
	}
	source := &io.LimitedReader{R: r.exchange, N: maxFormPrefixSize}
	reader := multipart.NewReader(source, parameters["boundary"])
	for r.form = (&form{maxSize: object.MaxPutSize}); ; {
		part, err := reader.NextRawPart()
		if err != nil {
			return convertFormError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			source.N, r.form.file = math.MaxInt64, part
			if err := r.form.expandFilename(part.FileName()); err != nil {
				return err
			}
			r.key = r.form.fields.Get("key")
			if r.key == "" {
				return newError(object.CodeInvalidArgument, "The form has no key before its file.")
			}
			return validateKey(r.key)
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return convertFormError(err)
		}
		if r.form.fields.Has(name) || len(r.form.fields) == maxFormFields {
			return newError(object.CodeInvalidArgument, "The form repeats the field %.64q or has more than %d fields.", name, maxFormFields)
		}
		r.form.fields = append(r.form.fields, sigv4.Field{Name: name, Value: string(value)})
	}
}

// authenticateForm also sets r.request.key, and replaces the headers that describe an object by the form's fields.
func (r *requester) authenticateForm() error {
	if r.request.Headers.Has("authorization") {
		return newError(object.CodeInvalidArgument, "A POST upload is signed in its form, and not in the Authorization header.")
	}
	// The fields name the tenant. Like headers they precede admission, so that no unsigned request can exclude a signed one.
	if err := r.request.readForm(); err != nil {
		return err
	}
	if err := r.request.signature.ParseForm(r.request.form.fields); err != nil {
		return err
	}
	if err := r.findCredential(); err != nil {
		return err
	}
	encodedPolicy := r.request.form.fields.Get("policy")
	if r.request.signature.Scheme != sigv4.Anonymous {
		if err := r.handler.verifier.VerifyPolicy(&r.request.signature, encodedPolicy, r.signingSecret()); err != nil {
			return err
		}
	}
	if encodedPolicy != "" {
		if err := r.evaluateFormPolicy(encodedPolicy); err != nil {
			return err
		}
	}
	return r.request.convertFormFields()
}

func (r *request) convertFormFields() error {
	// The form's signature covers no header, so no header may affect the object.
	for _, header := range r.Headers {
		if isSignificantHeader(header.Name) && !slices.Contains(commonHeaders, header.Name) {
			return newError(codeNotImplemented, "The header %.64q is not implemented for PostObject. Send it as a form field.", header.Name)
		}
	}
	r.Headers = slices.DeleteFunc(r.Headers, func(header sigv4.Field) bool { return isStoredHeader(header.Name) })
	for _, field := range r.form.fields {
		switch {
		case slices.Contains(formControlFields, field.Name):
			continue
		case field.Name == "acl":
			field.Name = cannedACLHeader
		case field.Name == "tagging":
			tags, err := parseTagging([]byte(field.Value))
			r.tags = tags
			if err != nil {
				return err
			}
			continue
		case !isStoredHeader(field.Name) && !isSignificantHeader(field.Name):
			// S3 defines no meaning for other fields, such as the name of a submit button.
			continue
		}
		if !field.IsValidHeader() {
			return newError(object.CodeInvalidArgument, "The field %.64q is not a valid header.", field.Name)
		}
		r.Headers = append(r.Headers, field)
	}
	return nil
}

func (h writeHandler) postObject() error {
	output, err := h.storeObject()
	if err != nil {
		return err
	}
	fields, etag := h.request.form.fields, quoteETag(output.ETag)
	if target, err := url.Parse(cmp.Or(fields.Get("success_action_redirect"), fields.Get("redirect"))); err == nil && target.IsAbs() {
		result := "bucket=" + h.request.bucketName + "&key=" + url.QueryEscape(h.request.key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		h.response.setHeader("Location", target.String())
		return h.response.sendEmpty(303)
	}
	h.response.setHeader("Location", h.request.formatObjectURL())
	switch fields.Get("success_action_status") {
	case "200":
		return h.response.sendEmpty(200)
	case "201":
		writer := s3xml.NewWriter("PostResponse", "")
		writer.AddText("Location", h.request.formatObjectURL())
		writer.AddText("Bucket", h.request.bucketName)
		writer.AddRequestKey(h.request.key)
		writer.AddETag(output.ETag)
		return h.response.sendXML(201, writer)
	}
	return h.response.sendEmpty(204)
}

const filenameVariable = "${filename}"

// expandFilename replaces filenameVariable in every field by the last component of path.
func (f *form) expandFilename(path string) error {
	filename, totalSize := path[strings.LastIndexAny(path, `/\`)+1:], 0
	for index := range f.fields {
		field := &f.fields[index]
		totalSize += len(field.Value) + strings.Count(field.Value, filenameVariable)*(len(filename)-len(filenameVariable))
		if totalSize > maxFormPrefixSize {
			return newError(object.CodeInvalidArgument, "The fields exceed %d bytes once %s is replaced.", maxFormPrefixSize, filenameVariable)
		}
		field.Value = strings.ReplaceAll(field.Value, filenameVariable, filename)
	}
	return nil
}
