package s3

import (
	"slices"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

var versioningNames = []string{object.Unversioned: "", object.VersioningEnabled: "Enabled", object.VersioningSuspended: "Suspended"}

// documentEncoder returns the new content of a document, or nothing to delete it.
type documentEncoder func(current *object.Configuration) ([]byte, error)

// configureBucket changes the document name and responds with status.
func (c *call) configureBucket(status int, name string, encode documentEncoder) error {
	if err := c.changeDocument(name, encode); err != nil {
		return err
	}
	return c.sendEmpty(status)
}

// changeDocument calls encode again whenever another request has changed c.bucket first.
func (c *call) changeDocument(name string, encode documentEncoder) error {
	for range maxChangeAttempts {
		configuration, err := c.handler.objects.GetConfiguration(c.bucket)
		if err != nil {
			return err
		}
		document, err := encode(configuration)
		if err != nil {
			return err
		}
		_, err = c.changeBucket(controlapi.BucketChange{Configure: &controlapi.BucketConfiguration{
			Bucket: c.bucket.ID, IfRevision: c.bucket.Revision, Name: name, Document: document,
		}})
		switch code := rpc.GetCode(err); {
		case code == rpc.CodeInvalid:
			return newError(object.CodeInvalidRequest, "%v", err)
		case code != rpc.CodeConflict:
			return err
		}
		if _, err := c.authorizer.Authorize(c.catalog); err != nil {
			return err
		}
		// Many uploads may race to store this marker. It restricts nothing, so none of them needs to wait until it is in force.
		if name == sharedVersionsDocument && c.bucket.Configurations[name] != nil {
			return nil
		}
	}
	return errConcurrentChange
}

// storeDocument is configureBucket for a document that depends on no other.
func (c *call) storeDocument(status int, name string, document []byte) error {
	return c.configureBucket(status, name, func(*object.Configuration) ([]byte, error) { return document, nil })
}

// makeDocumentReader returns the operation that sends the stored XML document name.
func makeDocumentReader(name string, absenceCode object.Code) func(*call) error {
	return func(c *call) error {
		document, found := c.bucket.Configurations[name]
		if !found {
			return newAbsenceError(name, absenceCode)
		}
		return c.sendXML(200, &xmlWriter{data: document})
	}
}

func makeDocumentDeleter(name string) func(*call) error {
	return func(c *call) error { return c.storeDocument(204, name, nil) }
}

func (c *call) getBucketVersioning() error {
	configuration, err := c.handler.objects.GetConfiguration(c.bucket)
	if err != nil {
		return err
	}
	writer := newResultWriter("VersioningConfiguration")
	writer.addOptionalText("Status", versioningNames[configuration.Versioning])
	return c.sendXML(200, writer)
}

func (c *call) putBucketVersioning() error {
	root, err := parseXML(c.document, versioningShape, "VersioningConfiguration")
	if err != nil {
		return err
	}
	if status := root.getToken("MfaDelete"); status != "" && status != "Disabled" {
		return newError(codeNotImplemented, "MfaDelete=%.16q is not implemented.", status)
	}
	state := object.Versioning(max(slices.Index(versioningNames, root.getToken("Status")), 0))
	return c.configureBucket(200, object.VersioningDocument, func(current *object.Configuration) ([]byte, error) {
		return current.EncodeVersioning(state)
	})
}
