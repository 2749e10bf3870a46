package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"slices"
	"strings"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
)

const (
	encryptionHeader   = "x-amz-server-side-encryption"
	encryptionDocument = "encryption"
	aesAlgorithm       = "AES256"
	kmsAlgorithm       = "aws:kms"
	dualLayerAlgorithm = "aws:kms:dsse"
	kmsKeyHeader       = encryptionHeader + "-aws-kms-key-id"
	kmsContextHeader   = encryptionHeader + "-context"
	kmsKeyElement      = "KMSMasterKeyID"
	// defaultKeyName applies if neither a request nor its bucket names a key for SSE-KMS.
	defaultKeyName = "default"

	codeNoEncryption object.Code = "ServerSideEncryptionConfigurationNotFoundError"
)

// customerKeyHeaders names the headers that carry one key of SSE-C.
type customerKeyHeaders struct{ algorithm, key, digest string }

func makeCustomerKeyHeaders(prefix string) customerKeyHeaders {
	return customerKeyHeaders{prefix + "-customer-algorithm", prefix + "-customer-key", prefix + "-customer-key-md5"}
}

func (h customerKeyHeaders) listNames() []string { return []string{h.algorithm, h.key, h.digest} }

var (
	targetKeyHeaders = makeCustomerKeyHeaders(encryptionHeader)
	sourceKeyHeaders = makeCustomerKeyHeaders("x-amz-copy-source-server-side-encryption")

	kmsHeaders = []string{kmsKeyHeader, kmsContextHeader}
	// encryptionHeaders describe a new object. The one for a bucket key has no effect, because wrapping keys are always cached.
	encryptionHeaders = slices.Concat(targetKeyHeaders.listNames(), kmsHeaders,
		[]string{encryptionHeader, encryptionHeader + "-bucket-key-enabled"})
)

// parseCustomerKey returns the zero Encryption if the request has none of the headers. No error contains a header's value,
// which may be the key.
func (r *request) parseCustomerKey(names customerKeyHeaders) (parsed object.Encryption, _ error) {
	if !r.Headers.Has(names.algorithm) && !r.Headers.Has(names.key) && !r.Headers.Has(names.digest) {
		return parsed, nil
	}
	key, err := base64.StdEncoding.DecodeString(r.header(names.key))
	digest := md5.Sum(key)
	switch {
	case !r.exchange.IsSecure:
		return parsed, newError(object.CodeInvalidArgument, "A customer-provided encryption key requires HTTPS.")
	case r.header(names.algorithm) == "":
		return parsed, newError(object.CodeInvalidArgument, "A customer-provided encryption key requires %s.", names.algorithm)
	case r.header(names.algorithm) != aesAlgorithm:
		return parsed, newError("InvalidEncryptionAlgorithmError", "%s must be %s.", names.algorithm, aesAlgorithm)
	case err != nil || len(key) != encryption.KeySize:
		return parsed, newError(object.CodeInvalidArgument, "%s must be %d bytes in base64.", names.key, encryption.KeySize)
	case r.header(names.digest) != base64.StdEncoding.EncodeToString(digest[:]):
		return parsed, newError(object.CodeInvalidArgument, "%s must be the MD5 of the key in base64.", names.digest)
	}
	return object.Encryption{CustomerKey: (*encryption.Key)(key)}, nil
}

// parseEncryption sets r.encryption and r.sourceEncryption. It follows authorization, so a policy denies an invalid value.
func (r *request) parseEncryption() error {
	var targetErr, sourceErr error
	r.encryption, targetErr = r.parseCustomerKey(targetKeyHeaders)
	r.sourceEncryption, sourceErr = r.parseCustomerKey(sourceKeyHeaders)
	algorithm, hasAlgorithm := r.Headers.Find(encryptionHeader)
	r.encryption.IsRequired = hasAlgorithm
	switch {
	case targetErr != nil || sourceErr != nil:
		return cmp.Or(targetErr, sourceErr)
	case hasAlgorithm && r.encryption.CustomerKey != nil:
		return newError(object.CodeInvalidArgument, "A request cannot have both %s and a customer-provided key.", encryptionHeader)
	case algorithm == dualLayerAlgorithm:
		return newDualLayerError()
	case algorithm == kmsAlgorithm && r.Headers.Has(kmsContextHeader):
		return newError(codeNotImplemented, "The header %s is not implemented.", kmsContextHeader)
	case algorithm == kmsAlgorithm:
		return checkKeyName(kmsKeyHeader, r.header(kmsKeyHeader))
	case hasAlgorithm && algorithm != aesAlgorithm:
		return newArgumentError(encryptionHeader, algorithm, aesAlgorithm+" or "+kmsAlgorithm)
	case slices.ContainsFunc(kmsHeaders, r.Headers.Has):
		return newError(object.CodeInvalidArgument, "The headers %v apply only to SSE-KMS.", kmsHeaders)
	}
	return nil
}

func newDualLayerError() error {
	return newError(codeNotImplemented, "The encryption algorithm %s is not implemented. Use %s.", dualLayerAlgorithm, kmsAlgorithm)
}

