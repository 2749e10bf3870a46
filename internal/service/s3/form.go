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

func (c *call) isFormUpload() bool {
	return c.request.Method == "POST" && c.bucketName != "" && c.key == "" && len(c.request.Query) == 0
}

func convertFormError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errRequestTimeout
	}
	return newError("MalformedPOSTRequest", "The body is not multipart/form-data with a file within its first %d bytes.", maxFormPrefixSize)
}

// readForm sets c.form, and reads up to the start of the file.
func (c *call) readForm() error {
	mediaType, parameters, err := mime.ParseMediaType(c.header("content-type"))
	if err != nil || mediaType != "multipart/form-data" {
		return convertFormError(err)
	}
	source := &io.LimitedReader{R: c.exchange, N: maxFormPrefixSize}
	reader := multipart.NewReader(source, parameters["boundary"])
	for c.form = (&form{maxSize: object.MaxPutSize}); ; {
		part, err := reader.NextRawPart()
		if err != nil {
			return convertFormError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			source.N, c.form.file = math.MaxInt64, part
			c.key = strings.ReplaceAll(c.form.fields.Get("key"), "${filename}", part.FileName())
			if c.key == "" {
				return newError(object.CodeInvalidArgument, "The form has no key before its file.")
			}
			return validateKey(c.key)
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return convertFormError(err)
		}
		if c.form.fields.Has(name) || len(c.form.fields) == maxFormFields {
			return newError(object.CodeInvalidArgument, "The form repeats the field %.64q or has more than %d fields.", name, maxFormFields)
		}
		c.form.fields = append(c.form.fields, sigv4.Field{Name: name, Value: string(value)})
	}
}

// authenticateForm also sets c.key, and replaces the headers that describe an object by the form's fields.
func (c *call) authenticateForm() error {
	if c.request.Headers.Has("authorization") {
		return newError(object.CodeInvalidArgument, "A POST upload is signed in its form, and not in the Authorization header.")
	}
	if err := c.runAnonymously(c.readForm); err != nil {
		return err
	}
	if err := c.signature.ParseForm(c.form.fields); err != nil {
		return err
	}
	if err := c.findCredential(); err != nil {
		return err
	}
	encodedPolicy := c.form.fields.Get("policy")
	if c.signature.Scheme != sigv4.Anonymous {
		if err := c.handler.verifier.VerifyPolicy(&c.signature, encodedPolicy, c.credential.Secret); err != nil {
			return err
		}
	}
	if encodedPolicy != "" {
		if err := c.checkFormPolicy(encodedPolicy); err != nil {
			return err
		}
	}
	return c.convertFormFields()
}

func (c *call) convertFormFields() error {
	// The form's signature covers no header, so no header may affect the object.
	for _, header := range c.request.Headers {
		if isSignificantHeader(header.Name) && !slices.Contains(commonHeaders, header.Name) {
			return newError(codeNotImplemented, "The header %.64q is not implemented for PostObject. Send it as a form field.", header.Name)
		}
	}
	c.request.Headers = slices.DeleteFunc(c.request.Headers, func(header sigv4.Field) bool { return isStoredHeader(header.Name) })
	for _, field := range c.form.fields {
		switch {
		case slices.Contains(formControlFields, field.Name):
			continue
		case field.Name == "acl":
			field.Name = cannedACLHeader
		case field.Name == "tagging":
			tags, err := parseTagging([]byte(field.Value))
			c.requestTags = tags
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
		c.request.Headers = append(c.request.Headers, field)
	}
	return nil
}

func (c *call) postObject() error {
	output, err := c.storeObject()
	if err != nil {
		return err
	}
	fields, etag := c.form.fields, quoteETag(output.ETag)
	if target, err := url.Parse(cmp.Or(fields.Get("success_action_redirect"), fields.Get("redirect"))); err == nil && target.IsAbs() {
		result := "bucket=" + c.bucketName + "&key=" + url.QueryEscape(c.key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		c.setHeader("Location", target.String())
		return c.sendEmpty(303)
	}
	c.setHeader("Location", c.formatObjectURL())
	switch fields.Get("success_action_status") {
	case "200":
		return c.sendEmpty(200)
	case "201":
		writer := newXMLWriter("PostResponse", "")
		writer.addText("Location", c.formatObjectURL())
		writer.addText("Bucket", c.bucketName)
		writer.addText("Key", c.key)
		writer.addETag(output.ETag)
		return c.sendXML(201, writer)
	}
	return c.sendEmpty(204)
}
