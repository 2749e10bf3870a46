package s3

import (
	"slices"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
)

var versioningNames = []string{object.Unversioned: "", object.VersioningEnabled: "Enabled", object.VersioningSuspended: "Suspended"}

// documentEncoder returns the new content of a document, or nothing to delete it.
type documentEncoder func(current *object.Configuration) ([]byte, error)

// configurationHandler reads and changes the configuration documents of a bucket.
type configurationHandler struct {
	request   *request
	requester *requester
	target    *target
	response  *response
	objects   *object.Service
}

func bindConfiguration(method func(configurationHandler) error) func(*call) error {
	return func(c *call) error {
		return method(configurationHandler{
			request: &c.request, requester: &c.requester, target: &c.target, response: &c.response, objects: c.handler.objects,
		})
	}
}

// configureBucket changes the document name and responds with status.
func (h configurationHandler) configureBucket(status int, name string, encode documentEncoder) error {
	if err := h.target.changeDocument(name, encode); err != nil {
		return err
	}
	return h.response.sendEmpty(status)
}

// storeDocument is configureBucket for a document that depends on no other.
func (h configurationHandler) storeDocument(status int, name string, document []byte) error {
	return h.configureBucket(status, name, func(*object.Configuration) ([]byte, error) { return document, nil })
}

// makeDocumentReader returns the operation that sends the stored XML document name.
func makeDocumentReader(name string, absenceCode object.Code) func(*call) error {
	return func(c *call) error {
		document, found := c.target.bucket.Configurations[name]
		if !found {
			return newAbsenceError(name, absenceCode)
		}
		return c.response.sendXML(200, s3xml.NewStoredWriter(document))
	}
}

func makeDocumentDeleter(name string) func(*call) error {
	return bindConfiguration(func(h configurationHandler) error { return h.storeDocument(204, name, nil) })
}

func (h configurationHandler) getBucketVersioning() error {
	configuration, err := h.objects.GetConfiguration(h.target.bucket)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("VersioningConfiguration")
	writer.AddOptionalText("Status", versioningNames[configuration.Versioning])
	return h.response.sendXML(200, writer)
}

func (h configurationHandler) putBucketVersioning() error {
	root, err := s3xml.Parse(h.request.document, s3xml.VersioningShape, "VersioningConfiguration")
	if err != nil {
		return err
	}
	if status := root.GetToken("MfaDelete"); status != "" && status != "Disabled" {
		return newError(codeNotImplemented, "MfaDelete=%.16q is not implemented.", status)
	}
	state := object.Versioning(max(slices.Index(versioningNames, root.GetToken("Status")), 0))
	return h.configureBucket(200, object.VersioningDocument, func(current *object.Configuration) ([]byte, error) {
		return current.EncodeVersioning(state)
	})
}

// No bucket can have these configurations, so their reads answer as S3 does for a bucket that lacks them.
const (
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
	return func(c *call) error { return c.response.sendXML(200, s3xml.NewResultWriter(root)) }
}

func (h configurationHandler) getRequestPayment() error {
	writer := s3xml.NewResultWriter("RequestPaymentConfiguration")
	writer.AddText("Payer", "BucketOwner")
	return h.response.sendXML(200, writer)
}