// checkKeyName accepts an empty keyName.
func checkKeyName(parameter, keyName string) error {
	if keyName != "" && !encryption.KeyNamePattern.MatchString(keyName) {
		return newArgumentError(parameter, keyName, "a key name of up to 128 letters, digits and underscores, with dots and hyphens inside")
	}
	return nil
}

// selectEncryption adds the bucket's default to what the request states.
func (t *target) selectEncryption() object.Encryption {
	selected, document := t.request.encryption, t.bucket.Configurations[encryptionDocument]
	switch {
	case selected == object.Encryption{} && document != nil:
		selected = SelectDefaultEncryption(t.bucket)
	case selected.IsRequired && t.request.header(encryptionHeader) == kmsAlgorithm:
		selected.KeyName = strings.Clone(cmp.Or(t.request.header(kmsKeyHeader), readKeyName(document), defaultKeyName))
	}
	return selected
}

// hasOutdatedEncryption reports whether bucket has another default than the one under which the write has selected its encryption.
// Parts and completions keep the encryption of their upload.
func (a *authorizer) hasOutdatedEncryption(bucket *catalog.Bucket) bool {
	return a.action == access.PutObject && a.uploadHeaders == nil &&
		!bytes.Equal(a.bucket.Configurations[encryptionDocument], bucket.Configurations[encryptionDocument])
}

// readKeyName returns the key for SSE-KMS in a document that putBucketEncryption has written, or "". A key name needs no escaping.
func readKeyName(document []byte) string {
	_, rest, _ := bytes.Cut(document, []byte("<"+kmsKeyElement+">"))
	name, _, _ := bytes.Cut(rest, []byte("<"))
	return string(name)
}

// setEncryptionHeaders describes an object or upload. A customer key of the request has been checked.
func (r *response) setEncryptionHeaders(description encryption.Description) {
	switch description.Mode {
	case encryption.ModeCluster:
		r.setHeader(encryptionHeader, aesAlgorithm)
	case encryption.ModeCustomer:
		r.setHeader(targetKeyHeaders.algorithm, aesAlgorithm)
		r.setHeader(targetKeyHeaders.digest, r.request.header(targetKeyHeaders.digest))
	case encryption.ModeService:
		r.setHeader(encryptionHeader, kmsAlgorithm)
		r.setHeader(kmsKeyHeader, description.KeyName)
	}
}

func (h configurationHandler) putBucketEncryption() error {
	const rootName, defaultName = "ServerSideEncryptionConfiguration", "ApplyServerSideEncryptionByDefault"
	root, err := s3xml.Parse(h.request.document, s3xml.EncryptionShape, rootName)
	if err != nil {
		return err
	}
	rule := root.FindChild("Rule")
	if err := checkEncryptionRule(rule, rule.FindChild(defaultName)); err != nil {
		return err
	}
	algorithm, selected := rule.FindChild(defaultName).GetToken("SSEAlgorithm"), object.Encryption{IsRequired: true}
	if algorithm == kmsAlgorithm {
		selected.KeyName = cmp.Or(rule.FindChild(defaultName).GetToken(kmsKeyElement), defaultKeyName)
	}
	if err := h.objects.CheckEncryption(h.target.bucket.Tenant, selected, &h.target.authorizer); err != nil {
		return err
	}
	writer := s3xml.NewResultWriter(rootName)
	writer.OpenElement("Rule")
	writer.OpenElement(defaultName)
	writer.AddText("SSEAlgorithm", algorithm)
	if selected.KeyName != "" {
		writer.AddText(kmsKeyElement, selected.KeyName)
	}
	writer.CloseElement()
	writer.AddBoolean("BucketKeyEnabled", rule.GetBoolean("BucketKeyEnabled"))
	return h.storeDocument(200, encryptionDocument, writer.Finish())
}

// checkEncryptionRule takes the default of rule, or nil.
func checkEncryptionRule(rule, defaults *s3xml.Element) error {
	if blocked := rule.FindChild("BlockedEncryptionTypes"); blocked != nil && blocked.GetToken("EncryptionType") != "NONE" {
		return newError(codeNotImplemented, "Blocked encryption types are not implemented. Deny s3:%s in a bucket policy.",
			targetKeyHeaders.algorithm)
	}
	switch algorithm := defaults.GetToken("SSEAlgorithm"); {
	case algorithm == dualLayerAlgorithm:
		return newDualLayerError()
	case algorithm == kmsAlgorithm:
		return checkKeyName(kmsKeyElement, defaults.GetToken(kmsKeyElement))
	case algorithm != aesAlgorithm:
		return s3xml.NewMalformedError("SSEAlgorithm is %.64q, expected %s or %s", algorithm, aesAlgorithm, kmsAlgorithm)
	case defaults.GetToken(kmsKeyElement) != "":
		return newError(object.CodeInvalidArgument, "KMSMasterKeyID applies only to SSE-KMS.")
	}
	return nil
}

// Suspend implements object.Suspendable.
func (a *authorizer) Suspend() (resume func() error) {
	resumeSlots := a.requester.request.permit.SuspendSlots()
	return func() error {
		if !resumeSlots() {
			return errSlowDown
		}
		return nil
	}
}
