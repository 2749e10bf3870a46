package s3

import "ringstore/internal/domain/object"

// No bucket can have these configurations, so their reads answer as S3 does for a bucket that lacks them.
const (
	codeNoEncryption  object.Code = "ServerSideEncryptionConfigurationNotFoundError"
	codeNoReplication object.Code = "ReplicationConfigurationNotFoundError"
	codeNoWebsite     object.Code = "NoSuchWebsiteConfiguration"
)

func newAbsenceError(name string, code object.Code) error {
	return newError(code, "The bucket has no %s configuration.", name)
}

func makeAbsenceReader(name string, code object.Code) func(*call) error {
	return func(*call) error { return newAbsenceError(name, code) }
}

func makeEmptyReader(root string) func(*call) error {
	return func(c *call) error { return c.response.sendXML(200, newResultWriter(root)) }
}

func (h configurationHandler) getRequestPayment() error {
	writer := newResultWriter("RequestPaymentConfiguration")
	writer.addText("Payer", "BucketOwner")
	return h.response.sendXML(200, writer)
}
