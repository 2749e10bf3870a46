package s3

import (
	"slices"

	"ringstore/internal/control"
	"ringstore/internal/object"
	"ringstore/internal/rpc"
)

var versioningNames = []string{object.Unversioned: "", object.VersioningEnabled: "Enabled", object.VersioningSuspended: "Suspended"}

// configureBucket stores the result of encode as the document name, or deletes the document if the
// result is empty, and responds with status. encode runs again whenever c.bucket has changed.
func (c *call) configureBucket(status int, name string, encode func(*object.Configuration) ([]byte, error)) error {
	for range maxChangeAttempts {
		configuration, err := c.handler.objects.GetConfiguration(c.bucket)
		if err != nil {
			return err
		}
		document, err := encode(configuration)
		if err != nil {
			return err
		}
		_, err = c.changeBucket(control.BucketChange{Configure: &control.BucketConfiguration{
			Bucket: c.bucket.ID, IfRevision: c.bucket.Revision, Name: name, Document: document,
		}})
		switch code := rpc.GetCode(err); {
		case err == nil:
			return c.sendEmpty(status)
		case code == rpc.CodeInvalid:
			return newError(object.CodeInvalidRequest, "%v", err)
		case code != rpc.CodeConflict:
			return err
		}
		if _, err := c.authorizer.Authorize(c.catalog); err != nil {
			return err
		}
	}
	return errConcurrentChange
}

// storeDocument is configureBucket for a document that depends on no other.
func (c *call) storeDocument(status int, name string, document []byte) error {
	return c.configureBucket(status, name, func(*object.Configuration) ([]byte, error) { return document, nil })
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
	root, err := parseXML(c.document, "VersioningConfiguration")
	if err != nil {
		return err
	}
	if status := root.getToken("MfaDelete"); status != "" && status != "Disabled" {
		return newError(codeNotImplemented, "MfaDelete=%.16q is not implemented.", status)
	}
	state := object.Versioning(max(slices.Index(versioningNames, root.getToken("Status")), 0))
	if err := root.checkUsed(); err != nil {
		return err
	}
	return c.configureBucket(200, object.VersioningDocument, func(current *object.Configuration) ([]byte, error) {
		return current.EncodeVersioning(state)
	})
}
