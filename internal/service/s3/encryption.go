package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"slices"
	"strings"

	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/transport/rpc"
)

const (
	encryptionHeader   = "x-amz-server-side-encryption"
	encryptionDocument = "encryption"
	aesAlgorithm       = "AES256"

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

	kmsAlgorithms = []string{"aws:kms", "aws:kms:dsse"}
	kmsHeaders    = []string{encryptionHeader + "-aws-kms-key-id", encryptionHeader + "-context"}
	// encryptionHeaders describe a new object. As in S3, a bucket key has no effect without SSE-KMS.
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
	case slices.Contains(kmsAlgorithms, algorithm):
		return newKMSError(algorithm)
	case hasAlgorithm && algorithm != aesAlgorithm:
		return newArgumentError(encryptionHeader, algorithm, aesAlgorithm)
	case slices.ContainsFunc(kmsHeaders, r.Headers.Has):
		return newError(object.CodeInvalidArgument, "The headers %v apply only to SSE-KMS.", kmsHeaders)
	}
	return nil
}

func newKMSError(algorithm string) error {
	return newError(codeNotImplemented, "The encryption algorithm %s is not implemented. Use %s.", algorithm, aesAlgorithm)
}

// selectEncryption adds the bucket's default to what the request states.
func (t *target) selectEncryption() object.Encryption {
	selected := t.request.encryption
	selected.IsRequired = selected.IsRequired || t.bucket.Configurations[encryptionDocument] != nil
	return selected
}

// setEncryptionHeaders describes an object or upload of mode. A customer key of the request has been checked.
func (r *response) setEncryptionHeaders(mode encryption.Mode) {
	if mode == encryption.ModeCluster {
		r.setHeader(encryptionHeader, aesAlgorithm)
	}
	if mode == encryption.ModeCustomer {
		r.setHeader(targetKeyHeaders.algorithm, aesAlgorithm)
		r.setHeader(targetKeyHeaders.digest, r.request.header(targetKeyHeaders.digest))
	}
}

// isActiveConditionKey is isConditionKey for a new policy, which every gateway must be able to parse.
func (r *requester) isActiveConditionKey(name string) bool {
	return isConditionKey(name) && (r.catalog.ClusterVersion.Permits(rpc.GateEncryption) || !strings.HasPrefix(name, "s3:"+encryptionHeader))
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
	if err := h.objects.CheckClusterKeys(h.target.bucket.Tenant); err != nil {
		return err
	}
	writer := s3xml.NewResultWriter(rootName)
	writer.OpenElement("Rule")
	writer.OpenElement(defaultName)
	writer.AddText("SSEAlgorithm", aesAlgorithm)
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
	case slices.Contains(kmsAlgorithms, algorithm):
		return newKMSError(algorithm)
	case algorithm != aesAlgorithm:
		return s3xml.NewMalformedError("SSEAlgorithm is %.64q, expected %s", algorithm, aesAlgorithm)
	case defaults.GetToken("KMSMasterKeyID") != "":
		return newError(object.CodeInvalidArgument, "KMSMasterKeyID applies only to SSE-KMS.")
	}
	return nil
}
