package s3

import (
	"slices"

	"ringstore/internal/domain/object"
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
		return c.response.sendXML(200, &xmlWriter{data: document})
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
	writer := newResultWriter("VersioningConfiguration")
	writer.addOptionalText("Status", versioningNames[configuration.Versioning])
	return h.response.sendXML(200, writer)
}

func (h configurationHandler) putBucketVersioning() error {
	root, err := parseXML(h.request.document, versioningShape, "VersioningConfiguration")
	if err != nil {
		return err
	}
	if status := root.getToken("MfaDelete"); status != "" && status != "Disabled" {
		return newError(codeNotImplemented, "MfaDelete=%.16q is not implemented.", status)
	}
	state := object.Versioning(max(slices.Index(versioningNames, root.getToken("Status")), 0))
	return h.configureBucket(200, object.VersioningDocument, func(current *object.Configuration) ([]byte, error) {
		return current.EncodeVersioning(state)
	})
}
